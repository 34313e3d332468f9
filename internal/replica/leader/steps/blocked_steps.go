package steps

import (
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// This file holds the transactions whose step waits for another group; see streams.CongestionControl.

const (
	// maxUnblockedPerTick transactions of each group enter the backlog in one tick.
	maxUnblockedPerTick = 512
	// While a group blocks, a tick checks whether minChecksPerTick and 1/checkDivisor of its transactions have ended.
	minChecksPerTick = 16
	checkDivisor     = 8192
)

// Blocker is what a step waits for: the limit that Refusal names, or if that is empty, the outbox to Group.
type Blocker struct {
	Group   int
	Refusal string
}

// blockedStep is a step with a Blocker. It may have run on a record that was wrongly predicted.
type blockedStep struct {
	deployment uint32
	recordHash uint64
	Blocker
}

func (s *Runner) blockTransaction(run *Run, group int) {
	for len(s.blocked) <= group {
		s.blocked = append(s.blocked, fifo.Queue[uint64]{})
	}
	s.blocked[group].Push(run.transaction)
	s.blockedSteps[run.transaction] = blockedStep{run.deployment, run.recordHash, Blocker{Group: group}}
}

// isBlocked reports whether the step on the record of t is known to have a Blocker.
func (s *Runner) isBlocked(t *stateview.Transaction) bool {
	step, exists := s.blockedSteps[t.Number]
	return exists && !t.IsPartial && step.deployment == t.Deployment && step.recordHash == t.HashRecord()
}

// FindBlocker returns what the step of the transaction with the given number waits for.
func (s *Runner) FindBlocker(number uint64) (blocker Blocker, exists bool) {
	step, exists := s.blockedSteps[number]
	return step.Blocker, exists && (step.Refusal != "" || s.Congestion.IsBlocking(step.Group))
}

// HandleTick passes the transactions of the groups that no longer block to the backlog.
func (s *Runner) HandleTick() {
	s.repeatRefusedSteps()
	for group := range s.blocked {
		switch queue := &s.blocked[group]; {
		case queue.Len() == 0:
		case s.Congestion.IsBlocking(group):
			s.dropEndedTransactions(group, popNumbers(queue, minChecksPerTick+queue.Len()/checkDivisor))
		default:
			for _, number := range popNumbers(queue, maxUnblockedPerTick) {
				delete(s.blockedSteps, number)
				s.DeferStep(number)
			}
		}
	}
}

// dropEndedTransactions returns the open ones of numbers to the queue of group.
func (s *Runner) dropEndedTransactions(group int, numbers []uint64) {
	term.QueryState(s.Link, func(copier *stateview.Copier) []bool {
		isOpen := make([]bool, len(numbers))
		for i, number := range numbers {
			_, isOpen[i] = copier.GetReader().FindTransaction(number)
		}
		return isOpen
	}, func(isOpen []bool) {
		for i, number := range numbers {
			if isOpen[i] {
				s.blocked[group].Push(number)
			} else {
				delete(s.blockedSteps, number)
			}
		}
	})
}
