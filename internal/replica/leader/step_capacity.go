package leader

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// This file keeps the steps of one slow or looping program from using up the capacity of all programs.

// programQueue holds the numbers of the transactions that wait until their program has fewer tasks.
type programQueue struct {
	deployment uint32
	program    string
	numbers    fifo.Queue[uint64]
}

type programQueueList []*programQueue

func (l programQueueList) findQueue(deployment uint32, program string) *programQueue {
	for _, queue := range l {
		if queue.deployment == deployment && queue.program == program {
			return queue
		}
	}
	return nil
}

func (l *programQueueList) pushNumber(deployment uint32, program string, number uint64) {
	queue := l.findQueue(deployment, program)
	if queue == nil {
		queue = &programQueue{deployment: deployment, program: program}
		*l = append(*l, queue)
	}
	queue.numbers.Push(number)
}

// getBacklog returns the number of transactions that wait for a step. It omits slow steps, for which admission refuses
// only the starts of their program.
func (s *stepScheduler) getBacklog() int {
	count := max(0, s.runs.Len()-s.tasks.GetSlowCount()) + s.deferred.Len() + s.loadingCount
	for _, queue := range s.programQueues {
		count += queue.numbers.Len()
	}
	return count
}

func (s *stepScheduler) getProgramLoad(deployment uint32, program string, class taskqueue.Class) taskqueue.ProgramLoad {
	return s.tasks.GetProgramLoad(deployment, programpb.TaskKind_TASK_KIND_STEP, program, class)
}

func (s *stepScheduler) getFreeTaskCount(deployment uint32, program string) int {
	load := s.getProgramLoad(deployment, program, taskqueue.ClassStep)
	return maxQueuedTasks - (load.TaskCount - load.IsolatedCount)
}

func (s *stepScheduler) hasFreeBytes() bool {
	_, byteCount := s.tasks.GetBacklog()
	return byteCount < maxQueuedTaskBytes
}

func (s *stepScheduler) hasCapacity(t *stateview.Transaction) bool {
	return s.hasFreeBytes() && s.getFreeTaskCount(t.Deployment, t.Program) > 0
}

// popWaitingNumbers returns the waiting transactions for which their programs now have capacity.
func (s *stepScheduler) popWaitingNumbers() (numbers []uint64) {
	share := 1 + maxLoadedTransactions/max(1, len(s.programQueues))
	s.programQueues = slices.DeleteFunc(s.programQueues, func(queue *programQueue) bool {
		if count := min(share, s.getFreeTaskCount(queue.deployment, queue.program)); count > 0 {
			numbers = append(numbers, popNumbers(&queue.numbers, count)...)
		}
		return queue.numbers.Len() == 0
	})
	return numbers
}

// checkSlowRun implements taskqueue.Options.IsNeeded. A later call learns whether the transaction has ended.
func (s *stepScheduler) checkSlowRun(run *stepRun) (isNeeded bool) {
	run.isSlow = true
	isNeeded = run.isLatest && !run.isOutdated && !s.state.GetDeployment(run.deployment).IsPaused
	if isNeeded {
		s.slowRuns = append(s.slowRuns, run)
	}
	return isNeeded
}

func (s *stepScheduler) querySlowRuns() {
	runs, numbers := s.slowRuns, make([]uint64, len(s.slowRuns))
	s.slowRuns = nil
	for i, run := range runs {
		numbers[i] = run.transaction
	}
	queryState(s.link, func(copier *stateview.Copier) []bool {
		hasEnded := make([]bool, len(numbers))
		for i, number := range numbers {
			t, isOpen := copier.GetReader().FindTransaction(number)
			hasEnded[i] = !isOpen || t.Status == stateview.Ending
		}
		return hasEnded
	}, func(hasEnded []bool) {
		for i, run := range runs {
			run.isOutdated = run.isOutdated || hasEnded[i]
		}
	})
}
