package engine

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// State that was converted from format version 2 lacks what only later versions record. Version 3 must replay as it was
// released, so the repair begins with version 4.

// timerConvertedLocks continues probeConvertedLocks at the transaction with the subject's number.
const timerConvertedLocks timerKind = 40

// beginRepairs acts before the entry that raises the group to format version 4.
func (s *State) beginRepairs() {
	if s.root.LastVersion2Sequence != 0 {
		s.timers.Insert(newTimer(s.getAcceptTime(), timerConvertedLocks, 0, 0))
		s.root.NeedsMessageRepair = true
	}
}

// probeConvertedLocks starts deadlock probes for the converted transactions that already wait for a lock. It visits
// them in order of deadline, which is never extended for such a transaction.
func (s *State) probeConvertedLocks(firstNumber uint64) {
	pivot := newTimer(int64(s.root.ConvertedScanDeadline), timerDeadline, 0, firstNumber)
	for deadline, exists := s.seekDeadline(pivot); exists; deadline, exists = s.seekDeadline(getSuccessor(deadline)) {
		if !s.takeWork(1) {
			s.root.ConvertedScanDeadline = deadline.Key
			s.timers.Insert(newTimer(s.getAcceptTime(), timerConvertedLocks, 0, deadline.Value))
			return
		}
		if deadline.Value > s.root.LastVersion2Sequence {
			continue
		}
		t := s.transactions.peekRecord(deadline.Value, &Transaction{})
		s.usedWork += len(t.Pending) + s.getByteWork(len(t.Input)+len(t.Record))
		if t.DeadlockCheck.GetDueTime() == 0 && slices.ContainsFunc(t.Pending, isLockWait) {
			s.scheduleDeadlockProbe(s.transactions.modifyRecord(t.Number), firstProbeInterval)
			s.releaseRecords()
		}
	}
	s.root.ConvertedScanDeadline = 0
}

// NeedsMessageRepair reports whether the leader must look up the results of ListConvertedMessages in the history.
func (s *State) NeedsMessageRepair() bool { return s.root.NeedsMessageRepair }

// ConvertedMessages is one slice of the listed messages of format version 2. The lists are parallel.
type ConvertedMessages struct {
	Sequences   []uint64
	Digests     [][16]byte
	ExpiryTimes []int64
	// Next is the cursor of the following slice, unless IsComplete is set.
	Next       memory.Item
	IsComplete bool
}

// ListConvertedMessages visits at most timerLimit timers from cursor on.
func (s *State) ListConvertedMessages(cursor memory.Item, timerLimit int) ConvertedMessages {
	slice := ConvertedMessages{Next: cursor}
	for range timerLimit {
		timer, exists := s.timers.Seek(slice.Next)
		if !exists {
			slice.IsComplete = true
			break
		}
		slice.Next = getSuccessor(timer)
		if timerKind(timer.Rank>>32) != timerMessage || timer.Value > s.root.LastVersion2Sequence {
			continue
		}
		if m := s.messages.peekRecord(timer.Value, &storedMessage{}); m != nil && m.AcceptTime == 0 && !m.isCopy() {
			slice.Sequences, slice.ExpiryTimes = append(slice.Sequences, m.Number), append(slice.ExpiryTimes, m.ExpiryTime)
			slice.Digests = append(slice.Digests, deduplication.HashMessageID(m.Content))
		}
	}
	return slice
}

// maxConvertedMargin bounds the explicit TTLs that matchesDefaultTTL mistakes for the default.
const maxConvertedMargin = time.Hour

// matchesDefaultTTL reports whether the converted message m counts as one without a TTL. Version 2 stored only the sum
// of TTL and margin. Only a message with a margin has a monotonic timer.
func (s *State) matchesDefaultTTL(m *storedMessage) bool {
	margin := m.ExpiryTime - m.AcceptTime - limits.DefaultMessageTTL.Microseconds()
	_, hasMargin := s.findMonotonicTimer(newTimer(0, timerMessage, 0, m.Number))
	return margin == 0 || hasMargin && margin > 0 && margin <= maxConvertedMargin.Microseconds()
}

func (s *State) repairMessages(repair *enginepb.MessageRepair) {
	if repair == nil || !s.root.NeedsMessageRepair {
		return
	}
	for i, sequence := range repair.Sequences {
		if m := s.messages.modifyRecord(sequence); m != nil && m.AcceptTime == 0 && m.Listed && !s.hasExpired(m) {
			m.AcceptTime = repair.AcceptTimes[i]
			m.HasDefaultTtl = s.matchesDefaultTTL(m)
		}
		s.finishCommand()
	}
	s.root.NeedsMessageRepair = !repair.IsComplete
}
