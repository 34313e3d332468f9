package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// CheckLogProven returns an error if the log of format version 3, which has been applied to its end, has a step or an
// answer that may depend on a lost value which this replica cannot derive. An intact log can look the same.
func (s *State) CheckLogProven() error {
	tracker := s.getLostValueTracker()
	if tracker == nil || !tracker.isSuspect {
		return nil
	}
	if cause := cmp.Or(tracker.unprovenCause, tracker.findUnprovenStep(), tracker.findRepeatedReservation()); cause != "" {
		return fmt.Errorf("the log does not prove %s, because it lacks the values that were read; restore a backup, and %s",
			cause, LostMapValuesRemedy)
	}
	return nil
}

// getExcessBytes returns by how much a misread of value can have been longer.
func (l *lostValueTracker) getExcessBytes(value []byte) (byteCount int) {
	hash := xxh3.Hash(value)
	for _, older := range slices.Concat(l.olderValues.byHash[hash], l.earlierValues.byHash[hash]) {
		byteCount = max(byteCount, len(older)-len(value))
	}
	return byteCount
}

// findUnprovenStep looks for a transaction that needs a step here, but may have taken it or aborted on the other release.
func (l *lostValueTracker) findUnprovenStep() string {
	numbers, _ := l.state.ListLeaderWork()
	for _, number := range numbers {
		t, history := l.state.transactions.peekRecord(number, &Transaction{}), cmp.Or(l.stepHistories[number], &stepHistory{})
		recordBytes, isSuspect := len(t.Record), false
		for choice := range l.visitSuspectChoices(t.Record, history.reservationIDs) {
			recordBytes, isSuspect = recordBytes+l.getExcessBytes(choice.Value), true
		}
		if l.unverifiedFailures[number] != nil ||
			t.IsRunnable() && isSuspect && (history.hasUnexplainedStep || recordBytes > limits.MaxRecordBytes) {
			return fmt.Sprintf("the last step of transaction %q", t.Id)
		}
	}
	return ""
}

// findRepeatedReservation looks for a RESERVE that its owner may have refused under another chunk number.
func (l *lostValueTracker) findRepeatedReservation() string {
	isReservation := func(message *enginepb.GroupMessage) bool {
		return message.Kind == kindRequest && message.Operation.GetKind() == operationReserve
	}
	for group, stream := range l.state.root.Streams {
		for sequence := stream.LastAcknowledged + 1; l.outboxes[group].maxOffset > 0 && sequence <= stream.LastSent; sequence++ {
			var content enginepb.ChunkContent
			decodeMessage(l.state.CopyChunkContent(group, sequence), &content)
			if slices.ContainsFunc(content.Messages, isReservation) {
				return fmt.Sprintf("which reservations group %d has received", group)
			}
		}
	}
	return ""
}
