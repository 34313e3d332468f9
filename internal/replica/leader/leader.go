package leader

import (
	"log/slog"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/deadlock"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/replica/leader/migration"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/phases"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Log is the scheduling stage's side of consensus, for one term.
type Log interface {
	// Propose appends a copy of data. Accepted entries are applied in order and without gaps, or the term ends.
	// onCommit, unless nil, runs when the entry has committed. The followers in notifiedSlots then learn of that at once.
	Propose(data []byte, notifiedSlots uint32, onCommit func(index uint64)) error
	// DeferCommitNotices is consensus.Proposer.DeferCommitNotices.
	DeferCommitNotices(isProposalDue bool)
	// GetLease returns the lease of the term.
	GetLease() *platform.Lease
}

// Config holds the dependencies of a Leader.
type Config struct {
	DispatcherConfig
	// Stage is the state stage, to which the remaining fields are confined.
	Stage      platform.Stage
	Scheduling *SchedulingStage
	State      *engine.State
	// Data is the State's data store.
	Data    *datastore.Store
	History *history.Store
	Clock   *groupclock.Clock
	Peers   *peers.Directory
	// Tasks runs the replays of migrations. It is closed with the Leader.
	Tasks *taskqueue.Queue
	// ReadIndex calls done once everything committed before the call is applied.
	ReadIndex func(done func(error))
	// GetCommitIndex is consensus.Client.GetCommitIndex.
	GetCommitIndex func() uint64
	// DescribeGroup returns what the replica knows at present.
	DescribeGroup func() GroupStatus
	// ListUnusedDeployments calls done with the IDs of the deployments that no group uses, or with none if a group does
	// not answer. If it is nil, only this group's use prevents an automatic removal.
	ListUnusedDeployments func(done func(ids []string))
	// EnsureDeployment reports whether this group stores a deployment, and otherwise copies it from sourceGroup.
	EnsureDeployment func(digest []byte, sourceGroup int) bool
	// IsArchived reports whether the group has no archive, or the archive has its log beyond logTime.
	IsArchived func(logTime int64) bool
	// ReadCounters may be nil.
	ReadCounters *read.Counters
}

// DispatcherConfig holds the dependencies that are constant, or confined to the scheduling stage.
type DispatcherConfig struct {
	ClusterID string
	Self      platform.NodeID
	Term      uint64
	// Settings has its defaults applied.
	Settings     topology.Settings
	MemoryLimits admission.MemoryLimits
	Logger       *slog.Logger
	Log          Log
	Executor     platform.Executor
	Fetcher      platform.Fetcher
	// InheritsRevocation means that an earlier leader may not have applied an entry that revokes one of its requests.
	InheritsRevocation bool
	// ArchiveEpoch is that of the last entry, or zero. ArchiveLease is that of archive.Config.
	ArchiveEpoch uint64
	ArchiveLease *platform.Lease
	// Phases may be nil.
	Phases *phases.Tracer
}

// GroupStatus is what the dispatcher needs to know besides the state.
type GroupStatus struct {
	Members [platform.GroupSize]attestation.Member
	// BackupSlot is the replica that should write the checkpoint of a backup.
	BackupSlot         int
	AttestationTimeout time.Duration
	// ExecutablePaths has an element for each deployment whose executable this node has stored.
	ExecutablePaths map[uint32]string
	// IsDistant is the argument of proposals.Queue.SetDistant.
	IsDistant bool
	// DiskSpace is the argument of admission.LoadMeter.SetDiskSpace.
	DiskSpace *peerpb.DiskSpace
}

// Leader is the part of a term's work that runs on the state stage. Its callbacks run there too.
type Leader struct {
	config Config
	copier *stateview.Copier
	link   term.StateLink
	// outputs gets its confirmations from the dispatcher. No answer therefore reveals an entry before the dispatcher has
	// revoked the fetches that the entry has ended.
	outputs   *attestation.OutputGate
	reads     *read.Server
	migrator  *migration.Migrator
	deadlocks *deadlock.Detector
	// fastestClock gets its samples from the dispatcher.
	fastestClock read.FastestClock

	// report is the latest that the dispatcher has published.
	report                               Report
	isClosed, acceptsWrites              bool
	nextHoldLogTime, nextExpiryCheckTime time.Duration
	// removalCount counts the removals of expired deployments that are in progress.
	removalCount int
	moves        moveWork
}

// New starts leading, and resumes whatever the previous leader left unfinished.
func New(c Config) *Leader {
	l := &Leader{config: c, copier: stateview.NewCopier(c.State)}
	l.link = l.newLink()
	l.outputs = attestation.NewOutputGate(proposals.MaxUnappliedEntries, c.Data.GetHash)
	l.reads = read.NewServer(read.ServerConfig{
		Self: c.Self, Loop: c.Stage, State: c.State, Data: c.Data, Peers: c.Peers, GetTime: c.Clock.GetPresentTime,
		ReadIndex: c.ReadIndex, GetCommitIndex: c.GetCommitIndex, AwaitConfirmation: l.outputs.AwaitConfirmation, RaiseClock: l.raiseClock,
		Counters: c.ReadCounters, FastestClock: &l.fastestClock,
	})
	l.migrator = migration.New(migration.Config{
		Group: c.Self.Group, State: c.State, Tasks: c.Tasks, ProposeMigration: l.proposeMigration, After: c.Stage.After,
	})
	l.startScheduler()
	l.deadlocks = l.newDeadlockDetector()
	return l
}

func (l *Leader) newLink() term.StateLink {
	scheduling := l.config.Scheduling.stage
	return term.StateLink{
		PostToState: func(callback func(*stateview.Copier)) {
			scheduling.PostTo(platform.StageState, func() {
				if !l.isClosed {
					callback(l.copier)
				}
			})
		},
		PostToScheduling: func(callback func()) { l.postToDispatcher(func(*dispatcher) { callback() }) },
		EnsureDeployment: l.config.EnsureDeployment,
	}
}

func (l *Leader) startScheduler() {
	c := &l.config
	initial := initialState{
		link: l.link, archive: c.Scheduling.archive, history: c.History, summary: l.copier.GetSummary(),
		firstSlice: l.copier.CopyBacklog(0, firstSliceLength), refusals: &c.Scheduling.refusals,
		startChecks: c.State.ListStartChecks(), scheduledStarts: c.State.ListScheduledStarts(),
		status: c.DescribeGroup(), confirmOutputs: l.outputs.ReceiveConfirmation,
		clock: c.Clock.Clone(c.Scheduling.stage), peers: c.Peers.Clone(c.Scheduling.stage), fastestClock: &l.fastestClock,
		setReport: func(report Report) { l.report = report },
	}
	initial.historySequence, _ = c.State.GetHistoryPosition()
	if !c.State.IsShardMapReplicated() {
		initial.unloggedShardMap = c.State.EncodeShardMap()
	}
	c.Stage.PostTo(platform.StageScheduling, func() {
		c.Scheduling.dispatcher = newDispatcher(c.DispatcherConfig, c.Scheduling.stage, initial)
	})
}

// postToDispatcher runs callback on the scheduling stage. It has no effect after Close.
func (l *Leader) postToDispatcher(callback func(*dispatcher)) {
	if scheduling := l.config.Scheduling; !l.isClosed {
		l.config.Stage.PostTo(platform.StageScheduling, func() { callback(scheduling.dispatcher) })
	}
}

// SetAcceptsWrites tells SchedulingStage.TrySubmit whether the replica serves. The initial value is false.
func (l *Leader) SetAcceptsWrites(acceptsWrites bool) {
	if acceptsWrites != l.acceptsWrites {
		l.acceptsWrites = acceptsWrites
		l.postToDispatcher(func(d *dispatcher) { d.acceptsWrites = acceptsWrites })
	}
}

// Submit is SchedulingStage.TrySubmit for a caller on the state stage, who has checked that the replica serves.
func (l *Leader) Submit(r *admission.Request, done func([]request.WriteResult, *request.Error)) {
	l.postToDispatcher(func(d *dispatcher) { d.submitRequest(r, done) })
}

// HandleApplied must be called for each applied entry that has a payload, after its block was appended to the history.
// stateHash is State.GetAttestedHash. observeEntry, unless nil, is called on the scheduling stage.
func (l *Leader) HandleApplied(
	index, stateHash uint64, entry *enginepb.Entry, result *engine.Result,
	observeEntry func(proposed *enginepb.Entry, commitDelay time.Duration),
) {
	applied := l.copier.CopyEntry(index, stateHash, entry, result)
	storeBacklog := l.getStoreBacklog()
	l.postToDispatcher(func(d *dispatcher) {
		if observeEntry != nil {
			observeEntry(d.proposals.GetOldestProposed(), d.proposals.GetCommitDelay())
		}
		d.storeBacklog = storeBacklog
		d.handleApplied(applied)
	})
	if result.EncodedBlock != nil {
		l.publishBlock(result.Block.Sequence, result.EncodedBlock)
	}
	if result.DeploymentsChanged || entry.Configuration != nil || entry.Exclusion != nil {
		l.UpdateGroupStatus()
	}
	// The gate precedes the reads, so that their replies wait for the confirmation of this entry.
	l.outputs.HandleApplied(index, stateHash)
	l.reads.HandleApplied(index, result.Changes)
	l.deadlocks.HandleApplied()
	l.logHeldTransaction(result)
	l.copyHistory()
}

func (l *Leader) getStoreBacklog() int {
	return l.config.History.GetBacklogBytes() + l.config.Data.GetBacklogBytes()
}

// Receive handles a frame that has arrived on the state stage. leaderChanged tells whether the frame named a new
// leader of the sender's group.
func (l *Leader) Receive(from platform.NodeID, frame *peerpb.Frame, leaderChanged bool) {
	// The streams need the probes of other groups, and the answers to their own.
	hasQueries := len(frame.ReadRequests)+len(frame.ReadReplies)+len(frame.CommitQueries)+len(frame.CommitAnswers)+
		len(frame.DeadlockQueries)+len(frame.DeadlockReplies) > 0
	if from.Group != l.config.Self.Group && (leaderChanged || frame.Probe || !hasQueries) {
		l.postToDispatcher(func(d *dispatcher) { d.receiveFrame(from, frame) })
	}
	l.reads.ReceiveFrame(from, frame)
	l.receiveDeadlockMessages(from, frame)
}

// UpdateGroupStatus passes Config.DescribeGroup and the clock's samples to the dispatcher, and requests a new Report.
func (l *Leader) UpdateGroupStatus() {
	c := &l.config
	status, clock := c.DescribeGroup(), c.Clock.Clone(c.Scheduling.stage)
	shardMapDigest, storeBacklog := c.Peers.GetShardMapDigest(), l.getStoreBacklog()
	l.postToDispatcher(func(d *dispatcher) {
		d.status, *d.clock, d.storeBacklog = status, *clock, storeBacklog
		d.peers.SetShardMapDigest(shardMapDigest)
		d.collector.SetAttestationTimeout(status.AttestationTimeout)
		d.proposals.SetDistant(status.IsDistant)
		d.load.SetDiskSpace(status.DiskSpace)
		d.publishReport()
	})
}

// HandleTick must be called several times per second.
func (l *Leader) HandleTick() {
	l.UpdateGroupStatus()
	l.reads.HandleTick(l.config.Stage.Now())
	l.removeExpiredDeployments()
	l.copyRequiredDeployments()
	l.reportRequestShares()
	l.copyHistory()
}

// Flush must be called after each batch of events of the state stage.
func (l *Leader) Flush() { l.config.Tasks.Flush() }

// Close ends the term. Unfinished requests are answered as refused or of unknown outcome.
func (l *Leader) Close() {
	l.postToDispatcher(func(d *dispatcher) {
		l.config.Scheduling.dispatcher = nil
		d.endTerm()
	})
	l.isClosed = true
	// The gate is closed before the answers below pass it, because no further confirmation arrives.
	l.outputs.Close()
	l.config.Tasks.Close()
	l.migrator.FailRequests()
	l.reads.Close()
	l.deadlocks.Close()
	// Until here, an answer from confirmed state still passes the gate. A query that is still running may see later
	// entries, which nobody confirms to this Leader.
	l.outputs.StopTracking()
}
