package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/consensus/transfer"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/leader/fetches"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/phases"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/replica/relay"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// Replica is confined to its state stage, except for Close, Receive and Writes, and so are its services. Every done
// callback runs there, unless the stages stop first. Only consensus calls the methods of consensus.Application.
type Replica struct {
	Writes       *WriteService
	Transactions *TransactionService
	Outcomes     *OutcomeService
	Reads        *ReadService
	Deployments  *DeploymentService
	Backups      *BackupService
	Restores     *RestoreService
	Archive      *ArchiveService
	Inspection   *InspectionService

	config Config
	// isStopped is set once the replica has halted, or the loop has been told to restart.
	isStopped bool
	// entry is reused for each log entry.
	entry        enginepb.Entry
	appliedIndex uint64
	// appliedHash is the state hash that this replica confirms to the leader.
	appliedHash peerpb.StateHash
	revocations fetches.RevocationTracker

	consensus         *consensus.Client
	transfer          *transfer.Service
	history           *history.Store
	executables       *executables.Store
	peers             *peers.Directory
	relays            *relay.Layer
	scheduling        *leader.SchedulingStage
	clock             *groupclock.Clock
	certificateExpiry time.Time
	replayTasks       *taskqueue.Queue
	replayer          *attestation.Replayer
	readCoordinator   *read.Coordinator

	machine       *stateMachine
	loader        *stateLoader
	alarms        *alarmSet
	watchers      watcherSet
	statuses      *peerStatuses
	shardMap      *shardMapGuard
	leadership    *leadership
	divergence    *divergenceDetector
	replayCheck   *replayCheck
	confirmation  *snapshotConfirmation
	replicator    *executableReplicator
	configuration *configurationManager
	handover      *handoverPolicy
	lostState     *lostStateDetector
	checkpoints   *checkpointer
	rows          *rowWriter
	archive       *archiveHost

	// sampler and tracer belong to the latest Leader. Only the scheduling stage calls tracer.
	sampler phases.Sampler
	tracer  *phases.Tracer

	// unpostedFrames is confined to the scheduling stage.
	unpostedFrames []receivedFrame

	// diskSpace is immutable, and nil until SetDiskSpace. maxLogBytes is the last argument of consensus.Client.LimitLog.
	diskSpace   *peerpb.DiskSpace
	maxLogBytes int
	// compactedSnapshotName is that of the latest snapshot at the last renewal of the early compactions.
	compactedSnapshotName string

	isHeartbeatScheduled bool
	directProposal       *directProposal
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
	r.relays = relay.New(config.Self, config.Loop.Random().Uint64(), config.Logger)
	r.peers = peers.New(config.Self, config.GroupCount, config.Stages[platform.StageState], r.relays, r.Receive)
	r.scheduling = leader.NewSchedulingStage(config.Stages[platform.StageScheduling])
	if err := r.openConsensus(); err != nil {
		return nil, err
	}
	// The shard map is checked first, so that a wrong topology leaves the history untouched.
	err := r.checkStoredLog()
	if err == nil {
		r.replayCheck, err = openReplayCheck(env, config.FileSystem, config.Directory)
	}
	var record *archiveRecord
	if err == nil {
		record, err = openArchiveRecord(env, config.FileSystem, config.Directory)
	}
	if err == nil {
		err = r.openHistory()
	}
	if err != nil {
		return nil, errors.Join(err, r.consensus.Close())
	}
	r.createComponents(env, record)
	r.createServices(env)
	config.Loop.After(0, r.handleTick)
	return r, nil
}

func (r *Replica) openConsensus() (err error) {
	config, values := &r.config, newValueLoader(r.machine)
	r.consensus, err = consensus.Open(consensus.Config{
		ClusterID: config.ClusterID, Self: config.Self, Stages: config.Stages,
		FileSystem: config.FileSystem, Directory: config.Directory,
		MarkerFileSystem: config.MarkerFileSystem, MarkerPath: config.MarkerPath, BootID: config.BootID,
		Application: r, Logger: config.Logger,
		NeedsPreload: values.needsPreload, Preload: values.preloadEntry,
		PrepareEntry: func(index uint64, data []byte, resume func()) bool {
			return r.awaitWriteBacklog(resume) && values.prepareEntry(index, data, resume)
		},
		ApplyEarly: r.applyEarly, MayApplyEarly: r.mayApplyEarly, ReportEarlyCommit: r.handleEarlyCommit,
		ReportStalledLeader: config.ReportStalledLeader, ExplainCannotLead: r.checkEligibility,
		VerifySnapshot: r.loader.verifySnapshot, HandleDamagedSegment: r.loader.rows.markIfCorrupt, HasValidState: r.hasValidState,
		SyncApplication:  func(done func(error)) { r.history.Sync(done) },
		SnapshotLogBytes: config.Settings.SnapshotLogBytes, SegmentBytes: config.SegmentBytes, DiskBytes: int64(config.DiskBytes),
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
	var mismatch error
	for _, payload := range payloads {
		_, commands := attestation.SplitEntry(payload)
		entry := &enginepb.Entry{}
		if err := entry.UnmarshalVTUnsafe(commands); err != nil {
			break
		}
		if entry.FollowsMove {
			return nil // The topology has only the initial map.
		}
		if err := state.CheckOwnership(entry); err != nil && mismatch == nil {
			mismatch = fmt.Errorf("%w: in the log of %s, %w", keyspace.ErrShardMapMismatch, r.config.Directory, err)
		}
	}
	return mismatch
}

func (r *Replica) openHistory() (err error) {
	config := &r.config
	historyConfig := history.Config{
		Self: config.Self, Loop: config.Loop, Network: config.Network, FileSystem: config.FileSystem,
		Directory: filepath.Join(config.Directory, history.Subdirectory),
		Retention: history.UnlimitedRetention, Logger: config.Logger, OnCorruption: r.handleHistoryCorruption,
		MayCommit: func() bool { return !r.replayCheck.isPending() },
	}
	r.history, err = history.Open(historyConfig)
	if err == nil {
		err = r.replayCheck.checkHistory(r.history.GetDurablePrefixLength())
	} else {
		err = platform.ClassifyReadError(err)
		r.history = history.NewStopped(historyConfig, err)
	}
	if errors.Is(err, platform.ErrCorrupt) {
		r.stopForReplacement(err)
		return nil
	}
	return err
}

// handleHistoryCorruption blames the replay for a contradiction with blocks that a confirmed state has produced.
func (r *Replica) handleHistoryCorruption(cause error) {
	if errors.Is(cause, history.ErrContradiction) && r.replayCheck.isPending() {
		cause = newReplayError(cause)
	}
	r.stopForReplacement(cause)
}

// createComponents passes each component only earlier ones, so their references have no cycle.
func (r *Replica) createComponents(env environment, record *archiveRecord) {
	config, shardMap := &r.config, keyspace.NewInitialShardMap(r.config.GroupCount)
	r.shardMap = newShardMapGuard(env, shardMap, r.machine, r.peers, config)
	r.leadership = newLeadership(env, r.consensus, r.history, r.shardMap, r.alarms, r.watchers)
	r.divergence = newDivergenceDetector(env, r.statuses, r.alarms, func() {
		r.leadership.stopLeading()
		r.consensus.StepDown("its state differs from the majority's")
	})
	r.confirmation = newSnapshotConfirmation(func(index, hash uint64) bool {
		return !r.replayCheck.isPending() && r.divergence.hasPeerHash(index, hash)
	})
	r.replicator = newExecutableReplicator(env, r.executables, r.machine, r.statuses, r.divergence, r.leadership)
	r.archive = newArchiveHost(env, config, r.consensus, r.machine, r.history, r.executables, r.peers, r.leadership, r.statuses, record)
	r.archive.broadcastStatus, r.archive.estimateTime = r.broadcastStatus, r.estimateTime
	r.configuration = newConfigurationManager(env, clusterid.GetOrigin(r.config.ClusterID), r.machine, r.history, r.statuses, r.leadership)
	r.configuration.keepArchive = r.archive.keepUntilDetached
	r.configuration.setFile(config.Endpoints, config.Fingerprints, config.Settings, config.Archive)
	r.handover = newHandoverPolicy(env, r.consensus, r.statuses, r.leadership, config.IsPreferredLeader)
	r.lostState = newLostStateDetector(env, r.machine, r.peers, r.alarms, r.leadership)
	r.checkpoints = newCheckpointer(
		env, config.FileSystem, config.Directory, r.machine, r.loader, r.divergence, r.consensus.RequestSnapshot)
	r.rows = &rowWriter{
		environment: env, machine: r.machine, directories: r.loader.rows, restart: r.stopForReplacement,
		isStateUsable: func() bool { return !r.isStopped && !r.divergence.hasApplyFailed() },
	}
	r.readCoordinator = read.NewCoordinator(config.Loop, r.peers, r.clock.GetPresentTime, func(address []byte) int {
		return r.shardMap.getPresentMap().GetOwner(address)
	})
	r.readCoordinator.Counters = config.Statistics.getReadCounters()
	r.readCoordinator.IsCutOff = func() bool { return !r.IsLeading() && r.statuses.isCutOff() }
	r.createReplayer()
}

func (r *Replica) createReplayer() {
	r.replayTasks = r.newTaskQueue()
	r.replayTasks.EnableDropping()
	r.replayer = attestation.NewReplayer(attestation.ReplayerConfig{
		Tasks:              r.replayTasks,
		GetNow:             r.config.Loop.Now,
		State:              replayedState{r.machine, func() bool { return !r.isStopped && !r.divergence.hasApplyFailed() }},
		IsBehindLog:        func() bool { return r.isFarBehindCommitIndex(r.appliedIndex) },
		SendToLeader:       func(frame *peerpb.Frame) { r.peers.SendToScheduler(r.config.Self.Group, frame) },
		InitialCommitIndex: r.consensus.GetStatus().CommitIndex,
		ReportMismatch: func(id, description string) {
			r.config.Statistics.recordMismatch()
			r.alarms.raiseAlarm(alarmMismatch, eventAlarmDuration,
				fmt.Sprintf("the replay of transaction %q differs from the log: %s", id, description))
		},
	})
}

func (r *Replica) createServices(env environment) {
	r.Transactions = newTransactionService(env, r.leadership, r.machine, r.history, r.shardMap)
	r.Writes = newWriteService(r.config.Stages, r.scheduling, r.leadership, r.config.Statistics)
	r.Outcomes = newOutcomeService(env, r.leadership, r.machine, r.history, r.watchers)
	r.Reads = newReadService(r.leadership, r.machine, r.shardMap, r.readCoordinator)
	r.Deployments = newDeploymentService(env, r.leadership, r.machine, r.replicator, r.config.Stages, r.config.Fetcher, r.checkExecutableSize)
	r.Backups = newBackupService(env, r.leadership, r.machine, r.history, r.checkpoints)
	r.Restores = &RestoreService{environment: env, leadership: r.leadership, machine: r.machine, clock: r.clock}
	r.Archive = &ArchiveService{r.archive}
	r.Inspection = newInspectionService(env, r.leadership, r.machine, r.history, r.shardMap, r.replayTasks)
}

func (r *Replica) newTaskQueue() *taskqueue.Queue {
	machine, store := r.machine, r.executables
	return taskqueue.New(taskqueue.Config{
		Loop: r.config.Loop, Executor: r.config.Executor,
		IsRemoved: func(deployment uint32) bool { return machine.state.GetDeployment(deployment) == nil },
		FindExecutable: func(deployment uint32) (string, bool) {
			return store.FindExecutable(executables.Digest(machine.state.GetDeployment(deployment).Digest))
		},
	})
}

// stopForReplacement replaces the replica by a new one from its disk. If cause matches platform.ErrCorrupt or
// platform.ErrIrreproducibleState, the replica halts instead, and consensus.Client.RebuildReplica decides.
func (r *Replica) stopForReplacement(cause error) {
	if r.isStopped {
		return
	}
	r.isStopped = true
	if !errors.Is(cause, platform.ErrCorrupt) && !errors.Is(cause, platform.ErrIrreproducibleState) {
		r.config.Loop.Restart(cause)
		return
	}
	r.history.Stop(cause)
	r.consensus.RebuildReplica(cause)
	// The caller may be the Leader.
	r.config.Loop.After(0, func() { r.leadership.stopLeading() })
}

// GetNodeID returns the group and the slot of this replica.
func (r *Replica) GetNodeID() platform.NodeID { return r.config.Self }

// Flush must be called after each batch of loop events.
func (r *Replica) Flush() {
	// Consensus applies the committed entries, which can stop the replica or end the term. A stopped replica's state
	// may hold the results of a failed read, which must not leave the node.
	r.consensus.Flush()
	if r.isStopped {
		return
	}
	r.replayTasks.Flush()
	r.scheduleReplayHeartbeat()
	r.rows.startDueSpill()
	if r.IsLeading() {
		r.leadership.leader.SetAcceptsWrites(r.IsServing())
		r.leadership.leader.Flush()
	}
	// The frames come last, so that each node gets the parts of all components in one frame.
	r.peers.Flush()
}

// Close closes the replica's files after its loop and its jobs have stopped.
func (r *Replica) Close() error {
	return errors.Join(r.consensus.Close(), r.history.Close(), r.loader.shutDownStores(), r.replayCheck.storeLastHash())
}
