package steps

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
)

// A step begins with one slot, but Apply pays for each of its operations and effects, and the log is one queue for all
// programs. An executed step with many of those therefore waits for their slots as background work, and occupies them
// until it is applied. Its program begins no further step while a whole window of such slots is awaited.

const (
	// itemsPerSlot operations or effects cost Apply about as much as one write, step or decision.
	itemsPerSlot = 4
	// minLargeStepItems is the number of operations and effects from which a step is large.
	minLargeStepItems = 128
	// MinLargeStepBytes is the size below which no step counts as large, and the callers skip DeferIfLarge.
	MinLargeStepBytes = 1 << 10
)

// Source names the steps of one program that wait together. IsStart selects those that enter the log with their start, so
// that the parents of a program do not hold back its children.
type Source struct {
	Deployment uint32
	Program    string
	IsStart    bool
}

type largeStep struct {
	slotCount      int
	startsChildren bool
	propose        func()
}

// largeStepQueue holds the executed steps of one Source.
type largeStepQueue struct {
	steps fifo.Queue[largeStep]
	flow  *scheduler.Flow
	// awaitedCount is the number of slots that steps need. A step is proposed with its first slot, and overdraftCount is the
	// rest, which the scheduler grants before the next step.
	awaitedCount, overdraftCount int
}

// DeferIfLarge reports whether step is large, and then calls propose later, as proposals.Queue.AddSeparately does.
func (s *Runner) DeferIfLarge(source Source, step *enginepb.Step, propose func()) bool {
	itemCount, startsChildren := engine.MeasureStep(step.Progress)
	if itemCount < minLargeStepItems {
		return false
	}
	queue := s.largeSteps[source]
	if queue == nil {
		queue = &largeStepQueue{}
		queue.flow = s.Scheduler.NewFlow(scheduler.ClassBacklog, func(limit int) int { return s.grantLargeSteps(source, queue, limit) })
		s.largeSteps[source] = queue
	}
	queue.steps.Push(largeStep{itemCount / itemsPerSlot, startsChildren, propose})
	queue.awaitedCount += itemCount / itemsPerSlot
	s.deferredCount++
	queue.flow.SetLength(queue.overdraftCount + queue.awaitedCount)
	return true
}

// grantLargeSteps lets a parent wait here while the checks of earlier children fill a window. In the state, it would block
// reads, and its checks would delay those of every later parent.
func (s *Runner) grantLargeSteps(source Source, queue *largeStepQueue, limit int) (usedCount int) {
	for usedCount < limit {
		if queue.overdraftCount == 0 {
			if queue.steps.Peek().startsChildren && s.CountStartChecks() >= s.Scheduler.GetWindow() {
				break
			}
			next := queue.steps.Pop()
			queue.awaitedCount, queue.overdraftCount = queue.awaitedCount-next.slotCount, next.slotCount
			s.proposeLargeStep(next)
		}
		count := min(limit-usedCount, queue.overdraftCount)
		usedCount, queue.overdraftCount = usedCount+count, queue.overdraftCount-count
	}
	if queue.awaitedCount+queue.overdraftCount == 0 {
		delete(s.largeSteps, source)
	}
	return usedCount
}

func (s *Runner) proposeLargeStep(step largeStep) {
	s.largeSlotCount, s.deferredCount = s.largeSlotCount+step.slotCount, s.deferredCount-1
	s.Proposals.AddSeparately(func() {
		step.propose()
		s.Proposals.AddCallback(func(bool) {
			s.largeSlotCount, s.endedSlotCount = s.largeSlotCount-step.slotCount, s.endedSlotCount+step.slotCount
		})
	})
}

// HasLargeBacklog reports whether the executed steps of source await a window of slots.
func (s *Runner) HasLargeBacklog(source Source) bool {
	if len(s.largeSteps) == 0 {
		return false
	}
	queue := s.largeSteps[source]
	return queue != nil && queue.awaitedCount >= s.Scheduler.GetWindow()
}

// GetDeferredCount returns the number of runs and starts that wait for the slots of a large step, and so are not active.
func (s *Runner) GetDeferredCount() int { return s.deferredCount }

// GetLargeSlotCount returns the number of slots that the operations and effects of unapplied large steps occupy.
func (s *Runner) GetLargeSlotCount() int { return s.largeSlotCount }

// TakeEndedSlotCount returns by how much applied entries have lowered GetLargeSlotCount since the last call.
func (s *Runner) TakeEndedSlotCount() (count int) {
	count, s.endedSlotCount = s.endedSlotCount, 0
	return count
}
