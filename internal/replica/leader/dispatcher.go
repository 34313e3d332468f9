package leader

import (
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/replica/leader/fetches"
	"github.com/gendry-freight/reprise/internal/replica/leader/intents"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/steps"
	"github.com/gendry-freight/reprise/internal/replica/leader/streams"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// tickInterval is the precision of deadlines and timeouts on an idle group.
const tickInterval = 10 * time.Millisecond

// maxReplayRequests applies to each entry, because a replica answers once it has replayed all of an entry.
const maxReplayRequests = 128

// initialState is what the Leader hands to its dispatcher.
type initialState struct {
	archive *fetches.LedgerArchive
	link    term.StateLink
	// history, confirmOutputs and setReport may be used only on the state stage.
	history        admission.HistoryReader
	confirmOutputs func(index, stateHash uint64)
	setReport      func(Report)

	// unloggedShardMap is nil if the log has the shard map.
	unloggedShardMap *enginepb.ShardMap
	summary          stateview.Summary
	historySequence  uint64
	firstSlice       stateview.BacklogSlice
	// startChecks and scheduledStarts hold sequences.
	startChecks, scheduledStarts []uint64
	refusals                     *atomic.Pointer[admission.Refusals]
	status                       GroupStatus
	clock                        *groupclock.Clock
	fastestClock                 *read.FastestClock
	peers                        *peers.Directory
}

// dispatcher passes the events of a term to its components. It is confined to the scheduling stage.
type dispatcher struct {
	self           platform.NodeID
	termNumber     uint64
	stage          platform.Stage
	log            Log
	link           term.StateLink
	confirmOutputs func(index, stateHash uint64)
	setReport      func(Report)
	peers          *peers.Directory

	// The state stage updates these. The components share state and clock.
	state         *stateview.Summary
	clock         *groupclock.Clock
	fastestClock  *read.FastestClock
	status        GroupStatus
	storeBacklog  int
	acceptsWrites bool

	// recentFetchCount counts the fetches of the backlog that have started since the last tick.
	recentFetchCount int
	// roundTrips is indexed by slot.
	roundTrips [platform.GroupSize]scheduler.MinimumDelay
	// reported belongs to the latest Report.
	reported reportKey

	// Each component depends only on components above it.
	term            *term.Term
	tasks           *taskqueue.Queue
	proposals       *proposals.Queue
	scheduler       *scheduler.Scheduler
	allowances      *proposals.Allowances
	outputs         *attestation.OutputGate
	configuration   *proposals.ConfigurationWriter
	backups         *proposals.BackupManager
	archiveEpochs   *proposals.ArchiveEpochs
	congestion      *streams.CongestionControl
	load            *admission.LoadMeter
	gate            *admission.StepGate
	inspector       *engine.StepInspector
	lookahead       *steps.Lookahead
	intentRequester *intents.Requester
	intentResponder *intents.Responder
	steps           *steps.Runner
	collector       *attestation.Collector
	failures        *attestation.FailureGate
	fetches         *fetches.Scheduler
	chunks          *streams.Inbox
	fetchBacklog    *scheduler.Flow
	streams         *streams.Manager
	admission       *admission.Controller
	resumer         *resumer
	proposer        *proposals.Proposer
	monitors        []*progressMonitor
	blocks          blockPublisher
}

func newDispatcher(c DispatcherConfig, stage platform.Stage, initial initialState) *dispatcher {
	d := &dispatcher{
		self: c.Self, termNumber: c.Term, stage: stage, link: initial.link, confirmOutputs: initial.confirmOutputs, peers: initial.peers,
		log: c.Log, state: new(initial.summary), clock: initial.clock, status: initial.status, setReport: initial.setReport,
		fastestClock: initial.fastestClock,
		term:         term.New(stage), scheduler: scheduler.New(stage.Now(), c.Settings.MaxBacklog),
		proposals: proposals.NewQueue(stage, time.Duration(c.Settings.BatchInterval)),
	}
	d.proposals.Phases = c.Phases
	d.tasks = taskqueue.New(taskqueue.Config{
		Loop: stage, Executor: c.Executor, Interval: c.Settings.GetWorkerBatchInterval(), GetLoad: d.scheduler.GetLoad,
		IsRemoved: func(deployment uint32) bool { return d.state.GetDeployment(deployment).Number == 0 },
		FindExecutable: func(deployment uint32) (string, bool) {
			path, isStored := d.status.ExecutablePaths[deployment]
			return path, isStored
		},
	})
	// No output of this stage is derived from the data store.
	d.outputs = attestation.NewOutputGate(proposals.MaxUnappliedEntries, func() uint64 { return 0 })
	d.outputs.RequireLoggedConfirmations()
	d.blocks.lastSequence = initial.historySequence
	d.configuration = proposals.NewConfigurationWriter(d.state, d.proposals, initial.unloggedShardMap)
	d.backups = proposals.NewBackupManager(d.proposals, d.state.BackupEpoch, func() int { return d.status.BackupSlot })
	d.archiveEpochs = proposals.NewArchiveEpochs(d.proposals, c.ArchiveEpoch, d.publishArchiveEpoch)
	d.congestion = streams.NewCongestionControl(d.state, c.Self.Group, c.Settings.MaxOutboxBytes)
	d.inspector = engine.NewStepInspector(d.state.ShardMap, c.Self.Group)
	d.lookahead = steps.NewLookahead(d.link, d.inspector)
	d.createLimitComponents(c)
	d.createIntentComponents()
	d.createExecutionComponents(c, initial.archive)
	d.createEntryComponents(c, &initial)
	d.monitors = d.newProgressMonitors()

	if c.InheritsRevocation {
		d.fetches.AwaitEarlierLeases()
	}
	d.admission.AddChildStarts(initial.startChecks, initial.scheduledStarts)
	d.resumer.restartScan()
	d.resumer.handleSlice(d.resumer.scan, &initial.firstSlice)
	d.handleTick()
	return d
}

// createLimitComponents creates the components that compare the load with its limits.
func (d *dispatcher) createLimitComponents(c DispatcherConfig) {
	d.load = admission.NewLoadMeter(admission.LoadConfig{
		Group: c.Self.Group, State: d.state, Proposals: d.proposals, Congestion: d.congestion,
		MaxBacklog: c.Settings.MaxBacklog, Memory: c.MemoryLimits, GetStoreBacklog: func() int { return d.storeBacklog },
		GetUndecidedCount: func() int { return d.collector.GetUndecidedCount() }, GetFetchCount: func() int { return d.fetches.GetJobCount() },
	})
	d.load.SetDiskSpace(d.status.DiskSpace)
	d.gate = admission.NewStepGate(admission.StepGateConfig{
		Group: c.Self.Group, Loop: d.stage, State: d.state, Link: d.link, Peers: d.peers, Load: d.load,
	})
}

func (d *dispatcher) createIntentComponents() {
	config := intents.Config{
		Group: d.self.Group, Loop: d.stage, State: d.state, Proposals: d.proposals, ProbeGroup: d.peers.ProbeGroup,
		SendFrame: func(group int, frame *peerpb.Frame) { d.streams.SendFrame(group, frame) },
	}
	d.intentRequester, d.intentResponder = intents.NewRequester(config), intents.NewResponder(config, d.outputs)
}

// createExecutionComponents creates the components that advance open transactions.
func (d *dispatcher) createExecutionComponents(c DispatcherConfig, archive *fetches.LedgerArchive) {
	d.steps = steps.New(steps.Config{
		State: d.state, Link: d.link, Tasks: d.tasks, Proposals: d.proposals, Congestion: d.congestion,
		Lookahead: d.lookahead, MaxBacklog: c.Settings.MaxBacklog, Scheduler: d.scheduler, Loop: d.stage, Gate: d.gate,
		CountStartChecks: func() int { return d.admission.CountStartChecks() }, RequestIntents: d.intentRequester.RequestForStep,
	})
	d.collector = attestation.NewCollector(attestation.CollectorConfig{
		Self: c.Self, Loop: d.stage, Logger: c.Logger, State: d.state, RequestReplay: d.requestReplay,
		AttestationTimeout: d.status.AttestationTimeout, ReserveEntry: d.proposals.ReserveEntry, ProposeDecision: d.intentRequester.ProposeDecision,
		DescribeMember: func(slot int) attestation.Member { return d.status.Members[slot] },
		ReserveEntryWithCallback: func(done func(isApplied bool)) *enginepb.Entry {
			return d.proposals.ReserveEntryWithCallback(0, done)
		},
	})
	d.failures = attestation.NewFailureGate(d.collector, d.peers, d.tasks, d.inspector.IsMalformed)
	d.fetches = fetches.New(fetches.Config{
		ClusterID: c.ClusterID, Term: d.term, Loop: d.stage, Logger: c.Logger, Clock: d.clock, Lease: c.Log.GetLease(),
		Fetcher: c.Fetcher, State: d.state, Outputs: d.outputs, Proposals: d.proposals,
		Self: c.Self, Archive: archive, ArchiveLease: c.ArchiveLease,
		PredictStep: func(t *stateview.Transaction) { d.steps.PredictStep(t, true) },
		Tasks:       d.tasks, Link: d.link, SendFrame: d.peers.Send, Disks: d.load,
	}, attestation.FetchGateConfig[*fetches.Job]{
		Collector: d.collector, Outputs: d.outputs, Peers: d.peers,
	})
	d.fetchBacklog = d.scheduler.NewFlow(scheduler.ClassBacklog, func(limit int) int {
		startedCount := d.fetches.StartBacklog(limit)
		d.recentFetchCount += startedCount
		return startedCount
	})
	d.chunks = streams.NewInbox(d.proposals, d.scheduler, d.steps.PredictAnswers)
	d.streams = streams.New(streams.Config{
		Loop: d.stage, State: d.state, Link: d.link, Peers: d.peers, Outputs: d.outputs,
		Chunks: d.chunks, GetCapacity: d.gate.GetCapacity, GetTime: d.clock.GetTime,
	})
}

// createEntryComponents creates the components that decide, by the load, what else enters the log.
func (d *dispatcher) createEntryComponents(c DispatcherConfig, initial *initialState) {
	d.admission = admission.New(admission.Config{
		Self: c.Self, Term: d.term, Loop: d.stage, State: d.state, Link: d.link, History: initial.history, Tasks: d.tasks,
		Outputs: d.outputs, Proposals: d.proposals, Steps: d.steps, Lookahead: d.lookahead, RequestIntents: d.intentRequester.RequestForStep,
		Scheduler: d.scheduler, MaxBacklog: c.Settings.MaxBacklog, Refusals: initial.refusals,
		GetTime: d.clock.GetTime, PredictBacklogAllowance: d.steps.PredictBacklogAllowance,
		MeasureLoad: d.load.MeasureLoad, CheckCongestion: d.congestion.CheckStart, Gate: d.gate,
	})
	d.resumer = &resumer{link: d.link, startSlice: d.startSlice, slots: d.scheduler.NewAllowance(scheduler.ClassBacklog, 1)}
	d.allowances = proposals.NewAllowances(d.scheduler)
	d.proposer = proposals.NewProposer(proposals.ProposerConfig{
		Loop: d.stage, Propose: c.Log.Propose, Outputs: d.outputs, Clock: d.clock, State: d.state, Proposals: d.proposals,
		Allowances: d.allowances, Configuration: d.configuration, Backups: d.backups, ArchiveEpochs: d.archiveEpochs,
		AppendAcknowledgments: d.streams.AppendAcknowledgments, SelectFetchAttester: d.fetches.GetGate().SelectAttester,
		ListDeferredDeadlines: d.fetches.ListDeferredDeadlines, ListGroupLimits: d.gate.ListGroupLimits,
	})
}

// startSlice passes inherited work to the components. The components may already have some of the work.
func (d *dispatcher) startSlice(slice *stateview.BacklogSlice) {
	for _, number := range slice.Runnable {
		d.steps.DeferStep(number)
	}
	for _, t := range slice.Undecided {
		d.collector.AddInherited(t.Number, t.ByteCount)
	}
	d.fetches.TakeOverFetches(slice.Fetches)
}

// requestReplay implements attestation.CollectorConfig.RequestReplay. A request counts as much as its record towards
// the size of the entry, which bounds the replays of one entry.
func (d *dispatcher) requestReplay(number uint64, byteCount int) {
	entry := d.proposals.ReserveEntry(byteCount)
	entry.ReplayRequests = append(entry.ReplayRequests, number)
	if len(entry.ReplayRequests) == maxReplayRequests {
		d.proposals.SealEntry()
	}
}

func (d *dispatcher) submitRequest(r *admission.Request, done func([]request.WriteResult, *request.Error)) {
	if d.state.IsQuiesced {
		done(nil, request.NewError(request.Unavailable, "group %d is paused for an upgrade; see 'reprise cluster upgrade --help'", d.self.Group))
		return
	}
	d.admission.AdmitRequest(r, func(results []request.WriteResult) {
		d.outputs.AwaitConfirmation(func(isConfirmed bool) {
			if isConfirmed {
				done(results, nil)
			} else {
				done(nil, NewUnconfirmedError(request.OutcomeUnknown, d.self))
			}
		})
	})
}

// NewUnconfirmedError replaces an answer that was still waiting for its confirmation when the term of node ended.
func NewUnconfirmedError(code request.Code, node platform.NodeID) *request.Error {
	return request.NewError(code, "node %v stopped leading its group before a peer had confirmed the answer", node)
}

// flushOutputs sends what the last batch of events has produced.
func (d *dispatcher) flushOutputs() {
	d.beginWaitingWork()
	d.resumer.flushQueries()
	d.admission.FlushLookups()
	d.steps.FlushQueries()
	d.lookahead.FlushQueries()
	// Starting a fetch can add a task, a claim or a reply, so the tasks and the proposer follow.
	d.fetches.StartQueuedFetches()
	d.tasks.Flush()
	d.intentRequester.FlushRequests()
	d.streams.FlushStreams()
	d.endDueArchiveEpoch()
	if d.getReportKey() != d.reported {
		d.publishReport()
	}
	d.proposer.ProposeEntries()
	d.log.DeferCommitNotices(d.proposals.GetOpenEntry() != nil)
	d.peers.Flush()
}

func (d *dispatcher) handleApplied(applied *stateview.AppliedEntry) {
	index, stateHash := applied.Index, applied.StateHash
	if d.state.IsQuiesced && !applied.Summary.IsQuiesced {
		d.resumer.restartScan()
	}
	*d.state = applied.Summary
	d.inspector.SetShardMap(d.state.ShardMap)
	d.clock.ObserveEntry(d.state.Time)
	// The fetches are revoked before any answer can tell that they have ended.
	d.fetches.EndOperations(applied)
	// The gate is next, so that the outputs of the other components wait for the confirmation of this entry.
	d.outputs.HandleApplied(index, stateHash)
	d.outputs.RunIfConfirmed(func() {
		d.proposals.Phases.HandleConfirmed(index)
		d.link.PostToState(func(*stateview.Copier) { d.confirmOutputs(index, stateHash) })
	})
	// The outboxes are measured before the entry's callbacks and admission, which may propose a step.
	d.congestion.HandleApplied()
	// The proposer verifies that the entry is the oldest proposal before admission acknowledges its writes.
	commitDelay := d.proposals.GetCommitDelay()
	entry := d.proposer.HandleApplied(applied)
	chunkSlotCount, isChunkBacklog := d.chunks.HandleApplied(entry)
	itemCount := countEndedItems(entry, chunkSlotCount)
	d.adaptWindow(itemCount, commitDelay)
	// The intents of a finished transaction are requested before its attestations are counted.
	d.intentRequester.HandleApplied(entry, applied)
	d.admission.HandleApplied(entry, applied)
	d.steps.HandleApplied(entry)
	// Any order of the remaining calls is correct. It affects only which commands are queued first.
	d.startWork(&applied.Work, itemCount, isChunkBacklog)
	d.resumer.handleApplied(entry)
	d.fetches.HandleApplied(entry, applied)
	d.collector.HandleApplied(entry, applied)
	d.streams.HandleApplied(applied)
	d.intentResponder.HandleApplied(entry, applied)
}

func (d *dispatcher) receiveFrame(from platform.NodeID, frame *peerpb.Frame) {
	if from.Group != d.self.Group {
		// The entry that gets the frame's chunks or acknowledgment must cut for the frame's epoch; see proposals.BackupManager.
		d.backups.ObserveEpoch(frame.BackupEpoch)
		d.archiveEpochs.ObserveEpoch(frame.ArchiveEpoch)
		d.fastestClock.ObserveTime(frame.EntryTime, d.stage.Now())
		leaderChanged := d.peers.LearnLeader(from, frame)
		d.streams.ReceiveFrame(from, frame, leaderChanged)
		// A request follows the chunks, which may move the range of its valid IDs.
		d.intentResponder.ReceiveRequests(from.Group, frame.IntentRequests)
		d.intentRequester.ReceiveFrame(from.Group, frame, leaderChanged || streams.IsLeaderProbe(from, frame))
		d.gate.ReceiveFrame(from.Group, frame)
		return
	}
	if frame.Confirmation != nil && from != d.self {
		d.outputs.ReceiveConfirmation(frame.Confirmation.Index, frame.Confirmation.Hash)
		// An entry of another term may be about to be replaced in the follower's log.
		if frame.Confirmation.Term == d.termNumber {
			d.outputs.CountFollowerHash(from.Slot, frame.Confirmation.Index, frame.Confirmation.Hash)
		}
		d.collector.RecordConfirmation(from.Slot, frame.Confirmation.Index)
	}
	for _, received := range frame.FetchAttestations {
		d.fetches.GetGate().ReceiveAttestation(from.Slot, received)
	}
	if frame.AttemptCounts != nil {
		d.fetches.ReceiveAttemptCounts(from.Slot, frame.AttemptCounts)
	}
	for _, report := range frame.AttemptReports {
		d.fetches.ReceiveReport(report)
	}
	for _, received := range frame.TaskCheckResults {
		d.failures.ReceiveResult(from.Slot, received)
	}
	for _, received := range frame.Attestations {
		d.collector.ReceiveAttestation(from.Slot, received)
	}
}

// HandleTick runs the timeouts of the components. Any order is correct.
func (d *dispatcher) handleTick() {
	now := d.stage.Now()
	d.recentFetchCount = 0
	d.gate.HandleTick(now, d.load.HandleTick(now))
	d.endDueArchiveEpoch() // Its entry replaces that of an idle group.
	d.proposer.HandleTick(now)
	d.congestion.UpdateQueueDelays(d.streams.GetQueueDelay, d.scheduler.GetMaxWait(scheduler.ClassStart))
	d.collector.HandleTick(now)
	d.intentRequester.HandleTick(now)
	d.failures.HandleTick(now)
	d.fetches.HandleTick(now)
	d.streams.HandleTick(now)
	if d.state.Usage.DeferredAnswerCount > 0 && d.proposals.IsEmpty() && d.streams.HasNewAcknowledgment() {
		d.proposals.ReserveEntry(0) // The answers wait until an entry trims the outbox.
	}
	d.congestion.UpdateLags(d.streams.GetLag, 2*d.scheduler.GetMaxWait(scheduler.ClassMessage))
	d.steps.HandleTick()
	d.admission.HandleTick()
	for _, monitor := range d.monitors {
		monitor.handleTick()
	}
	d.term.ScheduleCallback(tickInterval, d.handleTick)
}

func (d *dispatcher) endTerm() {
	d.term.MarkEnded()
	d.fetches.EndTerm()
	// The gate is closed before the answers below pass it, because no further confirmation arrives.
	d.outputs.Close()
	d.blocks.endSubscriptions()
	d.tasks.Close()
	d.admission.FailRequests()
	d.proposals.FailProposals()
}
