package simulator

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
)

const (
	dataDirectory = "/node"
	markerPath    = "/run/marker"
	// fullHashInterval is the number of entries between the full state hashes of the odd slots. That hash flushes the
	// engine's caches, so only these slots keep unwritten records across entries, as a real node does.
	fullHashInterval = 32
)

// Node is a machine that runs a replica. The methods of the Machine inject faults. Like a service manager,
// the cluster restarts a stopped process within 100 ms, unless HoldDown was called. Faults that lose data
// must be injected through the methods of Node, so that the checks allow the rebuild that follows.
type Node struct {
	secrets nodeSecrets
	*simulation.Machine
	ID platform.NodeID
	// ExecutionAlteration makes this node's workers differ from those of the others.
	ExecutionAlteration Alteration
	StorageDefect       StorageDefect
	workerCapacity
	applyCapacity

	cluster *Cluster
	// downUntil is the time before which the process is not restarted.
	downUntil        time.Duration
	logFiles         logFileTracker
	isRebuildAllowed bool
	clock            clockState
	// These three belong to the present process, and are nil until it has loaded a snapshot.
	history *history.Store
	state   *engine.State
	data    engine.Data
	loss    dataLoss
	// earlyEntries holds those whose commit the replica has not reported.
	earlyEntries fifo.Queue[earlyEntry]
}

func newNode(c *Cluster, id platform.NodeID) *Node {
	return &Node{Machine: c.World.GetMachine(id), ID: id, cluster: c}
}

func (n *Node) initializeAndStart() {
	err := consensus.Initialize(n.GetFileSystem(), dataDirectory, clusterID, n.ID)
	err = errors.Join(err, n.Start(n.openReplica))
	if err != nil {
		checker.Fail(checker.CheckLiveness, "node %v does not start: %v", n.ID, err)
	}
}

func (n *Node) openReplica(_ platform.Loop, network platform.Network) (simulation.Process, error) {
	c := n.cluster
	n.state, n.data, n.history, n.clock.hasAppliedRecentEntry = nil, nil, nil, false
	n.endAlteration()
	fileSystem := n.trackLogFiles(n.GetFileSystem())
	stages := n.GetStages()
	for id, stage := range stages {
		stages[id] = observedStage{stage, n}
	}
	opened, err := replica.Open(replica.Config{
		ClusterID: clusterID, Self: n.ID, GroupCount: c.options.GroupCount, Settings: n.getSettings(),
		Stages: stages, Loop: stages[platform.StageState], Network: network,
		Fetcher:            fetcher{n, stages[platform.StageScheduling], new(*enginepb.Configuration)},
		Executor:           newExecutor(n, platform.StageState, fileSystem),
		SchedulingExecutor: newExecutor(n, platform.StageScheduling, fileSystem),
		Logger:             slog.New(logHandler{n}), Observer: observer{n}, Endpoints: n.declareEndpoints(), Fingerprints: n.secrets.fingerprints,
		FileSystem: fileSystem, Directory: dataDirectory, Engine: n.newDatabaseEngine(fileSystem),
		Archive: c.Archive.Declaration, OpenStore: n.openStore,
		SegmentBytes:     c.options.SegmentBytes,
		DataCacheBytes:   n.getDataCacheBytes(),
		MarkerFileSystem: n.GetMarkerFileSystem(), MarkerPath: markerPath, BootID: n.GetBootID(),
		IsPreferredLeader: slices.Contains(c.options.PreferredSlots, n.ID.Slot),
		AddressHashBits:   c.options.AddressHashBits, MemoryBytes: c.options.MemoryBytes, Statistics: c.GetStatistics(),
	})
	if err != nil {
		c.logEvent("replica does not open", "node", n.ID, "error", err)
		n.checkStopCause(err)
		return nil, err
	}
	return hostedReplica{opened, n}, nil
}

// GetStatistics returns the counts that all nodes share, or nil without Options.CollectsStatistics.
func (c *Cluster) GetStatistics() *replica.Statistics {
	if c.statistics == nil && c.options.CollectsStatistics {
		c.statistics = replica.NewStatistics()
	}
	return c.statistics
}

// hostedReplica implements simulation.Process.
type hostedReplica struct {
	*replica.Replica
	node *Node
}

// Flush lets a replica with altered state end its process on a broken invariant, as it would on a real node.
func (h hostedReplica) Flush() {
	if h.node.loss.alteration != notAltered {
		defer func() {
			if failure := recover(); failure != nil {
				_, isViolation := failure.(*checker.Violation)
				if err, _ := failure.(error); isViolation || errors.Is(err, platform.ErrDamagedMemory) {
					panic(failure)
				}
				h.node.cluster.logEvent("altered replica panics", "node", h.node.ID, "failure", failure)
				h.node.Crash()
			}
		}()
	}
	h.Replica.Flush()
}

// GetReplica returns the replica of the running process, or nil. Call its methods through Post or Call.
func (n *Node) GetReplica() *replica.Replica {
	hosted, _ := n.GetProcess().(hostedReplica)
	return hosted.Replica
}

// GetStatus returns the status of the replica, whose role is "stopped" if there is none.
func (n *Node) GetStatus() *reprisev1.NodeStatus {
	if running := n.GetReplica(); running != nil {
		return replicaapi.NewNodeStatus(running.GetReport())
	}
	return &reprisev1.NodeStatus{Group: uint32(n.ID.Group), Slot: uint32(n.ID.Slot), Role: "stopped"}
}

func (n *Node) isServing() bool {
	running := n.GetReplica()
	return running != nil && running.IsServing()
}

// HoldDown keeps a stopped process from being restarted for duration, or until Restart or Finish.
func (n *Node) HoldDown(duration time.Duration) { n.downUntil = n.cluster.World.Now() + duration }

func (n *Node) superviseProcess() {
	if !n.IsRunning() && n.cluster.World.Now() >= n.downUntil {
		_ = n.Restart() // openReplica has reported a failure, and the next call tries again.
	}
	n.noticeRecovery()
}

// observedStage reports why a replica restarts itself.
type observedStage struct {
	platform.Stage
	node *Node
}

func (s observedStage) Restart(cause error) {
	s.node.cluster.logEvent("replica restarts itself", "node", s.node.ID, "cause", cause)
	s.node.checkStopCause(cause)
	s.Stage.Restart(cause)
}

// observer implements replica.Observer.
type observer struct{ *Node }

func (o observer) ObserveState(state *engine.State, data engine.Data, history *history.Store) {
	o.state, o.data, o.history, o.earlyEntries = state, data, history, fifo.Queue[earlyEntry]{}
	o.cluster.setWorkBudget(state)
	o.endAlteration()
	o.cluster.Checker.ObserveSnapshot(o.ID, state.GetHash())
	o.alterLoadedState()
}

func (o observer) ObserveProposal(data []byte) {
	o.cluster.Checker.ObserveProposal(o.ID.Group, o.GetStatus().Term, data, o.getTimeAllowance())
	o.runEntryHook(o.cluster.Hooks.OnProposal, data)
}

type earlyEntry struct {
	index uint64
	data  []byte
}

func (o observer) ObserveEarlyEntry(index uint64, data []byte) {
	o.earlyEntries.Push(earlyEntry{index, bytes.Clone(data)})
}

// ObserveEarlyCommit lets the checker test the follower's claim like that of any replica that applies an entry.
func (o observer) ObserveEarlyCommit(index uint64) {
	for o.earlyEntries.Len() > 0 && o.earlyEntries.Peek().index <= index {
		committed := o.earlyEntries.Pop()
		o.checkCommit(committed.index, committed.data)
	}
}

func (o observer) ObserveEntry(index uint64, data []byte) {
	if o.earlyEntries.Len() > 0 && o.earlyEntries.Peek().index == index {
		o.earlyEntries.Pop()
	}
	o.checkCommit(index, data)
	o.chargeApplyDuration(data)
	o.alterStateBeforeEntry(data)
}

func (o observer) checkCommit(index uint64, data []byte) {
	c := o.cluster
	if c.options.LogOutput != nil && index > c.Checker.GetLastIndex(o.ID.Group) {
		c.logDetail("commit", "node", o.ID, "index", index, "entry", describeEntry(data))
	}
	if isFirst := c.Checker.ObserveEntry(o.ID, index, data); isFirst && len(data) > 0 {
		if c.options.HasArchive {
			c.Archive.recordClaims(index, decodeEntry(data), c.Checker.GetState(o.ID.Group))
			c.Archive.checkAborts(index, c.Checker.ListLastOutcomes(o.ID.Group), c.Checker.GetState(o.ID.Group))
		}
		if c.options.recordEntry != nil {
			c.options.recordEntry(c, o.ID.Group, data)
		}
		o.runEntryHook(c.Hooks.OnCommit, data)
	}
}

func (o observer) ObserveApplied(index uint64) (onCommit func()) {
	entryTime := o.state.GetTime()
	if o.loss.alteration != notAltered {
		return func() { o.recordEntryTime(entryTime) }
	}
	attestedHash, stateHash := o.state.GetAttestedHash(), (*uint64)(nil)
	if o.ID.Slot%2 == 0 || index%fullHashInterval == 0 {
		stateHash = new(o.state.GetHash())
	}
	return func() {
		o.recordEntryTime(entryTime)
		o.cluster.Checker.ObserveAttestedHash(o.ID, index, attestedHash)
		if stateHash != nil {
			o.cluster.Checker.ObserveStateHash(o.ID, index, *stateHash)
		}
	}
}

func (o observer) runEntryHook(hook func(*Node, *enginepb.Entry), data []byte) {
	if hook != nil {
		hook(o.Node, decodeEntry(data))
	}
}

func decodeEntry(data []byte) *enginepb.Entry {
	entry := &enginepb.Entry{}
	if err := entry.UnmarshalVT(data); err != nil {
		checker.Fail(checker.CheckLogAgreement, "an entry of %d bytes does not decode: %v", len(data), err)
	}
	return entry
}

// describeEntry omits the fields that every entry has.
func describeEntry(data []byte) string {
	entry := decodeEntry(data)
	entry.FormatVersion, entry.SchemaFingerprint = 0, 0
	entry.ControlAllowance, entry.BacklogAllowance, entry.RandomSeed = 0, 0, nil
	return entry.String()
}
