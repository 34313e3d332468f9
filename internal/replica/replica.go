// Package replica assembles one member of a group: consensus, the state machine, the stores, replay and,
// while it leads, the leader's work. It runs on a platform.Loop and does I/O only through package
// platform, so a node and the simulator run the same code.
package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/consensus/transfer"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The defaults of topology.Settings.
const (
	DefaultAttestationTimeout  = 50 * time.Millisecond
	DefaultBatchInterval       = 6 * time.Millisecond
	DefaultMaxOpenTransactions = 10_000_000
	DefaultMaxBacklog          = 16_384
	DefaultMaxOutboxBytes      = 32 << 20
)

// Config is the environment of a replica.
type Config struct {
	ClusterID  string
	Self       platform.NodeID
	GroupCount int
	// Settings, Endpoints and InlineSecretsHash are those of the node's topology file.
	Settings          topology.Settings
	Endpoints         []*enginepb.EndpointDeclaration
	InlineSecretsHash uint32
	// StoreShardMap is nil if Directory is known to have the shard map of GroupCount. Otherwise the replica calls it
	// once it has verified that.
	StoreShardMap func() error
	// ListTopologyConflicts, unless nil, returns the nodes that Network has recently refused for their topology.
	ListTopologyConflicts func() []topology.Conflict

	Loop     platform.Loop
	Network  platform.Network
	Executor platform.Executor
	Fetcher  platform.Fetcher
	Logger   *slog.Logger
	// FlushNetwork, unless nil, writes the messages that Network has queued.
	FlushNetwork func()
	// Observer is nil outside the simulator.
	Observer Observer
	// AddressHashBits is zero outside the simulator; see engine.State.SetAddressHashBits.
	AddressHashBits int
	// InitialFormatVersion, unless zero, limits the format version at which a new group starts. Tests of upgrades set it.
	InitialFormatVersion uint32
	// Statistics may be nil.
	Statistics *Statistics

	FileSystem platform.FileSystem
	Directory  string
	Engine     kv.Engine
	// PaceSnapshot, unless nil, wraps the destination of each memory dump.
	PaceSnapshot func(io.Writer) io.Writer
	// SegmentBytes is the size of a log segment. Zero selects the default.
	SegmentBytes int64
	// The marker is a file that survives a crash of the process, and is ignored once BootID has changed.
	MarkerFileSystem   platform.FileSystem
	MarkerPath, BootID string
}

// Replica is confined to its loop, except for Close. Every done callback runs on the loop, unless the
// loop stops first.
type Replica struct {
	config Config
	// stopped is set once the loop has been told to restart.
	stopped bool

	consensus   *consensus.Node
	transfer    *transfer.Service
	history     *history.Store
	executables *executables.Store
	peers       *peers.Directory
	clock       *groupclock.Clock

	// state and data are nil until the first snapshot is loaded.
	state *engine.State
	data  *datastore.Store
	// openData lists the data stores that Close must shut down.
	openData     *dataRegistry
	appliedIndex uint64
	// stagingCount counts the executables that are being stored but are not yet registered. cleanedRevision is
	// the deployment revision for which the unused executables were last deleted.
	stagingCount    int
	cleanedRevision uint64
	// entry is reused for each log entry.
	entry enginepb.Entry
	// hasUnflushedEntries is set when entries were applied after the components were last flushed.
	hasUnflushedEntries bool

	// leader is nil unless this replica leads in leaderTerm.
	leader     *leader.Leader
	leaderTerm uint64
	leadership leadershipState

	shardMap           *keyspace.ShardMap
	shardMapVotes      shardMapVotes
	isShardMapVerified bool
	// shardMapRefusal, unless empty, says why the group serves no request.
	shardMapRefusal       string
	configurationVotes    configurationVotes
	configurationHandover configurationHandover

	monitor   groupMonitor
	handover  handoverPolicy
	replayer  replayer
	lostState lostStateDetector
	reads     readCoordinator
	backups   checkpointer
	watchers  watcherSet
	alarms    alarmSet
}

// Open starts a replica from its directory. It is called on the loop.
func Open(config Config) (*Replica, error) {
	r := &Replica{config: config, clock: groupclock.New(config.Loop), openData: &dataRegistry{}}
	r.transfer = transfer.New(transfer.Config{Loop: config.Loop, Network: config.Network, FileSystem: config.FileSystem, Directory: config.Directory})
	r.executables = executables.New(executables.Config{
		Loop: config.Loop, FileSystem: config.FileSystem, Directory: config.Directory,
		Transfer: r.transfer, Executor: config.Executor, Logger: config.Logger,
	})
	r.peers = peers.New(config.Self, config.GroupCount, config.Network, func(payload []byte) {
		config.Loop.After(0, func() { r.receiveFrame(config.Self, payload) })
	})
	r.shardMap = keyspace.NewInitialShardMap(config.GroupCount)
	r.shardMapVotes = newShardMapVotes(config.Self.Group, r.shardMap)
	r.configurationVotes.file = newDigestedConfiguration(newFileConfiguration(config.Endpoints, config.Settings))
	r.configurationVotes.inlineSecretsHash = config.InlineSecretsHash
	r.replayer.attachReplica(r)
	r.reads.attachReplica(r)
	r.lostState.attachReplica(r)
	r.handover.attachReplica(r)

	var err error
	r.consensus, err = consensus.Open(consensus.Config{
		ClusterID: config.ClusterID, Self: config.Self, Loop: config.Loop, Network: config.Network,
		FileSystem: config.FileSystem, Directory: config.Directory,
		MarkerFileSystem: config.MarkerFileSystem, MarkerPath: config.MarkerPath, BootID: config.BootID,
		Transfer: r.transfer, Application: application{r}, Logger: config.Logger,
		ExpectsProposal:  func() bool { return r.leader != nil && r.leader.CanDeferCommitIndex() },
		SnapshotLogBytes: config.Settings.SnapshotLogBytes, SegmentBytes: config.SegmentBytes,
	})
	if err != nil {
		return nil, err
	}
	if config.StoreShardMap == nil {
		r.markShardMapVerified()
	} else if err := r.checkStoredLog(); err != nil {
		return nil, errors.Join(err, r.consensus.Close())
	}
	r.history, err = history.Open(history.Config{
		Self: config.Self, Loop: config.Loop, Network: config.Network, FileSystem: config.FileSystem, Engine: config.Engine,
		Directory: filepath.Join(config.Directory, history.Subdirectory), Retention: history.UnlimitedRetention,
		Logger: config.Logger, OnCorruption: r.stopForReplacement,
	})
	if err != nil {
		if errors.Is(err, platform.ErrCorrupt) {
			err = errors.Join(err, consensus.MarkCorrupt(config.FileSystem, config.Directory, err))
		}
		return nil, errors.Join(err, r.consensus.Close())
	}
	r.backups.attachReplica(r)
	r.monitor.attachReplica(r)
	return r, nil
}

func (r *Replica) getLeaderSettings() topology.Settings {
	settings := r.config.Settings.ApplyDefaults()
	settings.AttestationTimeout = topology.Duration(r.getAttestationTimeout())
	return settings
}

// stopForReplacement replaces the replica by a new one: from its peers if its data is corrupt, and from its disk otherwise.
func (r *Replica) stopForReplacement(cause error) {
	if r.stopped {
		return
	}
	r.stopped = true
	if errors.Is(cause, platform.ErrCorrupt) {
		r.consensus.Rebuild(cause)
	} else {
		r.config.Loop.Restart(cause)
	}
}

// Receive handles a message from another node.
func (r *Replica) Receive(from platform.NodeID, channel platform.Channel, payload []byte) {
	switch {
	case channel == platform.ChannelReplica:
		r.receiveFrame(from, payload)
	case from.Group != r.config.Self.Group:
	case channel == platform.ChannelConsensus:
		r.consensus.Receive(from, payload)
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
	if r.shardMapVotes.isForeign(frame) {
		r.raiseAlarm(alarmShardMap, statusTimeout, fmt.Sprintf("node %v has the shard map %016x, expected that of %v",
			from, frame.GetShardMapDigest(), r.shardMap))
		return
	}
	isNewVote := r.shardMapVotes.recordFrame(from, frame)
	if isNewVote && r.isNewGroup() {
		r.updateLeadership()
	}
	frame.ReadRequests = r.refuseReads(from, frame.ReadRequests)
	leaderChanged := r.peers.LearnLeader(from, frame)
	if frame.Status != nil && from.Group == r.config.Self.Group {
		r.monitor.receiveStatus(from.Slot, frame.Status)
	}
	if len(frame.FetchReplayRequests) > 0 && from.Group == r.config.Self.Group && !r.replayer.isBehind() {
		r.replayer.fetches.replayRequested(r.appliedIndex, frame.FetchReplayRequests)
	}
	for _, reply := range frame.ReadReplies {
		r.reads.receiveReply(from.Group, reply)
	}
	if frame.Probe || (r.leader == nil && len(frame.Chunks) > 0) {
		r.peers.Send(from, r.lostState.newProbeReply(from.Group))
	}
	r.lostState.observeFrame(from, frame)
	if r.leader != nil {
		r.leader.Receive(from, frame, leaderChanged)
	}
}

// Flush must be called after each batch of loop events.
func (r *Replica) Flush() {
	// Workers, endpoints and followers can start on their share while this node applies entries. A stopped replica's
	// state may hold the results of a failed read, which must not reach another group.
	if r.leader != nil && !r.stopped {
		r.leader.Flush()
	}
	r.consensus.Flush()
	if r.stopped {
		return
	}
	r.hasUnflushedEntries = false
	r.replayer.tasks.Flush()
	if r.leader != nil {
		r.leader.Flush()
		r.consensus.Flush()
	}
	r.peers.Flush()
	if r.hasUnflushedEntries {
		r.config.Loop.After(0, func() {})
	}
}

// Close releases the replica's files after its loop and its jobs have stopped.
func (r *Replica) Close() error {
	return errors.Join(r.consensus.Close(), r.history.Close(), r.openData.shutDown())
}
