// Package replica assembles one member of a group: consensus, the state machine, the stores, replay and,
// while it leads, the leader's work. It runs on a platform.Loop and does I/O only through package
// platform, so a node and the simulator run the same code.
//
// Replica constructs the components and calls them in a fixed order: for each frame (Receive), entry (Apply), tick
// (handleTick) and batch of events (Flush). A component knows only the arguments of its constructor. Requests enter
// through the services, whose answers package replicaapi converts to API messages.
package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/consensus/transfer"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// Replica is confined to its loop, except for Close, and so are its services. Every done callback runs on the loop,
// unless the loop stops first. Only consensus calls the methods of consensus.Application.
type Replica struct {
	Transactions *TransactionService
	Outcomes     *OutcomeService
	Reads        *ReadService
	Deployments  *DeploymentService
	Backups      *BackupService
	Restores     *RestoreService
	Upgrades     *UpgradeService
	Inspection   *InspectionService

	config Config
	// isStopped is set once the loop has been told to restart.
	isStopped bool
	// entry is reused for each log entry.
	entry        enginepb.Entry
	appliedIndex uint64
	// appliedHash is the state hash that this replica confirms to the leader.
	appliedHash peerpb.StateHash
	// hasUnflushedEntries is set when entries were applied after the components were last flushed.
	hasUnflushedEntries bool

	consensus       *consensus.Client
	transfer        *transfer.Service
	history         *history.Store
	executables     *executables.Store
	peers           *peers.Directory
	clock           *groupclock.Clock
	replayTasks     *taskqueue.Queue
	replayer        *attestation.Replayer
	readCoordinator *read.Coordinator

	machine       *stateMachine
	loader        *stateLoader
	alarms        *alarmSet
	watchers      watcherSet
	statuses      *peerStatuses
	shardMap      *shardMapGuard
	leadership    *leadership
	divergence    *divergenceDetector
	confirmation  *snapshotConfirmation
	replicator    *executableReplicator
	configuration *configurationManager
	handover      *handoverPolicy
	lostState     *lostStateDetector
	checkpoints   *checkpointer
}

// Open starts a replica from its directory. It is called on the loop.
func Open(config Config) (*Replica, error) {
	config.Settings = config.Settings.ApplyDefaults()
	env := environment{config.Self, config.Loop, config.Logger}
	r := &Replica{
		config: config, clock: groupclock.New(config.Loop), machine: &stateMachine{}, loader: newStateLoader(config),
		alarms: newAlarmSet(env), watchers: watcherSet{}, statuses: newPeerStatuses(env),
	}
	r.transfer = transfer.New(transfer.Config{
		Loop: config.Loop, Network: config.Network, Channel: platform.ChannelTransfer,
		FileSystem: config.FileSystem, Directory: config.Directory,
	})
	r.executables = executables.New(executables.Config{
		Loop: config.Loop, FileSystem: config.FileSystem, Directory: config.Directory,
		Transfer: r.transfer, Executor: config.Executor, Logger: config.Logger,
	})
	r.peers = peers.New(config.Self, config.GroupCount, config.Network, func(payload []byte) {
		config.Loop.After(0, func() { r.receiveFrame(config.Self, payload) })
	})
	if err := r.openConsensus(); err != nil {
		return nil, err
	}
	// The shard map is checked first, so that a wrong topology leaves the history untouched.
	err := r.checkStoredLog()
	if err == nil {
		err = r.openHistory()
	}
	if err != nil {
		return nil, errors.Join(err, r.consensus.Close())
	}
	r.createComponents(env)
	r.createServices(env)
	config.Loop.After(0, r.handleTick)
	return r, nil
}

func (r *Replica) openConsensus() (err error) {
	config := &r.config
	r.consensus, err = consensus.Open(consensus.Config{
		ClusterID: config.ClusterID, Self: config.Self, Stages: config.Stages,
		FileSystem: config.FileSystem, Directory: config.Directory,
		MarkerFileSystem: config.MarkerFileSystem, MarkerPath: config.MarkerPath, BootID: config.BootID,
		Application: r, Logger: config.Logger,
		SnapshotLogBytes: config.Settings.SnapshotLogBytes, SegmentBytes: config.SegmentBytes,
	})
	return err
}

// checkStoredLog compares the topology with the IDs and keys in the log of a directory that has no record of its
// shard map. It precedes Apply, whose results under a wrong map would contradict the stored history.
func (r *Replica) checkStoredLog() error {
	if r.config.StoreShardMap == nil {
		return nil
	}
	// Damage is left to the replay of the log, which rebuilds the replica.
	payloads, _ := r.consensus.ReadLogPrefix(checkedLogBytes)
	state := engine.New(r.config.Self.Group, r.config.GroupCount)
	for _, payload := range payloads {
		entry := &enginepb.Entry{}
		if err := entry.UnmarshalVTUnsafe(payload); err != nil {
			break
		}
		if err := state.CheckOwnership(entry); err != nil {
			return fmt.Errorf("%w: in the log of %s, %w", keyspace.ErrShardMapMismatch, r.config.Directory, err)
		}
	}
	return nil
}

func (r *Replica) openHistory() (err error) {
	config := &r.config
	r.history, err = history.Open(history.Config{
		Self: config.Self, Loop: config.Loop, Network: config.Network, FileSystem: config.FileSystem,
		Engine: config.Engine, Directory: filepath.Join(config.Directory, history.Subdirectory),
		Retention: history.UnlimitedRetention, Logger: config.Logger, OnCorruption: r.stopForReplacement,
	})
	if errors.Is(err, platform.ErrCorrupt) {
		err = errors.Join(err, consensus.MarkCorrupt(config.FileSystem, config.Directory, err))
	}
	return err
}

// createComponents passes each component only earlier ones, so their references have no cycle.
func (r *Replica) createComponents(env environment) {
	config, shardMap := &r.config, keyspace.NewInitialShardMap(r.config.GroupCount)
	r.shardMap = newShardMapGuard(env, shardMap, r.machine, r.peers, config.StoreShardMap, config.ListTopologyConflicts)
	r.leadership = newLeadership(env, r.consensus, r.history, r.shardMap, r.alarms, r.watchers)
	r.divergence = newDivergenceDetector(env, r.statuses, r.alarms, func() {
		r.leadership.stopLeading()
		r.consensus.StepDown()
	})
	r.confirmation = newSnapshotConfirmation(r.divergence.hasPeerHash)
	r.replicator = newExecutableReplicator(env, r.executables, r.machine, r.statuses, r.divergence, r.leadership)
	r.configuration = newConfigurationManager(env, r.machine, r.history, r.statuses, r.leadership)
	r.configuration.setFile(config.Endpoints, config.Settings, config.InlineSecretsHash)
	r.handover = newHandoverPolicy(env, r.consensus, r.statuses, r.leadership)
	r.lostState = newLostStateDetector(env, config.GroupCount, r.machine, r.peers, r.alarms, r.leadership)
	r.checkpoints = newCheckpointer(env, config.FileSystem, config.Directory, r.machine, r.loader, r.divergence)
	r.readCoordinator = read.NewCoordinator(config.Loop, r.peers, shardMap.GetOwner)
	r.createReplayer()
}

func (r *Replica) createReplayer() {
	r.replayTasks = r.newTaskQueue(0)
	r.replayTasks.EnableDropping()
	r.replayer = attestation.NewReplayer(attestation.ReplayerConfig{
		Tasks: r.replayTasks,
		FindTransaction: func(number uint64) *engine.Transaction {
			if r.isStopped || r.machine.state == nil || r.divergence.hasApplyFailed() {
				return nil
			}
			return r.machine.state.FindTransaction(number)
		},
		IsBehindLog:  func() bool { return r.isFarBehindCommitIndex(r.appliedIndex) },
		SendToLeader: func(frame *peerpb.Frame) { r.peers.SendToLeader(r.config.Self.Group, frame) },
		ReportMismatch: func(id, description string) {
			r.config.Statistics.recordMismatch()
			r.alarms.raiseAlarm(alarmMismatch, eventAlarmDuration,
				fmt.Sprintf("the replay of transaction %q differs from the log: %s", id, description))
		},
	})
}

func (r *Replica) createServices(env environment) {
	r.Transactions = newTransactionService(env, r.leadership, r.machine, r.history, r.shardMap, r.config.Statistics)
	r.Outcomes = newOutcomeService(env, r.leadership, r.machine, r.history, r.watchers)
	r.Reads = newReadService(r.leadership, r.machine, r.shardMap, r.readCoordinator)
	r.Deployments = newDeploymentService(env, r.leadership, r.machine, r.replicator, r.config.Fetcher)
	r.Backups = newBackupService(env, r.leadership, r.machine, r.history, r.checkpoints)
	r.Restores = newRestoreService(env, r.leadership, r.machine, r.clock, r.configuration)
	r.Upgrades = newUpgradeService(env, r.leadership, r.machine, r.statuses)
	r.Inspection = newInspectionService(env, r.leadership, r.machine, r.history, r.shardMap, r.replayTasks)
}

func (r *Replica) newTaskQueue(interval time.Duration) *taskqueue.Queue {
	machine, store := r.machine, r.executables
	return taskqueue.New(taskqueue.Config{
		Loop: r.config.Loop, Executor: r.config.Executor, Interval: interval,
		IsRemoved: func(deployment uint32) bool { return machine.state.GetDeployment(deployment) == nil },
		FindExecutable: func(deployment uint32) (string, bool) {
			return store.FindExecutable(executables.Digest(machine.state.GetDeployment(deployment).Digest))
		},
	})
}

// stopForReplacement replaces the replica by a new one: from its peers if cause matches platform.ErrCorrupt, and from
// its disk otherwise.
func (r *Replica) stopForReplacement(cause error) {
	if r.isStopped {
		return
	}
	r.isStopped = true
	if errors.Is(cause, platform.ErrCorrupt) {
		r.consensus.RebuildReplica(cause)
	} else {
		r.config.Loop.Restart(cause)
	}
}

// GetNodeID returns the group and the slot of this replica.
func (r *Replica) GetNodeID() platform.NodeID { return r.config.Self }

// Receive handles a message from another node.
func (r *Replica) Receive(from platform.NodeID, channel platform.Channel, payload []byte) {
	switch {
	case channel == platform.ChannelReplica:
		r.receiveFrame(from, payload)
	case channel.GetStage() == platform.StageLog:
		r.consensus.Receive(from, channel, payload)
	case from.Group != r.config.Self.Group:
	case channel == platform.ChannelTransfer:
		r.transfer.Receive(from, payload)
	case channel == platform.ChannelHistory:
		r.history.Receive(from, payload)
	}
}

func (r *Replica) receiveFrame(from platform.NodeID, payload []byte) {
	frame := &peerpb.Frame{}
	if err := frame.UnmarshalVTUnsafe(payload); err != nil {
		r.config.Logger.Warn("dropping a frame that does not decode", "from", from, "error", err)
		return
	}
	// No part of a frame may take effect before this check.
	mayUnblockLeader, err := r.shardMap.checkFrame(from, frame)
	if err != nil {
		r.alarms.raiseAlarm(alarmShardMap, statusTimeout, err.Error())
		return
	}
	if mayUnblockLeader {
		r.updateLeadership()
	}
	frame.ReadRequests = r.shardMap.refuseReads(from, frame.ReadRequests, r.IsLeading())
	leaderChanged := r.peers.LearnLeader(from, frame)
	if frame.Status != nil && from.Group == r.config.Self.Group {
		r.receiveStatus(from.Slot, frame.Status)
	}
	if len(frame.FetchReplayRequests) > 0 && from.Group == r.config.Self.Group {
		r.replayer.ReplayRequestedFetches(r.appliedIndex, frame.FetchReplayRequests)
	}
	for _, reply := range frame.ReadReplies {
		r.readCoordinator.ReceiveReply(from.Group, reply)
	}
	if frame.Probe || (!r.IsLeading() && len(frame.Chunks) > 0) {
		r.peers.Send(from, r.lostState.newProbeReply(from.Group, !r.isStopped && !r.divergence.isDiverged))
	}
	r.lostState.observeFrame(from, frame)
	// The Leader comes last, because the calls above can start or stop it.
	if r.IsLeading() {
		r.leadership.leader.Receive(from, frame, leaderChanged)
	}
}

// Flush must be called after each batch of loop events.
func (r *Replica) Flush() {
	// The Leader precedes consensus, so that workers, endpoints and followers start on their share while this node
	// applies entries. A stopped replica's state may hold the results of a failed read, which must not leave the node.
	if r.IsLeading() && !r.isStopped {
		r.leadership.leader.Flush()
	}
	// Consensus sends the proposals and applies the committed entries, which can stop the replica or end the term.
	r.consensus.Flush()
	if r.isStopped {
		return
	}
	// The applied entries have produced tasks, fetches and proposals. A second pass starts them now instead of after
	// the next batch of events.
	r.hasUnflushedEntries = false
	r.replayTasks.Flush()
	if r.IsLeading() {
		r.leadership.leader.Flush()
		r.consensus.Flush()
	}
	// The frames come last, so that each node gets the parts of all components in one frame.
	r.peers.Flush()
	// The second pass may have applied further entries. An empty event makes the loop call Flush again, after the
	// events that are waiting; repeating the pass here could starve those.
	if r.hasUnflushedEntries {
		r.config.Loop.After(0, func() {})
	}
}

// Close closes the replica's files after its loop and its jobs have stopped.
func (r *Replica) Close() error {
	return errors.Join(r.consensus.Close(), r.history.Close(), r.loader.shutDownStores())
}
