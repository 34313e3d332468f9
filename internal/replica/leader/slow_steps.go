package leader

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// Every step gets an attempt in a shared worker, however many others of its program are slow. This file holds the steps
// that the task queue has withdrawn after that attempt, and repeats them in bounded numbers.

// queueSlowStep ends run, whose task was withdrawn.
func (s *stepScheduler) queueSlowStep(run *stepRun, program string) {
	if run.isLatest {
		s.removeRun(run)
		s.pushSlowNumber(run.deployment, program, run.transaction)
	}
}

func (s *stepScheduler) pushSlowNumber(deployment uint32, program string, number uint64) {
	s.slowNumbers[number] = true
	s.slowQueues.pushNumber(deployment, program, number)
}

// hasSlowBacklog reports whether the slow steps of program alone have reached maxBacklog.
func (s *stepScheduler) hasSlowBacklog(deployment uint32, program string) bool {
	if s.tasks.GetSlowCount() == 0 && len(s.slowQueues) == 0 {
		return false
	}
	count := s.getProgramLoad(deployment, program, taskqueue.ClassStep).SlowCount +
		s.getProgramLoad(deployment, program, taskqueue.ClassSlowStep).SlowCount
	if queue := s.slowQueues.findQueue(deployment, program); queue != nil {
		count += queue.numbers.Len()
	}
	return count >= s.maxBacklog
}

// loadSlowSteps waits until half of a program's capacity is free, because each batch of slow tasks ends shared workers.
func (s *stepScheduler) loadSlowSteps() {
	var numbers []uint64
	s.slowQueues = slices.DeleteFunc(s.slowQueues, func(queue *programQueue) bool {
		load := s.getProgramLoad(queue.deployment, queue.program, taskqueue.ClassSlowStep)
		if load.TaskCount <= taskqueue.MaxSlowTasks/2 {
			numbers = append(numbers, popNumbers(&queue.numbers, taskqueue.MaxSlowTasks-load.TaskCount)...)
		}
		return queue.numbers.Len() == 0
	})
	if len(numbers) == 0 {
		return
	}
	s.isLoadingSlowSteps = true
	queryState(s.link, func(copier *stateview.Copier) []stateview.Transaction {
		return copier.CopyRunnable(numbers)
	}, func(runnable []stateview.Transaction) {
		s.isLoadingSlowSteps = false
		runnable = slices.DeleteFunc(runnable, func(t stateview.Transaction) bool { return !s.slowNumbers[t.Number] })
		for _, number := range numbers {
			delete(s.slowNumbers, number)
		}
		for i := range runnable {
			s.scheduleStep(&runnable[i], taskqueue.ClassSlowStep)
		}
	})
}
