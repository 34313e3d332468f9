package home

import (
	"cmp"
	"math"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// ScanCursor is the position of a scan over the open transactions, in order of deadline. It is valid on
// every replica of the group. The scan omits transactions that start after it began. It visits each other one
// once, at the deadline that it had then.
type ScanCursor struct {
	// Next is the first deadline that the scan has not visited.
	Next memory.Item
	// LastTime and LastNumber bound the deadlines and numbers of the transactions that were open when the scan began.
	LastTime, LastNumber uint64
}

// BeginScan returns the cursor of a new scan.
func (s *State) BeginScan() ScanCursor {
	return ScanCursor{LastTime: max(s.timers.GetLastDeadline(), s.abortedDeadlines.GetLast().Time), LastNumber: s.Root.Sequence}
}

// ContinueScan advances cursor over at most timerLimit deadlines, and calls visit for each transaction until it
// returns false. It reports whether the scan is complete.
func (s *State) ContinueScan(cursor *ScanCursor, timerLimit int, visit func(*Transaction) bool) (isComplete bool) {
	for i := range timerLimit {
		if i%tables.PrefetchBatchSize == 0 {
			s.prefetchScan(*cursor)
		}
		timer, exists := s.seekScanPosition(cursor)
		if !exists {
			return true
		}
		cursor.Next = getSuccessor(timer)
		if s.isScanned(cursor, timer) && !visit(s.FindTransaction(s.extensions.getPresentNumber(timer))) {
			break
		}
	}
	return false
}

// FindNextFollowUp returns the open follow-up with the least scan number of at least firstNumber, or nil. That number is above
// Root.sequence of any state before its parent's abort.
func (s *State) FindNextFollowUp(firstNumber uint64) (t *Transaction, scanNumber uint64) {
	scanNumber, exists := s.extensions.followUps.Seek(firstNumber)
	if !exists {
		return nil, 0
	}
	return s.FindTransaction(s.extensions.getPresentNumber(memory.Item{Value: scanNumber})), scanNumber
}

// extensionIndex lets a scan visit each transaction at the deadline that it had when the scan began, and under one number
// for all its stages. It is derived from Transaction.deadline_extensions and scan_number. Apply does not read it.
type extensionIndex struct {
	// previousDeadlines holds (previous deadline, scan number).
	previousDeadlines memory.Timeline
	byTransaction     tables.Set[extensionRow]
	// aliases maps each scan_number to the present number, and aliasedNumbers has the latter.
	aliases        tables.Set[aliasRow]
	aliasedNumbers tables.Set[uint64]
	// followUps has the scan numbers of the transactions with a parent_abort.
	followUps tables.Set[uint64]
}

type extensionRow struct{ number, sequence, previousDeadline uint64 }

type aliasRow struct{ scanNumber, number uint64 }

func (t *Transaction) getScanNumber() uint64 { return cmp.Or(t.ScanNumber, t.Number) }

func (x *extensionIndex) updatePosition(action tables.Action, t *Transaction, extension *enginepb.DeadlineExtension) {
	position := memory.Event{Time: uint64(extension.PreviousDeadline), Subject: t.getScanNumber()}
	if action == tables.Insert {
		x.previousDeadlines.Insert(position)
	} else {
		x.previousDeadlines.Delete(position)
	}
	x.byTransaction.Update(action, extensionRow{number: position.Subject, sequence: extension.Sequence, previousDeadline: position.Time})
}

// updateAlias treats the deadline of a later stage like one that is extended after every scan has begun.
func (x *extensionIndex) updateAlias(action tables.Action, t *Transaction) {
	if t.ScanNumber != 0 {
		x.aliases.Update(action, aliasRow{t.ScanNumber, t.Number})
		x.aliasedNumbers.Update(action, t.Number)
		x.updatePosition(action, t, &enginepb.DeadlineExtension{Sequence: math.MaxInt64, PreviousDeadline: t.GetDeadline()})
	}
}

func (x *extensionIndex) addTransaction(t *Transaction) {
	for _, extension := range t.DeadlineExtensions {
		x.updatePosition(tables.Insert, t, extension)
	}
	x.updateAlias(tables.Insert, t)
	if len(t.ParentAbort) > 0 {
		x.followUps.Insert(t.getScanNumber())
	}
}

func (x *extensionIndex) removeTransaction(t *Transaction) {
	for _, extension := range t.DeadlineExtensions {
		x.updatePosition(tables.Delete, t, extension)
	}
	x.updateAlias(tables.Delete, t)
	if len(t.ParentAbort) > 0 {
		x.followUps.Delete(t.getScanNumber())
	}
	t.DeadlineExtensions, t.ScanNumber = nil, 0
}

// getPresentNumber returns the number of the transaction at a position that isScanned has accepted.
func (x *extensionIndex) getPresentNumber(position memory.Item) uint64 {
	if alias, exists := x.aliases.SeekKey(position.Value, 0); exists {
		return alias.number
	}
	return position.Value
}

// seekScanPosition returns the next present or previous deadline of the scan, as a timer.
func (s *State) seekScanPosition(cursor *ScanCursor) (timer memory.Item, exists bool) {
	timer, exists = seekTimeline(s.timers.SeekDeadline, cursor.Next)
	for _, timeline := range [...]*memory.Timeline{&s.extensions.previousDeadlines, &s.abortedDeadlines} {
		other, hasOther := seekTimeline(timeline.Seek, cursor.Next)
		if hasOther && (!exists || other.Key < timer.Key || other.Key == timer.Key && other.Value < timer.Value) {
			timer, exists = other, true
		}
	}
	return timer, exists && timer.Key <= cursor.LastTime
}

// isScanned reports whether a result of seekScanPosition was the deadline of its transaction when the scan began.
func (s *State) isScanned(cursor *ScanCursor, timer memory.Item) bool {
	if timer.Value > cursor.LastNumber || s.extensions.aliasedNumbers.Contains(timer.Value) {
		return false
	}
	extensions := &s.extensions
	if extension, exists := extensions.byTransaction.SeekKey(timer.Value, cursor.LastNumber+1); exists {
		return timer.Key == extension.previousDeadline
	}
	previous, hasPrevious := seekTimeline(extensions.previousDeadlines.Seek, timer)
	return !hasPrevious || previous != timer
}

// seekTimeline calls the Seek method of a memory.Timeline for the position of a ScanCursor.
func seekTimeline(seek func(memory.Event) (memory.Event, bool), pivot memory.Item) (position memory.Item, exists bool) {
	first := memory.Event{Time: pivot.Key, Subject: pivot.Value}
	if pivot.Rank > 0 {
		first = memory.Event{Time: pivot.Key + 1}
	}
	event, exists := seek(first)
	return memory.Item{Key: event.Time, Value: event.Subject}, exists
}

// CopyTransaction returns a copy of what an inspection may show of an open transaction, or nil.
func (s *State) CopyTransaction(number uint64) *enginepb.Transaction {
	t := s.maskUnarchivedAbort(s.transactions.PeekRecord(number, &Transaction{}))
	if t == nil {
		return nil
	}
	copied := &enginepb.Transaction{}
	tables.DecodeMessage(wire.Encode(t), copied)
	return copied
}

// ScannedTransaction is an encoded enginepb.Transaction, with the value of ScanCursor.Next that leads to it. Encoded is empty
// for a hidden follow-up.
type ScannedTransaction struct {
	Timer   memory.Item
	Encoded []byte
}

// CopyScannedTransactions is like ContinueScan, but leaves the decoding to the caller. It also stops once it has
// copied byteLimit bytes.
func (s *State) CopyScannedTransactions(
	cursor *ScanCursor, timerLimit, byteLimit int,
) (scanned []ScannedTransaction, isComplete bool) {
	for ; ; timerLimit-- {
		timer, exists := s.seekScanPosition(cursor)
		isComplete = !exists
		if isComplete || timerLimit <= 0 {
			break
		}
		cursor.Next = getSuccessor(timer)
		if s.isScanned(cursor, timer) {
			scanned = append(scanned, ScannedTransaction{Timer: timer})
		}
	}
	var buffer []byte
	storage := &Transaction{}
	for i := range scanned {
		if len(buffer) >= byteLimit {
			cursor.Next = scanned[i].Timer
			return scanned[:i], false
		}
		if i%tables.PrefetchBatchSize == 0 {
			for _, next := range scanned[i:min(i+tables.PrefetchBatchSize, len(scanned))] {
				s.transactions.AddPrefetch(&s.Prefetches, s.extensions.getPresentNumber(next.Timer))
			}
			s.PrefetchRecords()
		}
		if i == 1 {
			buffer = slices.Grow(buffer, min(byteLimit, len(buffer)*len(scanned)*9/8))
		}
		start := len(buffer)
		if shown := s.maskUnarchivedAbort(s.transactions.PeekRecord(s.extensions.getPresentNumber(scanned[i].Timer), storage)); shown != nil {
			buffer = wire.Append(buffer, shown)
		}
		scanned[i].Encoded = buffer[start:]
	}
	return scanned, isComplete
}

func getSuccessor(position memory.Item) memory.Item {
	position.Value++
	return position
}
