package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// An abort cannot undo a request with effects, so these rules restrict it:
//
//  1. Nothing automatic aborts a transaction while such a request is unresolved.
//  2. Once one may have been processed, a transaction that does not allow aborts is protected. Cancel is refused, a
//     failure holds it, and its default deadline does not abort it.
//  3. Any other deadline that follows such a request begins a cancellation, so the program commits if it returns.
//
// The program's own errors, a replay mismatch and Terminate always abort. sent_requests.go reports the requests.

// AllowsAbort reports whether the program accepts an abort after a request with effects. It has then called AllowAbort
// or StartOnAbort, or its SDK predates both.
func (t *Transaction) AllowsAbort() bool { return !t.ForbidsAbort || t.FollowUp != nil }

// IsProtected reports whether t refuses Cancel. An attempt in flight, or a request that a restore holds, decides nothing yet.
func (t *Transaction) IsProtected() bool {
	return !t.AllowsAbort() && (len(t.SentRequests) > 0 || slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
		return pending.Fetch.GetMayBeProcessed() && !isHeldByRestore(pending)
	}))
}

// mustHoldOnFailure reports whether rule 1 or 2 forbids an automatic abort of t.
func (t *Transaction) mustHoldOnFailure() bool { return t.IsProtected() || t.HasUnresolvedRequest() }

// isBoundByDeadline reports whether t has missed a deadline that aborts it where it would wait.
func (t *Transaction) isBoundByDeadline() bool {
	return t.MissedDeadline != 0 && !t.isQuarantined() && (!t.HasDefaultDeadline || t.AllowsAbort() || !t.mustHoldOnFailure())
}

// permitsClaim is false for a request that would begin to take effect after the deadline.
func (t *Transaction) permitsClaim(pending *enginepb.PendingOperation) bool {
	return !t.isQuarantined() && (IsUnresolved(pending) || !t.isBoundByDeadline())
}

// passDeadline is called when the deadline of t has passed. If t stays open, it gets a new deadline, because scans and
// the owners of its waits rely on one.
func (s *State) passDeadline(t *Transaction) {
	if s.suspendDeadline(t) {
		return
	}
	if len(t.SentRequests) == 0 && !t.HasUnresolvedRequest() && !t.isQuarantined() {
		s.abortAtDeadline(t)
		return
	}
	if t.MissedDeadline == 0 {
		t.MissedDeadline = t.getDeadline()
		s.root.OverdueTransactionCount++
	}
	s.moveDeadline(t, s.getTimerTime()+limits.DefaultDeadline.Microseconds())
	s.enforceMissedDeadline(t)
	s.scheduleReview(t)
}

func (s *State) enforceMissedDeadline(t *Transaction) {
	if t.Phase != phaseFinished && t.isBoundByDeadline() {
		s.beginCancellation(t)
	}
}

func (s *State) abortAtDeadline(t *Transaction) {
	message := "the deadline has passed"
	if s.root.Restoration == nil { // Otherwise the start time and the deadline may be on different clocks.
		message = fmt.Sprintf("the deadline of %d ms has passed", (cmp.Or(t.MissedDeadline, t.getDeadline())-t.StartTime)/1000)
	}
	s.abortTransaction(t, abortcode.Deadline, message)
}

// scheduleReview has reviewTransaction called at the end of the command, after the answers within this group.
func (s *State) scheduleReview(t *Transaction) {
	if t.Cancellation != nil || t.MissedDeadline != 0 || t.Phase == phaseHeld {
		s.localQueue.reviews = append(s.localQueue.reviews, t.Number)
	}
}

// reviewTransaction aborts t if a deadline, a cancellation or a failure is no longer delayed. t may be nil.
func (s *State) reviewTransaction(t *Transaction) {
	if t == nil || t.Phase == phaseAborting {
		return
	}
	s.enforceMissedDeadline(t)
	if t.Cancellation != nil {
		s.decideCancellation(t)
	}
	if cause := t.Ending.GetHoldCause(); t.IsHeld() && cause != nil && !t.mustHoldOnFailure() {
		s.abortTransaction(t, cause.Code, cause.Message)
	}
}

// HasDelayedAborts reports whether any transaction is held, is overdue or has a cancellation.
func (s *State) HasDelayedAborts() bool {
	return s.root.CancellationCount+s.root.OverdueTransactionCount > 0 || s.HasHeldTransactions()
}

// GetOverdueTransactionCount returns the number of transactions that are undecided after their deadline.
func (s *State) GetOverdueTransactionCount() uint64 { return s.root.OverdueTransactionCount }
