package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// tickInterval is the precision of deadlines and timeouts on an idle group.
const tickInterval = 10 * time.Millisecond

// maxReplayRequests applies to each entry, because a replica answers once it has replayed all of an entry.
const maxReplayRequests = 128

// initialState is what the Leader hands to its scheduler.
type initialState struct {
	archive *ledgerArchive
	link    stateLink
	// history and confirmOutputs may be used only on the state stage.
	history        historyReader
	confirmOutputs func(index, stateHash uint64)

	shardMap *keyspace.ShardMap
	// unloggedShardMap is nil if the log has the shard map.
	unloggedShardMap *enginepb.ShardMap
	summary          stateview.Summary
	work             inheritedWork
	status           GroupStatus
	clock            *groupclock.Clock
	peers            *peers.Directory
}

// scheduler passes the events of a term to its components. It is confined to the scheduling stage.
type scheduler struct {
	self           platform.NodeID
	stage          platform.Stage
	log            Log
	link           stateLink
	confirmOutputs func(index, stateHash uint64)
	peers          *peers.Directory

	// The state stage updates these. The components share state and clock.
	state         *stateview.Summary
	clock         *groupclock.Clock
	status        GroupStatus
	storeBacklog  int
	acceptsWrites bool

	// Each component depends only on components above it.
	term          *term
	tasks         *taskqueue.Queue
	proposals     *proposalQueue
	background    *backgroundBudget
	outputs       *attestation.OutputGate
	configuration *configurationWriter
	backups       *backupManager
	congestion    *congestionControl
	lookahead     *lookahead
	steps         *stepScheduler
	collector     *attestation.Collector
	failures      *attestation.FailureGate
	fetches       *fetchScheduler
	chunks        *chunkPacer
	streams       *streamManager
	load          *loadMeter
	admission     *admission
	resumer       *resumer
	proposer      *proposer
	monitors      []*progressMonitor
}

func newScheduler(c SchedulerConfig, stage platform.Stage, initial initialState) *scheduler {
	s := &scheduler{
		self: c.Self, stage: stage, link: initial.link, confirmOutputs: initial.confirmOutputs, peers: initial.peers,
		log: c.Log, state: new(initial.summary), clock: initial.clock, status: initial.status,
		term: newTerm(stage), background: newBackgroundBudget(stage.Now()),
		proposals: newProposalQueue(stage, time.Duration(c.Settings.BatchInterval)),
	}
	s.tasks = taskqueue.New(taskqueue.Config{
		Loop: stage, Executor: c.Executor, Interval: c.Settings.GetWorkerBatchInterval(),
		IsRemoved: func(deployment uint32) bool { return s.state.GetDeployment(deployment).Number == 0 },
		FindExecutable: func(deployment uint32) (string, bool) {
			path, isStored := s.status.ExecutablePaths[deployment]
			return path, isStored
		},
	})
	// No output of this stage is derived from the data store.
	s.outputs = attestation.NewOutputGate(maxUnappliedEntries, func() uint64 { return 0 })
	s.configuration = newConfigurationWriter(s.state, s.proposals, initial.unloggedShardMap)
	s.backups = newBackupManager(s.proposals, s.state.BackupEpoch, func() int { return s.status.BackupSlot })
	s.congestion = newCongestionControl(s.state, initial.shardMap, c.Self.Group, c.Settings.MaxOutboxBytes)
	s.lookahead = newLookahead(s.link, engine.NewStepInspector(initial.shardMap, c.Self.Group))
	s.createExecutionComponents(c, initial.archive)
	s.createEntryComponents(c, initial.history)
	s.monitors = s.newProgressMonitors()

	s.resumer.takeOverWork(&initial.work, stage.Now())
	s.handleTick()
	return s
}

// createExecutionComponents creates the components that advance open transactions.
func (s *scheduler) createExecutionComponents(c SchedulerConfig, archive *ledgerArchive) {
	s.steps = newStepScheduler(stepConfig{
		state: s.state, link: s.link, tasks: s.tasks, proposals: s.proposals, congestion: s.congestion,
		lookahead: s.lookahead, maxBacklog: c.Settings.MaxBacklog, predictWakeBudget: s.predictWakeBudget,
	})
	s.collector = attestation.NewCollector(attestation.CollectorConfig{
		Self: c.Self, Loop: s.stage, Logger: c.Logger, State: s.state, RequestReplay: s.requestReplay,
		AttestationTimeout: s.status.AttestationTimeout, ReserveEntry: s.proposals.reserveEntry,
		DescribeMember: func(slot int) attestation.Member { return s.status.Members[slot] },
		ReserveEntryWithCallback: func(done func(isApplied bool)) *enginepb.Entry {
			return s.proposals.reserveEntryWithCallback(0, done)
		},
	})
	s.failures = attestation.NewFailureGate(s.collector, s.peers, s.tasks, s.lookahead.inspector.IsMalformed)
	s.fetches = newFetchScheduler(fetchConfig{
		clusterID: c.ClusterID, term: s.term, loop: s.stage, logger: c.Logger, clock: s.clock, lease: c.Log.GetLease(),
		fetcher: c.Fetcher, state: s.state, outputs: s.outputs, proposals: s.proposals,
		getBacklogBudget: s.background.getFetchBudget, steps: s.steps, self: c.Self, archive: archive,
		tasks: s.tasks, link: s.link, sendFrame: s.peers.Send,
	}, attestation.FetchGateConfig[*fetchJob]{
		Collector: s.collector, Outputs: s.outputs, Peers: s.peers,
	})
	s.chunks = newChunkPacer(chunkPacerConfig{
		maxBacklog: c.Settings.MaxBacklog, proposals: s.proposals, predictAnswers: s.steps.predictAnswers,
		getFreeCapacity: func() int { return s.load.getFreeCapacity() },
	}, c.GroupCount)
	s.streams = newStreamManager(streamConfig{
		groupCount: c.GroupCount, loop: s.stage, state: s.state, link: s.link, peers: s.peers, outputs: s.outputs,
		chunks: s.chunks,
	})
}

// createEntryComponents creates the components that decide, by the load, what else enters the log.
func (s *scheduler) createEntryComponents(c SchedulerConfig, history historyReader) {
	s.load = newLoadMeter(loadConfig{
		group: c.Self.Group, state: s.state, proposals: s.proposals, congestion: s.congestion,
		maxBacklog: c.Settings.MaxBacklog, maxOpenTransactions: c.Settings.MaxOpenTransactions,
		steps: s.steps, getUndecidedCount: s.collector.GetUndecidedCount,
		getStoreBacklog: func() int { return s.storeBacklog },
		getPacedCount:   func() int { return s.chunks.queuedCount + s.resumer.getWaitingStartCount() },
		getFetchCount:   s.fetches.jobs.Len, memory: NewMemoryLimits(c.MemoryBytes),
	})
	s.admission = newAdmission(admissionConfig{
		self: c.Self, term: s.term, loop: s.stage, state: s.state, link: s.link, history: history, tasks: s.tasks,
		outputs: s.outputs, proposals: s.proposals, steps: s.steps, lookahead: s.lookahead,
		getTime: s.clock.GetTime, predictWakeBudget: s.predictWakeBudget,
		measureLoad: s.measureLoad, checkCongestion: s.congestion.checkStart,
	})
	s.resumer = newResumer(resumerConfig{
		link: s.link, startSlice: s.startSlice, admitChildStarts: s.admission.admitChildStarts,
		getChildCapacity: func() int {
			// The children of a slow program must not use up the capacity of all others.
			admittedCount := max(0, s.admission.childStartCount-s.tasks.GetSlowCount())
			return min(maxAdmittedChildStarts, 1+c.Settings.MaxBacklog/2, s.load.getFreeCapacity()) - admittedCount
		},
		getBusyCount: func() int {
			return s.load.getBusyTransactionCount() + s.admission.getBacklog().startCount
		},
		getHeldFetchCount: func() int { return s.fetches.getGate().GetHeldCount() },
	})
	s.proposer = newProposer(proposerConfig{
		term: s.term, loop: s.stage, log: c.Log, clock: s.clock, state: s.state, proposals: s.proposals,
		background: s.background, configuration: s.configuration, backups: s.backups, streams: s.streams,
		getBusyTransactionCount: s.load.getBusyTransactionCount, hasFetchBacklog: s.fetches.hasBacklog,
		selectFetchAttester: s.fetches.getGate().SelectAttester,
	})
}

// predictWakeBudget implements stepConfig.predictWakeBudget. An unfinished wake-up would use a share of the budget.
func (s *scheduler) predictWakeBudget() int {
	if s.state.HasWakeUps || s.streams.hasRecoveringPeer() {
		return 0
	}
	return max(0, min(maxPredictedWakeItems, wakeWindow-s.load.getBusyTransactionCount()))
}

// startWork passes all of work except the fetches to the components.
func (s *scheduler) startWork(work *stateview.Work) {
	s.resumer.addChildStarts(work.StartChecks, work.ScheduledStarts)
	s.steps.scheduleSteps(work.Runnable)
}

// startSlice implements resumerConfig.startSlice. The components may already have some of the work.
func (s *scheduler) startSlice(slice *stateview.BacklogSlice) {
	for _, number := range slice.Runnable {
		s.steps.deferStep(number)
	}
	for _, t := range slice.Undecided {
		s.collector.AddInherited(t.Number, t.ByteCount)
	}
	s.fetches.takeOverFetches(slice.Fetches)
}

// requestReplay implements attestation.CollectorConfig.RequestReplay. A request counts as much as its record towards
// the size of the entry, which bounds the replays of one entry.
func (s *scheduler) requestReplay(number uint64, byteCount int) {
	entry := s.proposals.reserveEntry(byteCount)
	entry.ReplayRequests = append(entry.ReplayRequests, number)
	if len(entry.ReplayRequests) == maxReplayRequests {
		s.proposals.sealEntry()
	}
}

// measureLoad implements admissionConfig.measureLoad.
func (s *scheduler) measureLoad(backlog writeBacklog) overloadStatus {
	status := s.load.measureLoad(backlog)
	if status.start == nil {
		status.start = s.load.checkGauges(1, s.resumer.getStartGauge(s.stage.Now()))
	}
	return status
}

func (s *scheduler) submitRequest(r *Request, done func([]request.WriteResult, *request.Error)) {
	if s.state.IsQuiesced {
		done(nil, request.NewError(request.Unavailable, "group %d is paused for an upgrade; see 'reprise cluster upgrade --help'", s.self.Group))
		return
	}
	s.admission.admitRequest(r, func(results []request.WriteResult) {
		s.outputs.AwaitConfirmation(func(isConfirmed bool) {
			if isConfirmed {
				done(results, nil)
			} else {
				done(nil, NewUnconfirmedError(request.OutcomeUnknown, s.self))
			}
		})
	})
}

// NewUnconfirmedError replaces an answer that was still waiting for its confirmation when the term of node ended.
func NewUnconfirmedError(code request.Code, node platform.NodeID) *request.Error {
	return request.NewError(code, "node %v stopped leading its group before a peer had confirmed the answer", node)
}

// flushOutputs sends what the last batch of events has produced.
func (s *scheduler) flushOutputs() {
	s.chunks.proposeChunks(s.stage.Now())
	s.resumer.admitStarts(s.stage.Now())
	s.admission.flushLookups()
	s.steps.flushQueries()
	s.lookahead.flushQueries()
	// Starting a fetch can add a task, a claim or a reply, so the tasks and the proposer follow.
	s.fetches.startQueuedFetches()
	s.tasks.Flush()
	s.streams.flushStreams()
	s.outputs.ProposeConfirmation(s.log.Propose)
	s.proposer.proposeEntries()
	s.peers.Flush()
}

func (s *scheduler) handleApplied(applied *stateview.AppliedEntry) {
	index, stateHash := applied.Index, applied.StateHash
	if s.state.IsQuiesced && !applied.Summary.IsQuiesced {
		s.resumer.scan = &resumptionScan{}
	}
	*s.state = applied.Summary
	s.clock.ObserveEntry(s.state.Time)
	// The fetches are revoked before any answer can tell that they have ended.
	s.fetches.endOperations(applied.EndedFetches)
	s.fetches.resolutionStatuses = applied.Resolutions
	s.outputs.RequireLoggedConfirmations()
	// The gate is next, so that the outputs of the other components wait for the confirmation of this entry.
	s.outputs.HandleApplied(index, stateHash)
	s.outputs.RunIfConfirmed(func() {
		s.link.postToState(func(*stateview.Copier) { s.confirmOutputs(index, stateHash) })
	})
	// The outboxes are measured before the entry's callbacks and admission, which may propose a step.
	s.congestion.handleApplied()
	// The proposer verifies that the entry is the oldest proposal before admission acknowledges its writes. It also
	// adapts the background budget, from which fetches renews its credit.
	entry := s.proposer.handleApplied(applied)
	s.admission.handleApplied(entry, applied)
	s.steps.handleApplied(entry)
	// Any order of the remaining calls is correct. It affects only which commands are queued first.
	s.startWork(&applied.Work)
	s.resumer.handleApplied(entry)
	s.chunks.handleApplied(entry)
	s.fetches.handleApplied(entry, applied)
	s.collector.HandleApplied(entry, applied)
	s.streams.handleApplied(applied)
}

// HandleConfirmationEntry releases the outputs of the entries up to confirmedIndex.
func (l *Leader) HandleConfirmationEntry(confirmedIndex uint64) {
	l.postToScheduler(func(s *scheduler) { s.outputs.ReleaseOutputs(confirmedIndex) })
}

func (s *scheduler) receiveFrame(from platform.NodeID, frame *peerpb.Frame) {
	if from.Group != s.self.Group {
		// The entry that gets the frame's chunks or acknowledgment must cut for the frame's epoch; see backupManager.
		s.backups.observeEpoch(frame.BackupEpoch)
		s.streams.receiveFrame(from, frame, s.peers.LearnLeader(from, frame))
		return
	}
	if frame.Confirmation != nil && from != s.self {
		s.outputs.ReceiveConfirmation(frame.Confirmation.Index, frame.Confirmation.Hash)
		s.collector.RecordConfirmation(from.Slot)
	}
	for _, received := range frame.FetchAttestations {
		s.fetches.getGate().ReceiveAttestation(from.Slot, received)
	}
	for _, report := range frame.AttemptReports {
		s.fetches.receiveReport(report)
	}
	for _, received := range frame.TaskCheckResults {
		s.failures.ReceiveResult(from.Slot, received)
	}
	for _, received := range frame.Attestations {
		s.collector.ReceiveAttestation(from.Slot, received)
	}
}

// handleTick runs the timeouts of the components. Any order is correct.
func (s *scheduler) handleTick() {
	now := s.stage.Now()
	s.proposer.handleTick(now)
	if s.proposer.getIdleTime(now) >= tickInterval {
		s.fetches.renewCredit()
	}
	s.collector.HandleTick(now)
	s.failures.HandleTick(now)
	s.fetches.handleTick(now)
	s.streams.handleTick(now)
	s.steps.handleTick()
	s.admission.handleTick()
	s.resumer.handleTick(now)
	for _, monitor := range s.monitors {
		monitor.handleTick()
	}
	s.term.scheduleCallback(tickInterval, s.handleTick)
}

func (s *scheduler) endTerm() {
	s.term.markEnded()
	s.fetches.endTerm()
	// The gate is closed before the answers below pass it, because no further confirmation arrives.
	s.outputs.Close()
	s.tasks.Close()
	s.admission.failRequests()
	s.proposals.failProposals()
}
