// Package leader does what only the leader of a group does: it admits writes, executes steps, sends
// fetches, collects attestations, streams chunks to other groups and serves reads.
//
// A Leader exists for one term, from the moment that all earlier entries are applied. It holds no state
// that matters afterwards: it only proposes commands, which Apply validates, and acts on applied state.
// Nothing therefore leaves the node before its cause is committed, and attestation.OutputGate holds it back until a
// peer has confirmed that state.
//
// The components form layers, and each gets those that it uses through its constructor. All add their commands to
// the proposalQueue, at the bottom. The proposer, at the top, appends the queued entries to the log. admission.go
// follows a write from Submit to its acknowledgment.
package leader

import (
	"log/slog"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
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
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
	"github.com/gendry-freight/reprise/internal/topology"
)

// tickInterval is the precision of deadlines and timeouts on an idle group.
const tickInterval = 10 * time.Millisecond

// Log is the leader's side of consensus.
type Log interface {
	// Propose appends an entry. Accepted entries are applied in order and without gaps, or the term ends.
	Propose(data []byte) error
	// ReadIndex calls done once everything committed before the call is applied.
	ReadIndex(done func(error))
	// GetLease returns the lease of the term.
	GetLease() *platform.Lease
}

// Config holds the dependencies of a Leader.
type Config struct {
	ClusterID  string
	Self       platform.NodeID
	GroupCount int
	// Settings has its defaults applied, and the group's replicated AttestationTimeout.
	Settings topology.Settings
	Loop     platform.Loop
	Log      Log
	State    *engine.State
	// Data is the State's data store.
	Data    *datastore.Store
	History *history.Store
	Clock   *groupclock.Clock
	Peers   *peers.Directory
	// Tasks is closed with the Leader.
	Tasks   *taskqueue.Queue
	Fetcher platform.Fetcher
	Logger  *slog.Logger
	// FormatVersion is written into each entry. It is at least the State's.
	FormatVersion uint32
	// SelectBackupSlot returns the replica that should write the checkpoint of a backup.
	SelectBackupSlot func() int
	// DescribeMember returns the health and the distance of the replica in slot.
	DescribeMember func(slot int) attestation.Member
}

// Leader passes the events of a term to its components. It is confined to the loop.
type Leader struct {
	self  platform.NodeID
	loop  platform.Loop
	state *engine.State
	tasks *taskqueue.Queue

	// Each component depends only on components above it.
	term          *term
	proposals     *proposalQueue
	outputs       *attestation.OutputGate
	configuration *configurationWriter
	backups       *backupManager
	congestion    *congestionControl
	steps         *stepScheduler
	collector     *attestation.Collector
	reads         *read.Server
	fetches       *fetchScheduler
	streams       *streamManager
	load          *loadMeter
	admission     *admission
	deployments   *deploymentManager
	migrator      *migrator
	proposer      *proposer
}

// New starts leading, and resumes whatever the previous leader left unfinished.
func New(c Config) *Leader {
	term := newTerm(c.Loop, c.FormatVersion)
	proposals := newProposalQueue(c.Loop, time.Duration(c.Settings.BatchInterval))
	background := newBackgroundBudget(c.Loop.Now())
	l := &Leader{self: c.Self, loop: c.Loop, state: c.State, tasks: c.Tasks, term: term, proposals: proposals}

	hasConfirmations := c.FormatVersion >= formatversion.Confirmations
	l.outputs = attestation.NewOutputGate(hasConfirmations, maxUnappliedEntries, c.Data.GetHash)
	l.configuration = newConfigurationWriter(term, c.State, proposals)
	l.backups = newBackupManager(proposals, c.State.GetBackupCut().GetEpoch(), c.SelectBackupSlot)
	l.congestion = newCongestionControl(c.State, c.Self.Group, c.GroupCount, c.Settings.MaxOutboxBytes)
	l.steps = newStepScheduler(stepConfig{
		term: term, state: c.State, tasks: c.Tasks, proposals: proposals, congestion: l.congestion,
	})
	l.collector = attestation.NewCollector(attestation.CollectorConfig{
		Self: c.Self, Loop: c.Loop, Logger: c.Logger, State: c.State, DescribeMember: c.DescribeMember,
		AttestationTimeout: time.Duration(c.Settings.AttestationTimeout), ReserveEntry: proposals.reserveEntry,
		ReserveEntryWithCallback: func(done func(isApplied bool)) *enginepb.Entry {
			return proposals.reserveEntryWithCallback(0, done)
		},
	})
	l.reads = read.NewServer(read.ServerConfig{
		Self: c.Self, GroupCount: c.GroupCount, Loop: c.Loop, State: c.State, Data: c.Data, Peers: c.Peers,
		ReadIndex: c.Log.ReadIndex, AwaitConfirmation: l.outputs.AwaitConfirmation,
		ReserveEntry: proposals.reserveEntry,
	})
	l.fetches = newFetchScheduler(fetchConfig{
		clusterID: c.ClusterID, term: term, loop: c.Loop, logger: c.Logger, clock: c.Clock, lease: c.Log.GetLease(),
		fetcher: confirmedFetcher{c.Fetcher, l.outputs.AwaitConfirmation}, state: c.State, proposals: proposals,
		getBacklogBudget: background.getFetchBudget, predictReply: l.steps.predictReply,
	}, attestation.FetchGateConfig[fetchJob]{
		IsEnabled: func() bool { return term.getFormatVersion() >= formatversion.FetchAttestations },
		Collector: l.collector, Outputs: l.outputs, Peers: c.Peers,
	})
	l.streams = newStreamManager(streamConfig{
		groupCount: c.GroupCount, loop: c.Loop, state: c.State, peers: c.Peers, outputs: l.outputs,
		proposals: proposals, predictAnswers: l.steps.predictAnswers,
	})
	l.load = newLoadMeter(loadConfig{
		group: c.Self.Group, state: c.State, proposals: proposals, congestion: l.congestion,
		maxBacklog: c.Settings.MaxBacklog, maxOpenTransactions: c.Settings.MaxOpenTransactions,
		steps: l.steps, getUndecidedCount: l.collector.GetUndecidedCount,
		getStoreBacklog: func() int { return c.History.GetBacklogBytes() + c.Data.GetBacklogBytes() },
	})
	l.admission = newAdmission(admissionConfig{
		self: c.Self, term: term, loop: c.Loop, state: c.State, history: c.History, tasks: c.Tasks, outputs: l.outputs,
		proposals: proposals, steps: l.steps, measureLoad: l.load.measureLoad, checkCongestion: l.congestion.checkStart,
	})
	l.deployments = newDeploymentManager(deploymentConfig{
		loop: c.Loop, logger: c.Logger, state: c.State, tasks: c.Tasks, proposals: proposals,
		scheduleStep: l.steps.scheduleStep, getBusyTransactionCount: l.load.getBusyTransactionCount,
		hasStart: l.admission.hasStart,
	})
	l.migrator = newMigrator(migratorConfig{
		group: c.Self.Group, state: c.State, tasks: c.Tasks, proposals: proposals,
		hasStart: l.admission.hasStart, checkLoad: l.load.checkMigrationLoad,
	})
	l.proposer = newProposer(proposerConfig{
		term: term, loop: c.Loop, log: c.Log, clock: c.Clock, state: c.State, proposals: proposals,
		background: background, configuration: l.configuration, backups: l.backups, streams: l.streams,
		getBusyTransactionCount: l.load.getBusyTransactionCount, hasFetchBacklog: l.fetches.hasBacklog,
		selectFetchAttester: l.fetches.getGate().SelectAttester,
	})

	l.takeOverWork()
	l.handleTick()
	return l
}

// takeOverWork passes the work that the previous leader left unfinished to the components.
func (l *Leader) takeOverWork() {
	for _, sequence := range l.state.ListStartChecks() {
		l.admission.admitStartCheck(sequence)
	}
	transactions, scheduledStarts := l.state.ListLeaderWork()
	for _, number := range transactions {
		t := l.state.FindTransaction(number)
		l.steps.scheduleStep(t)
		l.fetches.takeOverFetches(t)
		l.collector.RequestReplay(number)
	}
	for _, sequence := range scheduledStarts {
		l.admission.admitScheduledStart(sequence)
	}
}

// Submit performs the validated writes of r, which must belong to this group, and calls done once each has a result.
// The results have the indexes of the writes.
func (l *Leader) Submit(r *Request, done func([]request.WriteResult)) {
	l.admission.admitRequest(r, done)
}

// Flush sends what the last batch of loop events has produced.
func (l *Leader) Flush() {
	l.admission.flushLookups()
	// The deferred steps become tasks, which leave with this flush.
	l.steps.scheduleDeferredSteps()
	l.tasks.Flush()
	l.fetches.startQueuedFetches()
	l.streams.flushStreams()
	// The proposer is last, because starting a fetch can add a claim or a reply to the entry.
	l.proposer.proposeEntries()
}

// HandleApplied must be called for each applied entry that has a payload, after its block was appended
// to the history. stateHash is State.GetAttestedHash.
func (l *Leader) HandleApplied(index uint64, entry *enginepb.Entry, result *engine.Result, stateHash uint64) {
	// The gate is first, so that the outputs of the other components wait for the confirmation of this entry.
	l.outputs.HandleApplied(index, stateHash, l.state.GetFormatVersion() >= formatversion.Confirmations)
	// The outboxes are measured before the entry's callbacks and admission, which may propose a step.
	l.congestion.handleApplied()
	// The proposer verifies that entry is the oldest proposal before admission acknowledges its writes. It also adapts
	// the background budget, from which fetches renews its credit.
	proposed := l.proposer.handleApplied(entry)
	l.admission.handleApplied(proposed, result)
	// Any order of the remaining components is correct. It affects only which commands are queued first.
	l.steps.handleApplied(entry, result)
	l.deployments.handleApplied(entry, result)
	l.fetches.handleApplied(index, entry, result)
	l.collector.HandleApplied(index, entry, result, stateHash)
	l.streams.handleApplied()
	l.reads.HandleApplied(result.Changes)
}

// Receive handles the parts of a frame that are meant for a leader. leaderChanged tells whether the
// frame named a new leader of the sender's group.
func (l *Leader) Receive(from platform.NodeID, frame *peerpb.Frame, leaderChanged bool) {
	if from.Group == l.self.Group {
		if frame.Confirmation != nil && from != l.self {
			l.outputs.ReceiveConfirmation(frame.Confirmation.Index, frame.Confirmation.Hash)
		}
		for _, received := range frame.FetchAttestations {
			l.fetches.getGate().ReceiveAttestation(from.Slot, received)
		}
		for _, received := range frame.Attestations {
			l.collector.ReceiveAttestation(from.Slot, received)
		}
	} else {
		// The entry that gets the frame's chunks or acknowledgment must cut for the frame's epoch; see backupManager.
		l.backups.observeEpoch(frame.BackupEpoch)
		l.streams.receiveFrame(from, frame, leaderChanged)
	}
	for _, received := range frame.ReadRequests {
		l.reads.ReceiveRequest(from, received)
	}
}

// handleTick runs the timeouts of the components. Any order is correct.
func (l *Leader) handleTick() {
	now := l.loop.Now()
	l.proposer.handleTick(now)
	if l.proposer.getIdleTime(now) >= tickInterval {
		l.fetches.renewCredit()
	}
	l.collector.HandleTick(now)
	l.fetches.getGate().HandleTick(now)
	l.streams.handleTick(now)
	l.reads.HandleTick(now)
	l.steps.handleTick()
	l.deployments.handleTick(now)
	l.term.scheduleCallback(tickInterval, l.handleTick)
}

// Close ends the term. Unfinished requests are answered as refused or of unknown outcome.
func (l *Leader) Close() {
	l.term.markEnded()
	// The gate is closed before the answers below pass it, because no further confirmation arrives.
	l.outputs.Close()
	l.tasks.Close()
	l.admission.failRequests()
	l.proposals.failProposals()
	l.migrator.failRequests()
	l.reads.Close()
	// Until here, an answer from confirmed state still passes the gate. A query that is still running may see later
	// entries, which nobody confirms to this Leader.
	l.outputs.StopTracking()
}
