package home

import (
	"bytes"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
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
	next.Id, next.Program, next.Input = strings.Clone(t.Id), strings.Clone(continuation.Program), bytes.Clone(continuation.Value)
	next.Deployment, next.StartDigest, next.Annotations = t.Deployment, s.getStartDigest(t), t.encodeLabels()
	next.StartTime, next.Duration, next.HasDefaultDeadline, next.MissedDeadline = t.StartTime, t.Duration, t.HasDefaultDeadline, t.MissedDeadline
	next.ScanNumber, next.DeadlineExtensions, next.MigrationSequences = t.getScanNumber(), t.DeadlineExtensions, t.MigrationSequences
	if t.GetCommittedStageCount() == 0 {
		next.MigrationSequences = t.listFallbackSequences()
	}
	if !t.HasDeadline() { // A recurring job must not retain every message since its first stage.
		next.RetentionStartTime, next.RetentionEndTime = s.Root.Time, s.Root.Time+limits.DefaultDeadline.Microseconds()
	}
	s.beginSuccessor(next, kept, &programpb.StageStart{
		CommittedStageCount: t.GetCommittedStageCount() + 1, Result: progress.FindResult(t.Ending.Completion), TopicCursors: continuation.TopicCursors,
		FollowUp: progress.DecodeFollowUp(continuation),
	})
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
	// The cuts remain, so a stream of later messages cannot delay the cancellation by one stage after another.
	next.Cancellation, t.Cancellation = t.Cancellation, nil
	if next.Cancellation != nil {
		next.Cancellation.HasWork = true
	}
	s.scheduleReview(next)
	return next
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

// encodeLabels returns the annotations of a successor of t, which have no interventions.
func (t *Transaction) encodeLabels() []byte {
	return annotations.EncodeLabels(annotations.Decode(t.Annotations).Labels)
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
