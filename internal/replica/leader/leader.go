// Package leader does what only the leader of a group does: it admits writes, executes steps, sends
// fetches, collects attestations, streams chunks to other groups and serves reads.
//
// A Leader exists for one term, from the moment that all earlier entries are applied. It holds no state
// that matters afterwards: it only proposes commands, which Apply validates, and acts on applied state.
// Nothing therefore leaves the node before its cause is committed, and attestation.OutputGate holds it back until a
// peer has confirmed that state.
//
// # Stages
//
// The Leader runs on the state stage, with the reads and the migrations. Everything else belongs to its scheduler,
// which runs on the scheduling stage and never touches the state. The scheduler gets one stateview.AppliedEntry per
// entry, and the answers to its queries, in one ordered stream; see stateLink. It therefore sees the state as it was
// after some applied entry, and to it every later entry is still in flight.
//
// The scheduler's components form layers, and each gets those that it uses through its constructor. All add their
// commands to the proposalQueue, at the bottom. The proposer, at the top, appends the queued entries to the log.
// admission.go follows a write from SchedulingStage.Submit to its acknowledgment.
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
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Log is the scheduling stage's side of consensus, for one term.
type Log interface {
	// Propose appends a copy of data. Accepted entries are applied in order and without gaps, or the term ends.
	Propose(data []byte) error
	// GetLease returns the lease of the term.
	GetLease() *platform.Lease
}

// Config holds the dependencies of a Leader.
type Config struct {
	SchedulerConfig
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
	// DescribeGroup returns what the replica knows at present.
	DescribeGroup func() GroupStatus
	// ListUnusedDeployments calls done with the IDs of the deployments that no group uses, or with none if a group does
	// not answer. If it is nil, only this group's use prevents an automatic removal.
	ListUnusedDeployments func(done func(ids []string))
	// EnsureDeployment reports whether this group stores a deployment, and otherwise copies it from sourceGroup.
	EnsureDeployment func(digest []byte, sourceGroup int) bool
}

// SchedulerConfig holds the dependencies that are constant, or confined to the scheduling stage.
type SchedulerConfig struct {
	ClusterID  string
	Self       platform.NodeID
	GroupCount int
	// Settings has its defaults applied.
	Settings topology.Settings
	// MemoryBytes is the argument of NewMemoryLimits.
	MemoryBytes int
	// FormatVersion is written into each entry. It is at least the State's.
	FormatVersion uint32
	Logger        *slog.Logger
	Log           Log
	Executor      platform.Executor
	Fetcher       platform.Fetcher
}

// GroupStatus is what the scheduler needs to know besides the state.
type GroupStatus struct {
	Members [platform.GroupSize]attestation.Member
	// BackupSlot is the replica that should write the checkpoint of a backup.
	BackupSlot         int
	AttestationTimeout time.Duration
	// ExecutablePaths has an element for each deployment whose executable this node has stored.
	ExecutablePaths map[uint32]string
}

// Leader is the part of a term's work that runs on the state stage. Its callbacks run there too.
type Leader struct {
	config Config
	copier *stateview.Copier
	link   stateLink
	// outputs gets its confirmations from the scheduler. No answer therefore reveals an entry before the scheduler has
	// revoked the fetches that the entry has ended.
	outputs  *attestation.OutputGate
	reads    *read.Server
	migrator *migrator

	// report is the scheduler's answer to the last call of UpdateGroupStatus.
	report                  Report
	isClosed, acceptsWrites bool
	// isDraining and isDrained are the progress of DrainFetches.
	isDraining, isDrained                bool
	nextHoldLogTime, nextExpiryCheckTime time.Duration
	// removalCount counts the removals of expired deployments that are in progress.
	removalCount int
}

// New starts leading, and resumes whatever the previous leader left unfinished.
func New(c Config) *Leader {
	l := &Leader{config: c, copier: stateview.NewCopier(c.State, c.GroupCount)}
	l.link = l.newLink()
	l.outputs = attestation.NewOutputGate(maxUnappliedEntries, c.Data.GetHash)
	l.reads = read.NewServer(read.ServerConfig{
		Self: c.Self, GroupCount: c.GroupCount, Loop: c.Stage, State: c.State, Data: c.Data, Peers: c.Peers,
		ReadIndex: c.ReadIndex, AwaitConfirmation: l.outputs.AwaitConfirmation, RaiseClock: l.raiseClock,
		IsDamaged: c.State.HasQuarantinedKeys,
	})
	l.migrator = newMigrator(migratorConfig{
		group: c.Self.Group, state: c.State, tasks: c.Tasks, proposeMigration: l.proposeMigration,
		findTagChanges: l.findTagChanges,
	})
	l.startScheduler()
	return l
}

func (l *Leader) newLink() stateLink {
	scheduling := l.config.Scheduling.stage
	return stateLink{
		postToState: func(callback func(*stateview.Copier)) {
			scheduling.PostTo(platform.StageState, func() {
				if !l.isClosed {
					callback(l.copier)
				}
			})
		},
		postToScheduling: func(callback func()) { l.postToScheduler(func(*scheduler) { callback() }) },
		ensureDeployment: l.config.EnsureDeployment,
	}
}

func (l *Leader) startScheduler() {
	c := &l.config
	initial := initialState{
		link: l.link, history: c.History, shardMap: c.State.GetShardMap(), summary: l.copier.GetSummary(),
		work: copyInheritedWork(l.copier), status: c.DescribeGroup(), confirmOutputs: l.outputs.ReceiveConfirmation,
		clock: c.Clock.Clone(c.Scheduling.stage), peers: c.Peers.Clone(c.Scheduling.stage),
		hasUncertainChunkNumbers: c.State.HasUncertainChunkNumbers(),
	}
	if !c.State.IsShardMapReplicated() {
		initial.unloggedShardMap = c.State.EncodeShardMap()
	}
	c.Stage.PostTo(platform.StageScheduling, func() {
		c.Scheduling.scheduler = newScheduler(c.SchedulerConfig, c.Scheduling.stage, initial)
	})
}

// postToScheduler runs callback on the scheduling stage. It has no effect after Close.
func (l *Leader) postToScheduler(callback func(*scheduler)) {
	if scheduling := l.config.Scheduling; !l.isClosed {
		l.config.Stage.PostTo(platform.StageScheduling, func() { callback(scheduling.scheduler) })
	}
}

// SetAcceptsWrites tells SchedulingStage.TrySubmit whether the replica serves. The initial value is false.
func (l *Leader) SetAcceptsWrites(acceptsWrites bool) {
	if acceptsWrites != l.acceptsWrites {
		l.acceptsWrites = acceptsWrites
		l.postToScheduler(func(s *scheduler) { s.acceptsWrites = acceptsWrites })
	}
}

// Submit is SchedulingStage.TrySubmit for a caller on the state stage, who has checked that the replica serves.
func (l *Leader) Submit(r *Request, done func([]request.WriteResult, *request.Error)) {
	l.postToScheduler(func(s *scheduler) { s.submitRequest(r, done) })
}

// HandleApplied must be called for each applied entry that has a payload, after its block was appended to the history.
// stateHash is State.GetAttestedHash. observeDelay, unless nil, is called on the scheduling stage.
func (l *Leader) HandleApplied(
	index, stateHash uint64, entry *enginepb.Entry, result *engine.Result,
	observeDelay func(now, commitDelay time.Duration),
) {
	applied := l.copier.CopyEntry(index, stateHash, entry, result)
	storeBacklog := l.getStoreBacklog()
	l.postToScheduler(func(s *scheduler) {
		if observeDelay != nil {
			observeDelay(s.stage.Now(), s.proposals.getCommitDelay())
		}
		s.storeBacklog = storeBacklog
		s.handleApplied(applied)
	})
	if result.DeploymentsChanged || entry.Configuration != nil || entry.Exclusion != nil {
		l.UpdateGroupStatus()
	}
	// The gate precedes the reads, so that their replies wait for the confirmation of this entry.
	l.outputs.HandleApplied(index, stateHash)
	l.reads.HandleApplied(result.Changes)
	l.logHeldTransaction(result)
}

func (l *Leader) getStoreBacklog() int {
	return l.config.History.GetBacklogBytes() + l.config.Data.GetBacklogBytes()
}

// Receive handles a frame that has arrived on the state stage. leaderChanged tells whether the frame named a new
// leader of the sender's group.
func (l *Leader) Receive(from platform.NodeID, frame *peerpb.Frame, leaderChanged bool) {
	// The streams need the probes of other groups, and the answers to their own.
	hasReads := len(frame.ReadRequests)+len(frame.ReadReplies) > 0
	if from.Group != l.config.Self.Group && (leaderChanged || !hasReads) {
		l.postToScheduler(func(s *scheduler) { s.receiveFrame(from, frame) })
	}
	for _, received := range frame.ReadRequests {
		l.reads.ReceiveRequest(from, received)
	}
}

// UpdateGroupStatus passes Config.DescribeGroup and the clock's samples to the scheduler, and requests a new Report.
func (l *Leader) UpdateGroupStatus() {
	c := &l.config
	status, clock := c.DescribeGroup(), c.Clock.Clone(c.Scheduling.stage)
	shardMapDigest, storeBacklog := c.Peers.GetShardMapDigest(), l.getStoreBacklog()
	callScheduler(l, func(s *scheduler, answer func(Report)) {
		s.status, *s.clock, s.storeBacklog = status, *clock, storeBacklog
		s.peers.SetShardMapDigest(shardMapDigest)
		s.collector.SetAttestationTimeout(status.AttestationTimeout)
		answer(s.newReport())
	}, func(report Report) { l.report = report })
}

// HandleTick must be called several times per second.
func (l *Leader) HandleTick() {
	l.UpdateGroupStatus()
	l.reads.HandleTick(l.config.Stage.Now())
	l.removeExpiredDeployments()
}

// Flush must be called after each batch of events of the state stage.
func (l *Leader) Flush() { l.config.Tasks.Flush() }

// Close ends the term. Unfinished requests are answered as refused or of unknown outcome.
func (l *Leader) Close() {
	l.postToScheduler(func(s *scheduler) {
		l.config.Scheduling.scheduler = nil
		s.endTerm()
	})
	l.isClosed = true
	// The gate is closed before the answers below pass it, because no further confirmation arrives.
	l.outputs.Close()
	l.config.Tasks.Close()
	l.migrator.failRequests()
	l.reads.Close()
	// Until here, an answer from confirmed state still passes the gate. A query that is still running may see later
	// entries, which nobody confirms to this Leader.
	l.outputs.StopTracking()
}
