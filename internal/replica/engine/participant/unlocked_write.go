package participant

import (
	"bytes"
	"encoding/binary"

	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A map entry has the value of its last write in the order of accounts.Change.Compare. Without locks, the commits arrive in
// any order. But one can precede an applied write only if it was already prepared then, because that write has raised the
// clock. So State.lastWrites has the position of the present value only while transactions are prepared on its entry.
// Stored values carry no timestamp, a deletion leaves nothing, and a settled state has no such rows to export.

// awaitsEarlierWrites reports whether a write among effects must wait for a barrier, or for the end of an
// exchange.WriteLease. A timers.OverflowCheck fires after the first of these.
//
// The home of a prepared write may have reported its commit, at a timestamp above this group's clock. A write that was
// started after that report must get a higher one. That holds by itself for transactions of one home.
func (s *State) awaitsEarlierWrites(p *holds.Participation, effects []progress.Effect) bool {
	s.stopLeaseTimer(p)
	for i := range effects {
		if e := &effects[i]; len(e.GetWriterID()) > 0 {
			if p.OverflowCheck.Clock == 0 {
				p.OverflowCheck.Clock = s.Root.Clock
			}
			mayCommitBy := func(home int, clock int64) bool {
				return home != p.Home && s.Root.Clock < s.exchange.GetWriteLeaseEnd(home, clock) && s.exchange.MayCommitBy(home, clock)
			}
			if prepared, exists := s.accounts.GetAccount(e.Address).FindBlockingPrepare(p.OverflowCheck.Clock, mayCommitBy); exists {
				home, _ := core.SplitReference(prepared)
				s.exchange.AwaitBarrier(home, p.OverflowCheck.Clock, timers.OverflowCheck, 0, p.GetReference())
				s.timers.Insert(newLeaseTimer(p, s.Root.Streams[home].WriteLeaseEnd))
				return true
			}
		}
	}
	return false
}

func newLeaseTimer(p *holds.Participation, minTime int64) timers.Timer {
	return timers.New(max(minTime, p.OverflowCheck.Clock+exchange.WriteLease), timers.OverflowCheck, 0, p.GetReference())
}

// stopLeaseTimer only saves work, because a needless timers.OverflowCheck has no effect. It leaves that of an extended lease.
func (s *State) stopLeaseTimer(p *holds.Participation) {
	if p.OverflowCheck.Clock != 0 {
		s.timers.Delete(newLeaseTimer(p, 0))
	}
}

// applyWrite stores the value of change in a, unless a has that of a later write.
func (s *State) applyWrite(p *holds.Participation, a *accounts.Account, change accounts.Change) {
	last, hasLast := s.findLastWrite(change.Address)
	if hasLast {
		// A read may have sampled this value without its position.
		last.Value = s.accounts.LoadValue(a)
		last.PreviousValue, change.PreviousValue = last.Value, last.Value
		*s.changes = append(*s.changes, last)
	}
	if hasLast && change.Compare(&last) < 0 {
		*s.changes = append(*s.changes, change)
		return
	}
	previous, hasPrevious := s.accounts.SetValue(a, change.Value)
	change.PreviousValue, change.LacksPreviousValue = previous, !hasPrevious
	*s.changes = append(*s.changes, change)
	otherPreparedCount := a.GetPreparedCount()
	if p.PrepareTimestamp != 0 {
		otherPreparedCount--
	}
	if hasLast || otherPreparedCount > 0 {
		s.lastWrites.Put(change.Address, append(tables.AppendWord(nil, change.Timestamp), change.WriterID...))
	}
}

func (s *State) findLastWrite(address []byte) (last accounts.Change, exists bool) {
	if s.lastWrites.GetCount() == 0 {
		return last, false
	}
	stored, exists := s.lastWrites.Get(address)
	if exists {
		last = accounts.Change{Address: address, Timestamp: int64(binary.LittleEndian.Uint64(stored)), WriterID: bytes.Clone(stored[8:])}
	}
	return last, exists
}

// trimLastWrite is called when a prepare on a has ended.
func (s *State) trimLastWrite(a *accounts.Account) {
	if a.GetPreparedCount() == 0 && s.lastWrites.GetCount() > 0 {
		s.lastWrites.Delete(a.Address)
	}
}

// checkLastWrites requires a prepare for each row.
func (s *State) checkLastWrites(c *core.Checker) {
	s.lastWrites.Scan(func(address, _ []byte) {
		c.Require(s.accounts.PeekAccount(address).GetPreparedCount() > 0, "%s has a last write, but no prepare", core.DescribeAddress(address))
	})
}
