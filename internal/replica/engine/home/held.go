package home

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// A held transaction takes no step, but keeps its holds and records the answers to its pending operations. A migration,
// also to its own deployment, executes it again.

// failTransaction ends t for a cause that neither its program nor a client has chosen. It holds t if abort.go
// forbids the abort.
func (s *State) failTransaction(t *Transaction, code, message string) {
	if s.mustHoldOnFailure(t) {
		s.holdTransaction(t, &enginepb.Failure{Code: code, Message: message}, "")
	} else {
		s.abortTransaction(t, code, message)
	}
}

// holdTransaction holds t until a migration. Unless cause is nil, t aborts with it as soon as that is permitted. The
// default for diagnostic describes cause.
func (s *State) holdTransaction(t *Transaction, cause *enginepb.Failure, diagnostic string) {
	if t.IsHeld() {
		return
	}
	ending := &enginepb.Ending{HoldCause: cause, Diagnostic: cmp.Or(diagnostic, cause.GetCode()+": "+cause.GetMessage())}
	if t.Phase == phaseFinished {
		ending.HasReturned, ending.CancelledOperations = true, t.Ending.CancelledOperations
		ending.Awaited = s.revokePrepares(t)
	}
	t.Phase, t.Ending = phaseHeld, ending
	s.catalog.GetDeployment(t.Deployment).HeldTransactionCount++
	s.report.LastHeld = t
	s.scheduleReview(t)
}

func (s *State) resumeHeldTransaction(t *Transaction) {
	s.catalog.GetDeployment(t.Deployment).HeldTransactionCount--
	t.Phase, t.Ending, t.Runnable = phaseRunning, nil, true
	if t.Cancellation != nil {
		t.Cancellation.HasWork = true
	}
}

// failCommit is called when a participant cannot apply the effects of t. A hold waits for the decision, which could
// otherwise certify the completion that follows a migration.
func (s *State) failCommit(t *Transaction, failure *enginepb.Failure) {
	if s.mustHoldOnFailure(t) && t.Ending.Attesters == 0 {
		t.Ending.HoldCause = failure
	} else {
		s.failTransaction(t, failure.Code, failure.Message)
	}
}

// revokePrepares undoes finishTransaction, so that a held transaction delays no read and no receiver. It returns the
// groups that have to confirm this before t can prepare again.
func (s *State) revokePrepares(t *Transaction) (awaitedGroups []uint32) {
	s.stopWithdrawalTimer(t)
	s.intents.StopAwaiting(t.Number, t.Ending)
	s.participant.UnprepareLocal(&t.local, t.takeMarkSequence())
	s.sendOutcome(t, s.exchange.NewMessage(exchange.KindUnprepare, t.Number))
	t.Ending.Awaited = append([]uint32(nil), t.Participants...)
	t.removeAwaited(s.Group)
	return t.Ending.Awaited
}

// HandleUnprepared records that source has revoked the prepare of a held transaction.
func (s *State) HandleUnprepared(source int, number uint64) {
	if t := s.transactions.ModifyRecord(number); t != nil && t.IsHeld() {
		t.removeAwaited(source)
		if t.awaitsConfirmation() {
			s.scheduleReview(t)
		}
	}
}

// ListFinishedTransactions returns the ascending numbers of those whose programs have ended, and that are undecided.
func (s *State) ListFinishedTransactions() (numbers []uint64) {
	s.transactions.FlushRecords()
	s.transactions.ScanShard(tables.AllShards, func(t *Transaction) {
		if t.Phase == phaseFinished {
			numbers = append(numbers, t.Number)
		}
	})
	return numbers
}

// RevertFinishedTransaction revokes the prepares of a transaction that no worker can decide, unless it has aborted.
func (s *State) RevertFinishedTransaction(number uint64) {
	if t := s.transactions.ModifyRecord(number); t != nil && t.Phase != phaseAborting {
		s.holdTransaction(t, nil, "")
	}
}

func (t *Transaction) isReverted() bool {
	return t.Ending.GetHasReturned() && t.Ending.HoldCause == nil && !t.awaitsConfirmation()
}

// ResumeRevertedTransaction makes a transaction runnable after RevertFinishedTransaction.
func (s *State) ResumeRevertedTransaction(number uint64) {
	if t := s.transactions.ModifyRecord(number); t != nil && t.Phase != phaseAborting {
		s.resumeHeldTransaction(t)
	}
}
