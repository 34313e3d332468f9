package home

import (
	"bytes"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// Each stage of a transaction is a Transaction with its own number, so no late answer, reply or decision of one reaches the
// next. The commit of a stage with a CONTINUE effect moves the ID to its successor, and enters the history under
// keyspace.NewStageID. The history thus has each ID once, and the transaction's own only at its end.
//
// All that a program inherits is in a marker at the beginning of its record. So replays, hashes and audits cover it.

// GetCommittedStageCount returns the number of stages that precede t.
func (t *Transaction) GetCommittedStageCount() uint32 {
	return progress.FindStageStart(t.Record).GetCommittedStageCount()
}

// HasContinued reports whether the open transaction with the given number has committed a stage. It decodes no record.
func (s *State) HasContinued(number uint64) bool { return s.laterStages.Contains(number) }

// openNextStage is part of the commit of t. It precedes the release of the holds of t.
func (s *State) openNextStage(t *Transaction) *Transaction {
	s.UsedWork += derivedIDWork
	continuation, kept := progress.FindContinuation(t.Ending.Completion)
	next := s.createTransaction(s.TakeSequence())
	t.StartDigest = s.getStartDigest(t)
	next.inheritFromStage(t, s.Root.Time)
	next.Program, next.Input = strings.Clone(continuation.Program), bytes.Clone(continuation.Value)
	s.inheritTopicCursors(next, continuation.TopicCursors)
	s.beginSuccessor(next, kept, &programpb.StageStart{
		CommittedStageCount: t.GetCommittedStageCount() + 1, Result: progress.FindResult(t.Ending.Completion), FollowUp: progress.DecodeFollowUp(continuation),
	})
	s.inheritConsumedMessages(t, next)
	s.participant.KeepReservations(&t.local, &next.local, t.local.Effects)

	monotonicDeadline := s.timers.GetMonotonicTime(timers.Deadline, 0, t.Number)
	s.deleteAllDeadlines(t)
	s.transactionNumbers.Delete(hashID(t.Id), t.Number)
	s.indexTransaction(next)
	s.timers.ImportMonotonicTimer(monotonicDeadline, timers.Deadline, 0, next.Number)
	s.catalog.CountTransaction(&next.Transaction, 1)
	if next.MissedDeadline != 0 {
		s.Root.OverdueTransactionCount++
	}
	if next.Cancellation != nil {
		continueCancellation(next.Cancellation)
	}
	s.scheduleReview(next)
	return next
}

// inheritConsumedMessages keeps next from the messages for several consumers that t or an earlier stage has received.
func (s *State) inheritConsumedMessages(t, next *Transaction) {
	for _, group := range t.Ending.ConsumedMessageOwners {
		next.addParticipant(int(group))
	}
	if s.participant.KeepConsumedMessages(&t.local, &next.local) {
		next.addParticipant(s.Group)
	} else if len(t.Ending.ConsumedMessageOwners) == 0 {
		return
	}
	// As in listSuccessor. The shards of those messages are unknown here.
	if s.exchange.IsInList(t.local.GetReference()) {
		s.addSuccessorToList(next)
	}
}

// retryWithoutLookAhead reports whether it repeats a failed step. The last step of a stage with a follow-up includes the first of
// the next stage, whose failure must not prevent the commit. That stage has then failed before it has named a follow-up, so it inherits
// the present one. Any other failure is final, because a repetition that succeeded would pass on that follow-up without this reason.
func (s *State) retryWithoutLookAhead(t *Transaction, failure *enginepb.Failure) bool {
	if t.FollowUp == nil || !programtext.IsLookAheadFailure(failure.Message) {
		return false
	}
	for reader := wire.NewReader(t.Record); reader.Next(); {
		if progress.DecodeChoice(&reader).SkippedPatch == programtext.LookAheadPatch {
			return false
		}
	}
	s.appendToRecord(t, progress.AppendChoice(nil, &programpb.Choice{SkippedPatch: programtext.LookAheadPatch}))
	t.Runnable = true
	if t.Cancellation != nil {
		t.Cancellation.HasWork = true
	}
	s.reportRunnable(t)
	return true
}

// adoptInheritedFollowUp is part of the abort of t. Until then that follow-up is only in the marker, so it permits no abort.
func (t *Transaction) adoptInheritedFollowUp() {
	if inherited := progress.FindStageStart(t.Record).GetFollowUp(); inherited != nil && t.FollowUp == nil {
		t.FollowUp = &enginepb.Start{Program: strings.Clone(inherited.Endpoint), Input: bytes.Clone(inherited.Body), Duration: inherited.Amount}
		for _, kept := range inherited.Reservations {
			t.FollowUpReservations = append(t.FollowUpReservations, wire.Encode(kept))
		}
	}
}

// beginSuccessor gives the new transaction t its marker, with the KEEP effects kept, and makes it runnable.
func (s *State) beginSuccessor(t *Transaction, kept []progress.Effect, start *programpb.StageStart) {
	for i := range kept {
		start.Reservations = append(start.Reservations, kept[i].DecodeDetails())
		t.addParticipant(kept[i].GetOwner(s.ShardMap))
	}
	if start.SizeVT() > 0 {
		s.appendToRecord(t, progress.AppendChoice(nil, &programpb.Choice{StageStart: start}))
	}
	s.listSuccessor(t, kept)
	t.Runnable = true
	s.reportRunnable(t)
}

// selectEffects returns those of effects that group owns.
func (s *State) selectEffects(effects []progress.Effect, group int) (selected []progress.Effect) {
	for i := range effects {
		if effects[i].GetOwner(s.ShardMap) == group {
			selected = append(selected, effects[i])
		}
	}
	return selected
}

// MayHaveSuccessor reports whether the end of t can open a next stage or a follow-up.
func (t *Transaction) MayHaveSuccessor() bool {
	return t.Phase != phaseAborting &&
		(t.CanMigrate() || t.Ending.HasContinuation || t.FollowUp != nil || progress.FindStageStart(t.Record).GetFollowUp() != nil)
}
