package engine

import (
	"cmp"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// A held transaction takes no step, but keeps its holds and records the answers to its pending operations. A migration,
// also to its own deployment, executes it again.

const (
	kindUnprepare  = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UNPREPARE
	kindUnprepared = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UNPREPARED
)

// failTransaction ends t for a cause that neither its program nor a client has chosen. It holds t if abort_rules.go
// forbids the abort.
func (s *State) failTransaction(t *Transaction, code, message string) {
	if t.mustHoldOnFailure() {
		s.holdTransaction(t, &enginepb.Failure{Code: code, Message: message}, "")
	} else {
		s.abortTransaction(t, code, message)
	}
}

// getFailure returns the error of the completion if that is a panic or an exhausted limit, and otherwise nil.
func (d *decodedStep) getFailure() *enginepb.Failure {
	if string(d.errorCode) == abortcode.Panic || string(d.errorCode) == abortcode.LimitExceeded {
		return &enginepb.Failure{Code: string(d.errorCode), Message: string(d.errorMessage)}
	}
	return nil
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
	s.GetDeployment(t.Deployment).HeldTransactionCount++
	s.result.LastHeld = t
	s.scheduleReview(t)
}

func (s *State) resumeHeldTransaction(t *Transaction) {
	s.GetDeployment(t.Deployment).HeldTransactionCount--
	t.Phase, t.Ending, t.Runnable = phaseRunning, nil, true
	if t.Cancellation != nil {
		t.Cancellation.HasWork = true
	}
}

// failCommit is called when a participant cannot apply the effects of t. A hold waits for the decision, which could
// otherwise certify the completion that follows a migration.
func (s *State) failCommit(t *Transaction, failure *enginepb.Failure) {
	if t.mustHoldOnFailure() && t.Ending.Attesters == 0 {
		t.Ending.HoldCause = failure
	} else {
		s.failTransaction(t, failure.Code, failure.Message)
	}
}

// revokePrepares undoes finishTransaction, so that a held transaction delays no read and no receiver. It returns the
// groups that have to confirm this before t can prepare again.
func (s *State) revokePrepares(t *Transaction) (awaitedGroups []uint32) {
	s.stopWithdrawalTimer(t)
	s.discardEffects(&t.local)
	s.unmarkUndecided(t)
	t.local.effects = nil
	s.sendOutcome(t, s.newGroupMessage(kindUnprepare, t.Number))
	t.Ending.Awaited = append([]uint32(nil), t.Participants...)
	t.removeAwaited(s.group)
	return t.Ending.Awaited
}

func (s *State) handleUnprepare(transaction reference) {
	if p := s.modifyParticipation(transaction); p != nil && p.prepareTimestamp != 0 {
		s.usedWork += len(p.effects)
		s.discardEffects(p)
		s.removePrepare(p)
		s.unmarkPrepared(p)
		p.prepareTimestamp, p.effects = 0, nil
	}
	home, number := splitReference(transaction)
	s.sendMessage(home, s.newGroupMessage(kindUnprepared, number))
}

func (s *State) handleUnprepared(source int, number uint64) {
	if t := s.transactions.modifyRecord(number); t != nil && t.IsHeld() {
		t.removeAwaited(source)
	}
}
