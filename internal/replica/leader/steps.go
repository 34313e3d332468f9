package leader

import (
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/numbermap"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// Beyond these limits a runnable transaction waits as a number, without a copy of its record.
const (
	maxQueuedTasks     = 8192
	maxQueuedTaskBytes = 32 << 20
)

// blockedChecksPerTick is the number of blocked transactions that one tick checks.
const blockedChecksPerTick = 256

type stepConfig struct {
	term       *term
	state      *engine.State
	tasks      *taskqueue.Queue
	proposals  *proposalQueue
	congestion *congestionControl
}

// stepScheduler executes runnable transactions and proposes their steps.
//
// It also executes ahead: when a command that is not yet committed will probably add a known choice to a
// record, the step on that record runs at once and follows the command into the log, which saves a log
// round. The commands are messages, replies, answers from other groups, and a step that selects a buffered message.
// A wrong prediction is harmless, because Apply voids a step whose record hash differs.
type stepScheduler struct {
	stepConfig
	// runs holds, by transaction, the latest step that is executing or proposed.
	runs     numbermap.Map[stepRun]
	deferred fifo.Queue[uint64]
	// blockingGroups holds, for each transaction in blocked, the congested group that it waits for.
	blocked        fifo.Queue[uint64]
	blockingGroups map[uint64]int
	newRuns        allocator.Values[stepRun]
	records        allocator.Bytes
}

type stepRun struct {
	transaction uint64
	deployment  uint32
	recordHash  uint64
	// predecessorHash is the recordHash of the run that this one replaced in predictSelect, or zero.
	predecessorHash uint64
	// isConfirmed is set once the choices of the record are applied or queued for the log.
	isConfirmed bool
	// record is set if a select may follow, which is worth a copy of the record after an answer only.
	record []byte
	// step is valid once hasEnded is set.
	hasEnded bool
	step     enginepb.Step
}

func newStepScheduler(config stepConfig) *stepScheduler {
	return &stepScheduler{stepConfig: config, blockingGroups: map[uint64]int{}}
}

func (s *stepScheduler) getBacklog() int { return s.runs.Len() + s.deferred.Len() }

func (s *stepScheduler) hasCapacity() bool {
	taskCount, byteCount := s.tasks.GetBacklog()
	return taskCount < maxQueuedTasks && byteCount < maxQueuedTaskBytes
}

// scheduleStep makes sure that a step runs on the present record of t, if t is runnable. t may be nil.
func (s *stepScheduler) scheduleStep(t *engine.Transaction) {
	if t == nil || !t.IsRunnable() || s.isBlocked(t.Number) || s.state.IsPaused(t.Deployment) {
		return
	}
	if run := s.runs.Get(t.Number); run != nil && run.isConfirmed && run.deployment == t.Deployment {
		if hash := t.HashRecord(t.Record); hash == run.recordHash || hash == run.predecessorHash {
			return
		}
	}
	if s.hasCapacity() {
		s.executeStep(t, t.NewTask(t.Record), true).record = t.Record
	} else {
		s.deferred.Push(t.Number)
	}
}

// predictStep runs a step on a record that t is expected to get, and returns nil if it does not.
// An unconfirmed run must be passed to confirmRun or discardRun.
func (s *stepScheduler) predictStep(t *engine.Transaction, record []byte, isConfirmed bool) *stepRun {
	if !t.IsSuspended() || s.runs.Get(t.Number) != nil || !s.hasCapacity() || s.state.IsPaused(t.Deployment) {
		return nil
	}
	return s.executeStep(t, t.NewTask(record), isConfirmed)
}

// predictMatch returns the transaction that will probably receive content, and the unconfirmed run of its next step.
// Either may be nil.
func (s *stepScheduler) predictMatch(content *enginepb.MessageContent) (*engine.Transaction, *stepRun) {
	receiver, record := s.state.PredictMatch(content)
	if receiver == nil {
		return nil, nil
	}
	return receiver, s.predictStep(receiver, record, false)
}

// predictReply is called for a reply to a fetch operation of t that is queued for the log.
func (s *stepScheduler) predictReply(
	t *engine.Transaction, operation *enginepb.PendingOperation, reply *programpb.Choice,
) {
	s.predictStep(t, s.state.PredictRecord(t, operation, reply), true)
}

// predictAnswers is called for a chunk that is queued for the log.
func (s *stepScheduler) predictAnswers(chunk *enginepb.Chunk) {
	s.state.PredictAnswers(chunk.Content, func(t *engine.Transaction, record []byte) {
		if run := s.predictStep(t, record, true); run != nil {
			run.record = s.records.Clone(record)
		}
	})
}

// predictSelect replaces a run that is queued for the log by its successor, if its select is answered at once.
func (s *stepScheduler) predictSelect(run *stepRun) {
	if run.record == nil || !s.hasCapacity() {
		return
	}
	record := s.state.PredictSelect(run.record, run.step.Progress)
	if record == nil {
		return
	}
	if t := s.state.FindTransaction(run.transaction); t != nil && t.Deployment == run.deployment {
		task := t.NewTask(record)
		task.KnownOperationCount++
		s.executeStep(t, task, true).predecessorHash = run.recordHash
	}
}

func (s *stepScheduler) executeStep(t *engine.Transaction, task *programpb.Task, isConfirmed bool) *stepRun {
	run := s.newRuns.New()
	run.transaction, run.deployment, run.isConfirmed = t.Number, t.Deployment, isConfirmed
	run.recordHash = engine.HashTask(task)
	if s.term.getFormatVersion() >= formatversion.Confirmations {
		run.step.InputHash = t.HashInput()
	}
	s.runs.Put(t.Number, run)
	s.tasks.Add(t.Deployment, task, func(result *programpb.TaskResult) {
		fillStep(&run.step, result)
		run.hasEnded = true
		run.step.Transaction, run.step.Deployment, run.step.RecordHash = run.transaction, run.deployment, run.recordHash
		s.proposeIfReady(run)
	})
	return run
}

func fillStep(step *enginepb.Step, result *programpb.TaskResult) {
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

// confirmRun reports that the command on which a prediction rests is queued for the log. run may be nil.
func (s *stepScheduler) confirmRun(run *stepRun) {
	if run != nil {
		run.isConfirmed = true
		s.proposeIfReady(run)
	}
}

// discardRun reports that the command on which a prediction rests was dropped. run may be nil.
func (s *stepScheduler) discardRun(run *stepRun) {
	if run != nil && s.runs.Get(run.transaction) == run {
		s.runs.Delete(run.transaction)
		s.scheduleStep(s.state.FindTransaction(run.transaction))
	}
}

func (s *stepScheduler) proposeIfReady(run *stepRun) {
	if !run.isConfirmed || !run.hasEnded || s.runs.Get(run.transaction) != run {
		return
	}
	if group, exists := s.congestion.findCongestedGroup(&run.step); exists {
		s.blockTransaction(run.transaction, group)
		s.runs.Delete(run.transaction)
		return
	}
	entry := s.proposals.reserveEntry(len(run.step.Progress))
	entry.Steps = append(entry.Steps, &run.step)
	s.predictSelect(run)
}

func (s *stepScheduler) handleApplied(entry *enginepb.Entry, result *engine.Result) {
	for _, step := range entry.Steps {
		if run := s.runs.Get(step.Transaction); run != nil && run.recordHash == step.RecordHash {
			s.runs.Delete(step.Transaction)
		} else if run != nil && run.predecessorHash == step.RecordHash {
			run.predecessorHash = 0
		}
	}
	for _, t := range result.Runnable {
		s.scheduleStep(t)
	}
}

func (s *stepScheduler) scheduleDeferredSteps() {
	for s.deferred.Len() > 0 && s.hasCapacity() {
		s.scheduleStep(s.state.FindTransaction(s.deferred.Pop()))
	}
}

func (s *stepScheduler) blockTransaction(transaction uint64, congestedGroup int) {
	if !s.isBlocked(transaction) {
		s.blocked.Push(transaction)
		s.blockingGroups[transaction] = congestedGroup
	}
}

func (s *stepScheduler) isBlocked(transaction uint64) bool {
	_, isBlocked := s.blockingGroups[transaction]
	return isBlocked
}

// handleTick rotates blocked, so that it drops ended transactions and resumes the others at a bounded rate.
func (s *stepScheduler) handleTick() {
	for range min(s.blocked.Len(), blockedChecksPerTick) {
		number := s.blocked.Pop()
		if t := s.state.FindTransaction(number); t != nil && s.congestion.isCongested(s.blockingGroups[number]) {
			s.blocked.Push(number)
		} else {
			delete(s.blockingGroups, number)
			s.scheduleStep(t)
		}
	}
}
