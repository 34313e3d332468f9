package home

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// An abort cannot undo a request with effects, so these rules restrict it:
//
//  1. Nothing automatic aborts a transaction while such a request is unresolved.
//  2. Once one may have been processed, a transaction that does not allow aborts is protected. Cancel is refused, a
//     failure holds it, and its default deadline does not abort it.
//  3. Any other deadline that follows such a request begins a cancellation, so the program commits if it returns.
//
// The program's own errors, a replay mismatch and Terminate always abort. ListSentRequests reports the requests.

// IsProtected reports whether t refuses Cancel. An attempt in flight, or a request that a restore holds, decides nothing yet.
func (s *State) IsProtected(t *Transaction) bool {
	return s.forbidsAutomaticAbort(t) && (len(t.SentRequests) > 0 || slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
		return pending.Fetch.GetMayBeProcessed() && !isHeldByRestore(pending)
	}))
}

// forbidsAutomaticAbort is true unless the program has called AllowAbort or StartOnAbort. It requires that t has issued a fetch.
func (s *State) forbidsAutomaticAbort(t *Transaction) bool {
	return t.FollowUp == nil && t.ForbidsAbort
}

// mustHoldOnFailure reports whether rule 1 or 2 forbids an automatic abort of t.
func (s *State) mustHoldOnFailure(t *Transaction) bool {
	return t.HasUnresolvedRequest() || len(t.SentRequests) > 0 && s.forbidsAutomaticAbort(t)
}

// isBoundByDeadline reports whether t has missed a deadline that aborts it where it would wait.
func (s *State) isBoundByDeadline(t *Transaction) bool {
	return t.MissedDeadline != 0 && !t.awaitsConfirmation() && (!t.HasDefaultDeadline || !s.forbidsAutomaticAbort(t) || !s.mustHoldOnFailure(t))
}

// permitsClaim is false for a request that would begin to take effect after the deadline.
func (s *State) permitsClaim(t *Transaction, pending *enginepb.PendingOperation) bool {
	return IsUnresolved(pending) || !s.isBoundByDeadline(t)
}

// passDeadline is called when the deadline of t has passed. If t stays open, it gets a new deadline, because scans and
// the owners of its waits rely on one.
func (s *State) passDeadline(t *Transaction) {
	if s.suspendDeadline(t) || s.suspendFollowUpDeadline(t) {
		return
	}
	if len(t.SentRequests) == 0 && !t.HasUnresolvedRequest() {
		s.abortAtDeadline(t)
		return
	}
	if t.MissedDeadline == 0 {
		t.MissedDeadline = t.GetDeadline()
		s.Root.OverdueTransactionCount++
	}
	s.moveDeadline(t, s.GetTimerTime()+limits.DefaultDeadline.Microseconds())
	s.enforceMissedDeadline(t)
	s.scheduleReview(t)
}

func (s *State) enforceMissedDeadline(t *Transaction) {
	if t.Phase != phaseFinished && s.isBoundByDeadline(t) {
		s.beginCancellation(t)
	}
}

func (s *State) abortAtDeadline(t *Transaction) {
	message := "the deadline has passed"
	if s.Root.Restoration == nil { // Otherwise the start time and the deadline may be on different clocks.
		message = fmt.Sprintf("the deadline of %d ms has passed", (cmp.Or(t.MissedDeadline, t.GetDeadline())-t.StartTime)/1000)
	}
	s.abortTransaction(t, abortcode.Deadline, message)
}

// scheduleReview has reviewTransaction called at the end of the command, after the answers within this group.
func (s *State) scheduleReview(t *Transaction) {
	if t.Cancellation != nil || t.MissedDeadline != 0 || t.Phase == phaseHeld || s.Root.Restoration != nil && t.findRestoreHold() != nil {
		s.reviews = append(s.reviews, t.Number)
	}
}

// ReviewNextTransaction performs the first scheduled review. It requires HasDueReview.
func (s *State) ReviewNextTransaction() {
	number := s.reviews[0]
	s.reviews = s.reviews[1:]
	s.reviewTransaction(s.transactions.ModifyRecord(number))
}

// HasDueReview reports whether a review is scheduled, and is not deferred.
func (s *State) HasDueReview() bool { return len(s.reviews) > 0 && !s.defersReviews }

// reviewTransaction aborts t if a deadline, a cancellation or a failure is no longer delayed. t may be nil.
func (s *State) reviewTransaction(t *Transaction) {
	if t == nil || t.Phase == phaseAborting || s.stallIfFrozen(t) {
		return
	}
	if s.Root.Restoration != nil {
		s.continueIfConfirmed(t)
	}
	s.enforceMissedDeadline(t)
	if t.Cancellation != nil {
		s.decideCancellation(t)
	}
	if cause := t.Ending.GetHoldCause(); t.IsHeld() && cause != nil && !s.mustHoldOnFailure(t) {
		s.abortTransaction(t, cause.Code, cause.Message)
	}
}

// HasDelayedAborts reports whether any transaction is held, is overdue or has a cancellation.
func (s *State) HasDelayedAborts() bool {
	return s.Root.CancellationCount+s.Root.OverdueTransactionCount > 0 || s.catalog.HasHeldTransactions()
}

// GetOverdueTransactionCount returns the number of transactions that are undecided after their deadline.
func (s *State) GetOverdueTransactionCount() uint64 { return s.Root.OverdueTransactionCount }

// derivedIDWork is the charge for the search of keyspace.NewFollowUpID or keyspace.NewStageID.
const derivedIDWork = 16

// setFollowUp answers a START_ON_ABORT operation.
func (s *State) setFollowUp(t *Transaction, pending *enginepb.PendingOperation, issued *progress.Operation) {
	t.FollowUp = &enginepb.Start{Program: string(issued.Endpoint), Input: bytes.Clone(issued.Body), Duration: issued.Amount}
	t.FollowUpReservations = nil
	for _, encoded := range issued.Reservations {
		t.FollowUpReservations = append(t.FollowUpReservations, bytes.Clone(encoded))
	}
	s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id})
}

// startFollowUp is part of the abort of parent, which happens once. It cannot fail: the ID is reserved for it and is in
// the parent's shard, and the parent's deployment has accepted the input. The caller passes on the reservations of kept.
func (s *State) startFollowUp(parent *Transaction) (t *Transaction, kept []progress.Effect) {
	s.UsedWork += derivedIDWork
	start, failure := parent.FollowUp, parent.Ending.Failure
	start.Id, t = keyspace.NewFollowUpID(parent.Id), s.createTransaction(s.TakeSequence())
	t.inheritFromParent(parent)
	t.AwaitsArchivedAbort = parent.AwaitsArchive()
	t.ParentAbort = wire.Encode(&programpb.Abort{
		TransactionId: parent.Id, ErrorCode: failure.Code, ErrorMessage: strings.ToValidUTF8(failure.Message, "\ufffd"),
		SentRequests: s.ListSentRequests(parent), CommittedStageCount: parent.GetCommittedStageCount(),
	})
	s.openTransaction(t, start)
	s.inheritConfirmation(t, parent)
	kept = parent.decodeFollowUpReservations()
	s.beginSuccessor(t, kept, &programpb.StageStart{})
	return t, kept
}

func (t *Transaction) decodeFollowUpReservations() (kept []progress.Effect) {
	for _, encoded := range t.FollowUpReservations {
		kept = progress.AppendEffect(kept, encoded)
	}
	return kept
}

// passReservationsToFollowUp precedes the local release of the aborted parent. If that was deferred, the follow-up has
// taken no step, but may have aborted.
func (s *State) passReservationsToFollowUp(parent *Transaction) {
	kept := s.selectEffects(parent.decodeFollowUpReservations(), s.Group)
	if len(kept) == 0 {
		return
	}
	if followUp := s.modifyFollowUp(parent); followUp != nil && followUp.Phase != phaseAborting {
		s.participant.KeepReservations(&parent.local, &followUp.local, kept)
	}
}

// modifyFollowUp returns the open follow-up of the aborted parent, or nil.
func (s *State) modifyFollowUp(parent *Transaction) *Transaction {
	if parent.FollowUp == nil {
		return nil
	}
	if number, isOpen := s.FindTransactionNumber(parent.FollowUp.Id); isOpen {
		return s.transactions.ModifyRecord(number)
	}
	return nil
}

// awaitsParentRelease reports whether the steps of t are void, because an aborted ancestor may still have local holds.
func (s *State) awaitsParentRelease(t *Transaction) bool {
	return len(t.ParentAbort) > 0 && s.participant.AwaitsPredecessor(t.local.GetReference()) ||
		len(t.PendingReleases) > 0 && s.participant.AwaitsPredecessor(t.findPendingRelease(s.Group))
}

// addSentRequest is called when pending ends, and the service may have processed it.
func (t *Transaction) addSentRequest(pending *enginepb.PendingOperation, hasReply bool) {
	t.SentRequests = append(t.SentRequests, &programpb.SentRequest{
		Operation: pending.Id, FetchId: GetKeyID(pending), Endpoint: pending.Endpoint, HasReply: hasReply,
	})
}

// abandonRequest is called when pending ends without an answer.
func (t *Transaction) abandonRequest(pending *enginepb.PendingOperation) {
	if IsUnresolved(pending) {
		t.addSentRequest(pending, false)
	}
}

// abandonReply is called when the program cancels an operation whose answer is recorded, but unread.
func (t *Transaction) abandonReply(id uint32) {
	for _, sent := range t.SentRequests {
		sent.HasReply = sent.HasReply && sent.Operation != id
	}
}

// ListSentRequests returns a copy of each request with effects of t that may have been processed, including the
// unresolved ones. They have their idempotency keys, and are in order of operation.
func (s *State) ListSentRequests(t *Transaction) (requests []*programpb.SentRequest) {
	addRequest := func(operation uint32, fetchID uint64, endpoint string, hasReply bool) {
		requests = append(requests, &programpb.SentRequest{
			Operation: operation, Endpoint: strings.Clone(endpoint), HasReply: hasReply,
			IdempotencyKey: signing.NewIdempotencyKey(s.catalog.GetClusterID(), t.Id, operation, fetchID),
		})
	}
	for _, sent := range t.SentRequests {
		addRequest(sent.Operation, sent.FetchId, sent.Endpoint, sent.HasReply)
	}
	for _, pending := range t.Pending {
		if IsUnresolved(pending) {
			addRequest(pending.Id, GetKeyID(pending), pending.Endpoint, false)
		}
	}
	slices.SortStableFunc(requests, func(a, b *programpb.SentRequest) int { return cmp.Compare(a.Operation, b.Operation) })
	// A reply that exceeds the record's limit is both answered and abandoned.
	return slices.CompactFunc(requests, func(a, b *programpb.SentRequest) bool { return a.Operation == b.Operation })
}

// encodeSideEffects returns Outcome.side_effects for t, which has aborted or committed.
func (s *State) encodeSideEffects(t *Transaction) []byte {
	var committedStageCount uint32
	if t.Phase == phaseAborting {
		committedStageCount = t.GetCommittedStageCount()
	}
	if len(t.SentRequests)+len(t.Pending) == 0 && t.FollowUp == nil && committedStageCount == 0 {
		return nil
	}
	requests := s.ListSentRequests(t)
	if t.Phase != phaseAborting {
		undecodable := slices.Sorted(slices.Values(progress.ListUndecodableReplies(t.Ending.Completion)))
		for _, request := range requests {
			_, isUndecodable := slices.BinarySearch(undecodable, request.Operation)
			request.HasReply = request.HasReply && !isUndecodable
		}
		requests = slices.DeleteFunc(requests, (*programpb.SentRequest).GetHasReply)
	}
	if len(requests) == 0 && t.FollowUp.GetId() == "" && committedStageCount == 0 {
		return nil
	}
	return wire.Encode(&programpb.Abort{SentRequests: requests, FollowUpId: t.FollowUp.GetId(), CommittedStageCount: committedStageCount})
}
