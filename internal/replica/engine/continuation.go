package engine

import "github.com/gendry-freight/reprise/internal/replica/memory"

// The size of an entry bounds the work of its commands, except where a short command affects much state: it ends a
// large transaction, unblocks many waiters, or starts or ends a subscription with many publications. Such work is
// paid from a budget. What exceeds the budget becomes a continuation, which is a timer that is already due.
//
// A continuation keeps the time of its cause, so it precedes every later timer of its queue.

const (
	// defaultWorkBudget is the number of holds, effects, waiters and publications for the commands of one entry. Its
	// timers get as many again.
	defaultWorkBudget = 2048
	// freeOutcomeWork holds and effects are covered by the command that ends their transaction.
	freeOutcomeWork = 8
	// Copying bytesPerWork bytes counts as one item.
	bytesPerWork = 4 << 10
)

// takeWork reports whether any budget is left, and then charges count. The last charge may exceed the budget.
func (s *State) takeWork(count int) bool {
	if count > 0 && s.usedWork >= s.workBudget {
		return false
	}
	s.usedWork += max(0, count)
	return true
}

// getByteWork returns the charge for copying byteCount bytes.
func (s *State) getByteWork(byteCount int) int {
	return byteCount / bytesPerWork
}

// getAuditWork returns the charge for moving t to the history.
func (s *State) getAuditWork(t *Transaction) int {
	return s.getByteWork(len(t.Input) + len(t.Record) + len(t.Ending.Completion))
}

// takeOutcomeWork reports whether this entry can end the local participation of t. Otherwise continueOutcome follows.
func (s *State) takeOutcomeWork(t *Transaction) bool {
	hasBudget := s.takeWork(max(0, len(t.local.holds)+len(t.local.effects)-freeOutcomeWork) + s.getAuditWork(t))
	if !hasBudget {
		s.timers.Insert(newTimer(s.root.Time, timerOutcome, 0, t.Number))
	}
	return hasBudget
}

func (s *State) continueOutcome(number uint64) {
	if t := s.transactions.modifyRecord(number); t != nil && t.Phase == phaseAborting {
		s.releaseAborted(t)
	} else if s.expireTransaction(t) != nil {
		s.commitIfReady(t)
	}
}

func (p *participation) sumEffectBytes() (byteCount int) {
	for i := range p.effects {
		byteCount += len(p.effects[i].encoded)
	}
	return byteCount
}

// handleOutcome applies a COMMIT or an ABORT from the group source, or defers it for lack of budget.
func (s *State) handleOutcome(source int, message *groupMessage) {
	transaction := newReference(source, message.transaction)
	if p := s.participations.findRecord(transaction); p != nil {
		if !s.takeWork(max(0, len(p.holds)+len(p.effects)-freeOutcomeWork) + s.getByteWork(p.sumEffectBytes())) {
			c := s.newContinuation(timerRemoteOutcome, message.encodeStored())
			c.group = uint32(source)
			s.deferContinuation(c)
			return
		}
	}
	if message.kind == kindCommit {
		s.handleCommit(transaction, message)
	} else {
		s.handleAbort(transaction)
	}
}

// continuation is unfinished work on an address. A timerRemoteOutcome or timerDeadlockWalk has a stored message instead.
type continuation struct {
	kind    timerKind
	address []byte
	// causeTime is the log time of the cause.
	causeTime int64
	// group is the subscriber of a timerPublications, or the source of a timerRemoteOutcome.
	group uint32
	// isResumed is set when the timer fires, after every earlier continuation.
	isResumed bool
}

func (s *State) newContinuation(kind timerKind, address []byte) continuation {
	return continuation{kind: kind, address: address, causeTime: s.root.Time}
}

func (s *State) deferContinuation(c continuation) {
	var key numberKey
	sequence := s.takeSequence()
	s.continuations.Put(key.encodeKey(sequence), c.address)
	s.timers.Insert(newTimer(c.causeTime, c.kind, c.group, sequence))
}

func (s *State) takeContinuation(timer memory.Item) continuation {
	var key numberKey
	address, _ := s.continuations.Get(key.encodeKey(timer.Value))
	s.continuations.Delete(key.encodeKey(timer.Value))
	return continuation{getKind(timer), address, getTime(timer), uint32(timer.Rank), true}
}

// hasContinuations ignores deadlock probes, for which no timeout or barrier has to wait.
func (s *State) hasContinuations() bool {
	return uint64(s.continuations.GetCount()) > s.root.DeferredWalkCount
}

// followContinuations reports whether there are continuations, and then sets a timer that fires after all of them.
func (s *State) followContinuations(kind timerKind, operationID uint32, subject uint64) bool {
	if !s.hasContinuations() {
		return false
	}
	s.timers.Insert(newTimer(s.root.Time, kind, operationID, subject))
	return true
}
