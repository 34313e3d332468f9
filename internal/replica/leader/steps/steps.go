package steps

import (
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/streams"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

const (
	// The steps of up to maxPredictedWakeUps waiters of a new wake-up are executed ahead. Each adds one to the backlog allowance
	// of its entry, and turnAllowance pays for the turns themselves.
	maxPredictedWakeUps = 512
	turnAllowance       = 32
)

// Config holds the dependencies of a Runner.
type Config struct {
	Loop       platform.Loop
	Gate       Gate
	State      *stateview.Summary
	Link       term.StateLink
	Tasks      *taskqueue.Queue
	Proposals  *proposals.Queue
	Congestion *streams.CongestionControl
	Lookahead  *Lookahead
	MaxBacklog int
	Scheduler  *scheduler.Scheduler
	// CountStartChecks is admission.Controller.CountStartChecks.
	CountStartChecks func() int
	// RequestIntents is intents.Requester.RequestForStep.
	RequestIntents func(entry *enginepb.Entry, remoteReservations []byte, step *enginepb.Step)
}

// Runner holds the runnable transactions of a term.
type Runner struct {
	Config
	// runs holds, by transaction, the latest step that is executing or proposed.
	runs flatmap.Map[uint64, Run]
	// directCount counts the runs with isDirect.
	directCount int
	queues      map[queueKey]*stepQueue
	// waitingCount is the length of all queues. loadingCount counts the granted transactions that are not yet copied.
	waitingCount, loadingCount int
	// grants waits for the next call of FlushQueries.
	grants []grant
	// slowQueues holds the transactions whose slow step was withdrawn. slowNumbers omits those that were scheduled since.
	slowQueues         programQueueList
	slowNumbers        map[uint64]bool
	isLoadingSlowSteps bool
	// slowRuns waits for the next call of FlushQueries.
	slowRuns []*Run
	// blocked is indexed by the blocking group. blockedSteps has an element for each transaction in it or in refused.
	blocked      []fifo.Queue[uint64]
	blockedSteps map[uint64]blockedStep
	refused      fifo.Queue[refusedStep]
	// retryDebtBytes is the size of the repeated steps that the ticks have not yet paid for.
	retryDebtBytes int
	largeSteps     map[Source]*largeStepQueue
	// These are the results of GetDeferredCount, GetLargeSlotCount and TakeEndedSlotCount.
	deferredCount, largeSlotCount, endedSlotCount int
	// chunkContents waits for the next call of FlushQueries.
	chunkContents [][]byte
	newRuns       allocator.Values[Run]
}

// Run is one execution of a step, until that step is applied or replaced.
type Run struct {
	transaction uint64
	deployment  uint32
	recordHash  uint64
	rowBytes    int
	// predecessorHash is the recordHash of the run that this one replaced in predictSuccessor, or zero.
	predecessorHash uint64
	// isConfirmed is set once the choices of the record are applied or queued for the log.
	isConfirmed bool
	// isLatest is set while Runner.runs has the run.
	isLatest bool
	// isDirect is set while a run that has not waited for the scheduler counts in Runner.directCount.
	isDirect bool
	// isOutdated is set if the record has changed, or the transaction has ended, during the execution.
	isOutdated bool
	// isSlow is set once the task is older than taskqueue.WithdrawalInterval.
	isSlow bool
	class  taskqueue.Class
	// These are from stateview.Transaction.
	needsBacklogAllowance, needsPrepare bool
	remoteReservations                  []byte
	// source is what the run executes. It is kept only for predictSuccessor.
	source *stateview.Transaction
	// Sibling is the previous run that rests on the same message, or nil.
	Sibling *Run
	// step is valid once HasEnded is set.
	hasEnded bool
	step     enginepb.Step
}

// New returns a Runner without runs.
func New(config Config) *Runner {
	return &Runner{
		Config: config, queues: map[queueKey]*stepQueue{}, largeSteps: map[Source]*largeStepQueue{},
		blockedSteps: map[uint64]blockedStep{}, slowNumbers: map[uint64]bool{},
	}
}

func (s *Runner) findRun(transaction uint64) *Run {
	return s.runs.Get(flatmap.HashNumber(transaction), transaction)
}

func (s *Runner) removeRun(run *Run) {
	s.runs.Delete(flatmap.HashNumber(run.transaction), run.transaction)
	s.retireRun(run)
}

func (s *Runner) retireRun(run *Run) {
	s.clearDirect(run)
	run.isLatest = false
}

func (s *Runner) clearDirect(run *Run) {
	if run.isDirect {
		s.directCount--
	}
	run.isDirect = false
}

// reconcileRun compares t, which is runnable in the present state, with its run, and reports whether it needs another.
func (s *Runner) reconcileRun(t *stateview.Transaction) (needsRun bool) {
	delete(s.slowNumbers, t.Number)
	if s.isBlocked(t) || s.State.GetDeployment(t.Deployment).IsPaused || s.State.IsQuiesced {
		return false
	}
	if run := s.findRun(t.Number); run != nil && run.isConfirmed && run.deployment == t.Deployment && !t.IsPartial {
		if hash := t.HashRecord(); hash == run.recordHash || hash == run.predecessorHash {
			run.isOutdated = false
			return false
		}
		if !run.hasEnded {
			// Each answer to one of many branches would otherwise queue another execution.
			run.isOutdated = true
			return false
		}
	}
	return true
}

// PredictStep runs a step on t, which has a predicted record, and returns nil if it does not.
// An unconfirmed run must be passed to ConfirmRun or DiscardRun.
func (s *Runner) PredictStep(t *stateview.Transaction, isConfirmed bool) *Run {
	if t.IsPartial || s.findRun(t.Number) != nil || !s.hasCapacity(t) || s.State.GetDeployment(t.Deployment).IsPaused || s.State.IsQuiesced {
		return nil
	}
	return s.executeStep(t, taskqueue.ClassStep, isConfirmed)
}

// PredictAnswers is called for a chunk that is queued for the log.
func (s *Runner) PredictAnswers(chunk *enginepb.Chunk) {
	s.chunkContents = append(s.chunkContents, chunk.Content)
}

// FlushQueries asks the state for the records of the deferred and the predicted steps.
func (s *Runner) FlushQueries() {
	if len(s.grants) > 0 {
		s.loadGranted()
	}
	if len(s.slowQueues) > 0 && !s.isLoadingSlowSteps && s.hasFreeBytes() {
		s.loadSlowSteps()
	}
	if len(s.slowRuns) > 0 {
		s.querySlowRuns()
	}
	if len(s.chunkContents) > 0 {
		s.queryAnswers()
	}
}

func popNumbers(queue *fifo.Queue[uint64], maxCount int) []uint64 {
	numbers := make([]uint64, min(queue.Len(), maxCount))
	for i := range numbers {
		numbers[i] = queue.Pop()
	}
	return numbers
}

// PredictBacklogAllowance returns engine.Prediction.BacklogAllowance for one query. An unfinished wake-up would use a share of it.
func (s *Runner) PredictBacklogAllowance() int {
	if s.State.HasBacklog {
		return 0
	}
	return min(maxPredictedWakeUps, s.Scheduler.GetSpareCount())
}

func (s *Runner) queryAnswers() {
	contents, backlogAllowance := s.chunkContents, s.PredictBacklogAllowance()
	s.chunkContents = nil
	term.QueryState(s.Link, func(copier *stateview.Copier) []stateview.Transaction {
		return copier.PredictAnswers(contents, backlogAllowance)
	}, func(resumed []stateview.Transaction) {
		for i := 0; i < len(resumed) && s.getFreeDirectCount() > 0; i++ {
			if run := s.PredictStep(&resumed[i], true); run != nil {
				s.markDirect(run, &resumed[i])
			}
		}
	})
}

// predictSuccessor replaces run, whose step is queued for the log, by the step that follows if its operation is
// answered at once. It has no effect if run is applied or replaced before the answer is known.
func (s *Runner) predictSuccessor(run *Run) {
	source := run.source
	run.source = nil
	s.Lookahead.PredictRecord(source.Record, run.step.Progress, func(record []byte) {
		if record != nil && run.isLatest && s.hasCapacity(source) {
			t := *source
			t.Record = record
			t.OperationCount++
			s.executeStep(&t, taskqueue.ClassStep, true).predecessorHash = run.recordHash
		}
	})
}

func (s *Runner) executeStep(t *stateview.Transaction, class taskqueue.Class, isConfirmed bool) *Run {
	delete(s.slowNumbers, t.Number)
	task, program := t.NewTask(), t.Program
	run := s.newRuns.New()
	run.transaction, run.deployment, run.isConfirmed = t.Number, t.Deployment, isConfirmed
	run.class, run.recordHash, run.rowBytes = class, engine.HashTask(task), t.RowBytes
	run.step.InputHash = t.HashInput()
	run.isLatest, run.needsBacklogAllowance = true, t.NeedsBacklogAllowance
	run.needsPrepare, run.remoteReservations = t.NeedsPrepare, t.RemoteReservations
	if replaced := s.runs.Put(flatmap.HashNumber(t.Number), t.Number, run); replaced != nil {
		s.retireRun(replaced)
	}
	options := taskqueue.Options{Class: class, IsNeeded: func(time.Duration) bool { return s.checkSlowRun(run) }}
	s.Tasks.AddWithOptions(t.Deployment, task, options, func(result *programpb.TaskResult) {
		if run.isOutdated {
			s.abandonRun(run)
			return
		}
		if result.FailureCode == taskqueue.CodeWithdrawn {
			s.queueSlowStep(run, program)
			return
		}
		FillStep(&run.step, result)
		run.step.Transaction, run.step.Deployment, run.step.RecordHash = run.transaction, run.deployment, run.recordHash
		s.checkLimits(run, task, s.Tasks.IsVeryExpensive(run.deployment, program, result))
	})
	return run
}

func (s *Runner) queueRun(run *Run, program string, isVeryExpensive bool) {
	switch {
	case len(run.step.Progress) >= MinLargeStepBytes &&
		s.DeferIfLarge(Source{Deployment: run.deployment, Program: program}, &run.step, func() { s.endRun(run) }):
	case isVeryExpensive:
		s.Proposals.AddSeparately(func() { s.endRun(run) })
	default:
		s.endRun(run)
	}
}

func (s *Runner) endRun(run *Run) {
	run.hasEnded = true
	s.proposeIfReady(run)
}

// FillStep sets the progress or the failure of step.
func FillStep(step *enginepb.Step, result *programpb.TaskResult) {
	switch {
	case result.FailureCode != "":
		step.Failure = &enginepb.Failure{Code: result.FailureCode, Message: result.FailureMessage}
	case result.Rejection != "":
		step.Failure = &enginepb.Failure{
			Code:    abortcode.ReplayMismatch,
			Message: "the program rejects the input that it accepted at the start: " + result.Rejection,
		}
	default:
		step.Progress = result.Step
	}
}

// ConfirmRun reports that the command on which run and its siblings rest is queued for the log. run may be nil.
func (s *Runner) ConfirmRun(run *Run) {
	for ; run != nil; run = run.takeSibling() {
		run.isConfirmed = true
		s.proposeIfReady(run)
	}
}

// DiscardRun reports that the command on which run and its siblings rest was dropped. run may be nil.
func (s *Runner) DiscardRun(run *Run) {
	for ; run != nil; run = run.takeSibling() {
		s.abandonRun(run)
	}
}

func (s *Runner) abandonRun(run *Run) {
	if run.isLatest {
		s.removeRun(run)
		s.queueStep(queueKey{class: scheduler.ClassStep}, run.transaction)
	}
}

func (r *Run) takeSibling() (sibling *Run) {
	sibling, r.Sibling = r.Sibling, nil
	return sibling
}

func (s *Runner) proposeIfReady(run *Run) {
	if !run.isConfirmed || !run.hasEnded || !run.isLatest {
		return
	}
	if group, exists := s.Congestion.FindBlockingGroup(&run.step); exists {
		s.blockTransaction(run, group)
		s.removeRun(run)
		return
	}
	entry := s.Proposals.ReserveEntry(len(run.step.Progress))
	entry.Steps = append(entry.Steps, &run.step)
	s.Proposals.AddRow(run.transaction, run.rowBytes)
	if run.needsBacklogAllowance {
		entry.BacklogAllowance = max(entry.BacklogAllowance, turnAllowance) + 1
	}
	if !run.needsPrepare {
		s.RequestIntents(entry, run.remoteReservations, &run.step)
	}
	if run.source != nil {
		s.predictSuccessor(run)
	}
}

// HandleApplied ends the runs of the steps of entry. It precedes ScheduleSteps, which repeats those that were void.
func (s *Runner) HandleApplied(entry *enginepb.Entry) {
	for _, step := range entry.Steps {
		if run := s.findRun(step.Transaction); run != nil && run.recordHash == step.RecordHash {
			s.removeRun(run)
		} else if run != nil && run.predecessorHash == step.RecordHash {
			run.predecessorHash = 0
		}
	}
}
