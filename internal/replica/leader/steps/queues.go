package steps

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// A step continues an active transaction, so it begins at once while such direct steps fill less than half of the
// window. Any other waits for the scheduler as a number, without a copy of its record.

// maxQueuedTaskBytes is the size of the unfinished tasks at which no step begins.
const maxQueuedTaskBytes = 32 << 20

// maxBacklogWait keeps a backlog that new starts feed from growing without bound. That of a short outage stays below it.
const maxBacklogWait = 30 * time.Second

// queueKey has only a class for the transactions whose program is not yet known.
type queueKey struct {
	class      scheduler.Class
	deployment uint32
	program    string
}

type stepQueue struct {
	queueKey
	numbers fifo.Queue[uint64]
	flow    *scheduler.Flow
	// loadingCount is the queue's part of Runner.loadingCount.
	loadingCount int
}

// grant is a slot of the window for the transaction with the given number.
type grant struct {
	queue  *stepQueue
	number uint64
}

// ScheduleSteps makes sure that a step runs on each of runnable. Those that cannot begin at once wait in class.
func (s *Runner) ScheduleSteps(runnable []stateview.Transaction, class scheduler.Class) {
	for i := range runnable {
		switch t := &runnable[i]; {
		case !s.reconcileRun(t):
		case class == scheduler.ClassStep && !t.IsPartial && s.getFreeDirectCount() > 0 && s.hasCapacity(t):
			s.markDirect(s.executeStep(t, taskqueue.ClassStep, true), t)
		default:
			s.queueStep(queueKey{class, t.Deployment, t.Program}, t.Number)
		}
	}
}

// DeferStep adds the transaction with the given number to the backlog. It takes a step if it is runnable at its turn.
func (s *Runner) DeferStep(number uint64) {
	s.queueStep(queueKey{class: scheduler.ClassBacklog}, number)
}

func (s *Runner) getFreeDirectCount() int { return 1 + s.Scheduler.GetWindow()/2 - s.directCount }

func (s *Runner) markDirect(run *Run, source *stateview.Transaction) {
	run.isDirect, run.source = true, source
	s.directCount++
}

func (s *Runner) queueStep(key queueKey, number uint64) {
	queue := s.queues[key]
	if queue == nil {
		queue = &stepQueue{queueKey: key}
		queue.flow = s.Scheduler.NewFlow(key.class, func(limit int) int { return s.grantSteps(queue, limit) })
		s.queues[key] = queue
	}
	queue.numbers.Push(number)
	queue.flow.AddItem()
	s.waitingCount++
}

func (s *Runner) grantSteps(queue *stepQueue, limit int) (count int) {
	if s.hasFreeBytes() {
		// A quarter of the program's tasks is left to the direct and the predicted steps.
		freeCount, maxCount := s.countFreeTasks(queue.deployment, queue.program)
		count = max(0, min(limit, freeCount-maxCount/4-queue.loadingCount))
	}
	for range count {
		s.grants = append(s.grants, grant{queue, queue.numbers.Pop()})
	}
	s.waitingCount, s.loadingCount, queue.loadingCount = s.waitingCount-count, s.loadingCount+count, queue.loadingCount+count
	return count
}

func (s *Runner) loadGranted() {
	grants, numbers := s.grants, make([]uint64, len(s.grants))
	s.grants = nil
	for i := range grants {
		numbers[i] = grants[i].number
	}
	term.QueryState(s.Link, func(copier *stateview.Copier) []stateview.Transaction {
		return copier.CopyRunnable(numbers)
	}, func(runnable []stateview.Transaction) {
		for _, granted := range grants {
			queue := granted.queue
			if len(runnable) > 0 && runnable[0].Number == granted.number {
				s.beginGranted(&runnable[0], queue)
				runnable = runnable[1:]
			}
			s.loadingCount--
			queue.loadingCount--
			if queue.loadingCount+queue.numbers.Len() == 0 {
				delete(s.queues, queue.queueKey)
			}
		}
	})
}

func (s *Runner) beginGranted(t *stateview.Transaction, queue *stepQueue) {
	switch {
	case !s.reconcileRun(t):
	case !t.IsPartial && s.hasFreeBytes() && (queue.program != "" || s.hasCapacity(t)):
		s.executeStep(t, taskqueue.ClassStep, true).source = t
	default:
		s.queueStep(queueKey{queue.class, t.Deployment, t.Program}, t.Number)
	}
}

// GetActiveCount returns the number of slots that steps occupy.
func (s *Runner) GetActiveCount() int { return s.runs.Len() + s.loadingCount }

// GetWaitingCount returns the number of steps that wait for the scheduler.
func (s *Runner) GetWaitingCount() int { return s.waitingCount }

func (s *Runner) countFreeTasks(deployment uint32, program string) (freeCount, maxCount int) {
	if s.HasLargeBacklog(Source{Deployment: deployment, Program: program}) {
		return 0, 0
	}
	return s.Tasks.CountFreeTasks(deployment, programpb.TaskKind_TASK_KIND_STEP, program, taskqueue.ClassStep, s.Scheduler.GetWindow())
}

func (s *Runner) hasFreeBytes() bool {
	_, byteCount := s.Tasks.GetBacklog()
	return byteCount < maxQueuedTaskBytes
}

func (s *Runner) hasCapacity(t *stateview.Transaction) bool {
	freeCount, _ := s.countFreeTasks(t.Deployment, t.Program)
	return freeCount > 0 && s.hasFreeBytes()
}

// GetExpectedWait returns for how long a new step of program would wait for the scheduler. Such a step overtakes the
// backlog, which counts only beyond maxBacklogWait.
func (s *Runner) GetExpectedWait(deployment uint32, program string) (wait time.Duration) {
	if queue := s.queues[queueKey{scheduler.ClassStep, deployment, program}]; queue != nil {
		wait = queue.flow.GetExpectedWait()
	}
	if queue := s.queues[queueKey{scheduler.ClassBacklog, deployment, program}]; queue != nil {
		wait = max(wait, queue.flow.GetExpectedWait()-maxBacklogWait)
	}
	return wait
}
