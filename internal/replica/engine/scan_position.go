package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// extensionIndex lets a scan visit each transaction at the deadline that it had when the scan began. It is derived from
// Transaction.deadline_extensions. Apply does not read it.
type extensionIndex struct {
	// previousDeadlines holds (previous deadline, number), and byTransaction (number, sequence, previous deadline).
	previousDeadlines memory.Timeline
	byTransaction     memory.Set
}

func (x *extensionIndex) addExtension(number uint64, extension *enginepb.DeadlineExtension) {
	x.previousDeadlines.Insert(memory.Event{Time: uint64(extension.PreviousDeadline), Subject: number})
	x.byTransaction.Insert(memory.Item{Key: number, Rank: extension.Sequence, Value: uint64(extension.PreviousDeadline)})
}

func (x *extensionIndex) removeExtensions(t *Transaction) {
	for _, extension := range t.DeadlineExtensions {
		x.previousDeadlines.Delete(memory.Event{Time: uint64(extension.PreviousDeadline), Subject: t.Number})
		x.byTransaction.Delete(memory.Item{Key: t.Number, Rank: extension.Sequence, Value: uint64(extension.PreviousDeadline)})
	}
	t.DeadlineExtensions = nil
}

// deleteAllDeadlines removes a transaction that has committed or aborted from the timers and from all scans.
func (s *State) deleteAllDeadlines(t *Transaction) {
	s.deleteDeadline(t)
	s.indexes.extensions.removeExtensions(t)
	if t.MissedDeadline != 0 {
		s.root.OverdueTransactionCount--
	}
}

// seekScanPosition returns the next present or previous deadline of the scan, as a timer.
func (s *State) seekScanPosition(cursor *ScanCursor) (timer memory.Item, exists bool) {
	timer, exists = s.seekDeadline(cursor.Next)
	previous, hasPrevious := seekTimeline(&s.indexes.extensions.previousDeadlines, cursor.Next)
	if hasPrevious && (!exists || previous.Key < timer.Key || previous.Key == timer.Key && previous.Value < timer.Value) {
		timer, exists = previous, true
	}
	return timer, exists && timer.Key <= cursor.LastTime
}

// isScanned reports whether a result of seekScanPosition was the deadline of its transaction when the scan began.
func (s *State) isScanned(cursor *ScanCursor, timer memory.Item) bool {
	if timer.Value > cursor.LastNumber {
		return false
	}
	extensions := &s.indexes.extensions
	if extension, exists := extensions.byTransaction.SeekKey(timer.Value, cursor.LastNumber+1); exists {
		return timer.Key == extension.Value
	}
	previous, hasPrevious := seekTimeline(&extensions.previousDeadlines, timer)
	return !hasPrevious || previous != timer
}
