package counter

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A reservation that would fail first waits for the transactions that are prepared on its counter. The home group does
// not prepare. It marks the counters of its finished transactions instead, and those delay it too. A
// transaction of another group that awaits intents has no mark, so a reservation waits for it only once it has committed.
//
// An unreachable participant can keep a transaction undecided. It had not committed at the time of the request, so a
// refusal is correct too, and follows after maxUndecidedWait. While a counter has a mark that is that old, its later
// reservations wait for no mark, because each new one may belong to the same outage.

const (
	// noBlockingTimestamp is the BlockingTimestamp of a reservation that waits only for marks. It is in
	// State.undecidedWaiters, so that it delays no read and no other reservation.
	noBlockingTimestamp = -1
	maxUndecidedWait    = time.Second
	// MaxSummedMarks bounds the work of awaitsUndecided.
	MaxSummedMarks = 64
)

// InsertMarks gives each mark an upper bound of the amount that the outcome of p can make available.
func (s *State) InsertMarks(p *holds.Participation, sequence uint64) {
	for i := range p.Effects {
		if e := &p.Effects[i]; e.Kind == progress.EffectAdd && e.Delta > 0 {
			s.marks.addAmount(e.Address, sequence, e.Delta)
		}
	}
	for _, h := range p.Holds {
		if h.IsReservation() {
			s.marks.addAmount(h.Address, sequence, h.Amount)
		}
	}
}

// DeleteMarks reverses InsertMarks.
// PrefetchMarks prepares for InsertMarks and DeleteMarks on addresses.
func (s *State) PrefetchMarks(addresses []memory.HashedKey) {
	var counters [2 * tables.PrefetchBatchSize]*counterMarks
	addresses = addresses[:min(len(addresses), len(counters))]
	for i := range addresses {
		counters[i] = s.marks.counters.GuessValue(addresses[i].Hash)
	}
	for _, c := range counters[:len(addresses)] {
		if c != nil {
			s.Prefetches.Add(memory.GetRegion(c))
		}
	}
	s.Prefetches.Flush()
}

func (s *State) DeleteMarks(p *holds.Participation, sequence uint64) {
	for address := range p.VisitAffectedAddresses {
		if keyspace.GetKind(address) == keyspace.Counter {
			s.marks.deleteMark(address, sequence)
		}
	}
}

// UnmarkUndecided follows the release of the holds of p, whose home is this group. sequence is that of its marks, or zero.
func (s *State) UnmarkUndecided(p *holds.Participation, sequence uint64) {
	// An unfinished transaction has no marks, but its released reservations may cover a waiter.
	if sequence == 0 && !s.MayCoverWaiters() {
		return
	}
	s.DeleteMarks(p, sequence)
	if s.HasWaiters() {
		s.ResumeAffectedWaiters(p)
	}
}

// ResumeAffectedWaiters serves the waiters of each address that the outcome of p may have changed.
func (s *State) ResumeAffectedWaiters(p *holds.Participation) {
	for address := range p.VisitAffectedAddresses {
		s.ResumeBlockedWaiters(tasks.NewContinuation(tasks.BlockedWaiters, address))
	}
}

// awaitsUndecided reports whether h is a reservation, and the transactions of this group that had finished before its
// request may make missingAmount available.
func (s *State) awaitsUndecided(h *holds.Hold, missingAmount int64) bool {
	if h.Kind != progress.OperationReserve || h.Amount < 0 {
		return false
	}
	counter := s.marks.findCounter(h.Address)
	if counter == nil || counter.getSum() < missingAmount {
		return false
	}
	// A waiter with noBlockingTimestamp has its own timer.
	if h.BlockingTimestamp != noBlockingTimestamp && counter.getFirstSequence() < s.Root.FirstAwaitedMark {
		return false
	}
	count := 0
	for mark := range counter.visitMarks {
		if h.Position != 0 && mark.sequence >= h.Position {
			break
		}
		missingAmount, count = missingAmount-int64(mark.amount), count+1
		if missingAmount <= 0 || count == MaxSummedMarks {
			return true
		}
	}
	return false
}

// moveToUndecidedWaiters is called for a waiting reservation that no prepare blocks.
func (s *State) moveToUndecidedWaiters(p *holds.Participation, h *holds.Hold) {
	s.blockedWaiters.Delete(s.holds.NewWaiter(p, h))
	s.updateBlockedAmount(h, tables.Delete)
	h.BlockingTimestamp, p.Record.Modified = noBlockingTimestamp, true
	s.undecidedWaiters.Insert(s.holds.NewWaiter(p, h))
	s.updateUndecidedAmount(h, tables.Insert)
	s.startUndecidedTimer(p, h)
}

func (s *State) startUndecidedTimer(p *holds.Participation, h *holds.Hold) {
	s.timers.Insert(timers.New(s.Root.Time+maxUndecidedWait.Microseconds(), timers.UndecidedWait, h.ID, p.GetReference()))
}

// ExpireUndecidedWait answers a reservation if it still waits for marks. p may be nil.
func (s *State) ExpireUndecidedWait(p *holds.Participation, operationID uint32) {
	if h := p.FindHold(operationID); h != nil && h.Position != 0 && !s.tryCommittedValue(p, h, h.BlockingTimestamp) {
		s.Root.FirstAwaitedMark = max(s.Root.FirstAwaitedMark, h.Position)
		s.answerWithoutGrant(p, h)
	}
}

// updateUndecidedAmount inserts or deletes the item of h in State.undecidedAmounts, if it waits only for marks.
func (s *State) updateUndecidedAmount(h *holds.Hold, action tables.Action) {
	if h.BlockingTimestamp == noBlockingTimestamp {
		s.undecidedAmounts.Update(action, waitingAmount{addressKey: hashAddressUniquely(h.Address), amount: uint64(h.Amount), position: h.Position})
	}
}

// resumeWaitersByAmount grants the smallest reservations that wait for marks, and refuses the largest. It visits two
// blocked ones at most, however many there are.
func (s *State) resumeWaitersByAmount(c tasks.Continuation) (hasBudget bool) {
	key, addressHash := hashAddressUniquely(c.Address), s.HashAddress(c.Address)
	for _, isAscending := range [...]bool{true, false} {
		for {
			item, exists := s.undecidedAmounts.SeekKey(key, 0)
			if !exists {
				return true
			}
			if !isAscending {
				item, _ = s.undecidedAmounts.SeekBefore(waitingAmount{addressKey: key, amount: math.MaxUint64})
			}
			if !s.HasWork() {
				s.tasks.DeferContinuation(c)
				return false
			}
			waiter, _ := s.undecidedWaiters.SeekKey(addressHash, item.position)
			if p, h := s.holds.FindWaiter(waiter); !s.tryCommittedValue(p, h, h.BlockingTimestamp) {
				break
			}
			s.UsedWork++
		}
	}
	return true
}
