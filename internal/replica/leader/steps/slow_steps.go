package steps

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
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

func (s *Runner) getProgramLoad(deployment uint32, program string, class taskqueue.Class) taskqueue.ProgramLoad {
	return s.Tasks.GetProgramLoad(deployment, programpb.TaskKind_TASK_KIND_STEP, program, class)
}

// checkSlowRun implements taskqueue.Options.IsNeeded. A later call learns whether the transaction has ended.
func (s *Runner) checkSlowRun(run *Run) (isNeeded bool) {
	run.isSlow = true
	isNeeded = run.isLatest && !run.isOutdated && !s.State.GetDeployment(run.deployment).IsPaused
	if isNeeded {
		s.slowRuns = append(s.slowRuns, run)
	}
	return isNeeded
}

func (s *Runner) querySlowRuns() {
	runs, numbers := s.slowRuns, make([]uint64, len(s.slowRuns))
	s.slowRuns = nil
	for i, run := range runs {
		numbers[i] = run.transaction
	}
	term.QueryState(s.Link, func(copier *stateview.Copier) []bool {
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

// Every step gets an attempt in a shared worker, however many others of its program are slow. This file holds the steps
// that the task queue has withdrawn after that attempt, and repeats them in bounded numbers.

// queueSlowStep ends run, whose task was withdrawn.
func (s *Runner) queueSlowStep(run *Run, program string) {
	if run.isLatest {
		s.removeRun(run)
		s.pushSlowNumber(run.deployment, program, run.transaction)
	}
}

func (s *Runner) pushSlowNumber(deployment uint32, program string, number uint64) {
	s.slowNumbers[number] = true
	s.slowQueues.pushNumber(deployment, program, number)
}

// HasSlowBacklog reports whether the slow steps of program alone have reached MaxBacklog.
func (s *Runner) HasSlowBacklog(deployment uint32, program string) bool {
	if s.Tasks.GetSlowCount() == 0 && len(s.slowQueues) == 0 {
		return false
	}
	count := s.getProgramLoad(deployment, program, taskqueue.ClassStep).SlowCount +
		s.getProgramLoad(deployment, program, taskqueue.ClassSlowStep).SlowCount
	if queue := s.slowQueues.findQueue(deployment, program); queue != nil {
		count += queue.numbers.Len()
	}
	return count >= s.MaxBacklog
}

// loadSlowSteps waits until half of a program's capacity is free, because each batch of slow tasks ends shared workers.
func (s *Runner) loadSlowSteps() {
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
	term.QueryState(s.Link, func(copier *stateview.Copier) []stateview.Transaction {
		return copier.CopyRunnable(numbers)
	}, func(runnable []stateview.Transaction) {
		s.isLoadingSlowSteps = false
		runnable = slices.DeleteFunc(runnable, func(t stateview.Transaction) bool { return !s.slowNumbers[t.Number] })
		for _, number := range numbers {
			delete(s.slowNumbers, number)
		}
		for i := range runnable {
			switch t := &runnable[i]; {
			case !s.reconcileRun(t):
			case s.hasFreeBytes() && !t.IsPartial:
				s.executeStep(t, taskqueue.ClassSlowStep, true).source = t
			default:
				s.pushSlowNumber(t.Deployment, t.Program, t.Number)
			}
		}
	})
}
