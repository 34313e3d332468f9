package counter

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// RequestCommittedValue serves a reservation or an unlocked read. A transaction with a prepare or an intent on the
// address may already be acknowledged as committed, so a read, or a reservation that would fail, first
// waits for those. undecided.go covers the transactions of this group.
// A read that exceeds the entry's budget waits for a task.
func (s *State) RequestCommittedValue(p *holds.Participation, h *holds.Hold) {
	isDeferred, arrivalClock := s.accounts.MustDeferLoad(h.Address), s.Root.Clock
	if !isDeferred && s.tryCommittedValue(p, h, arrivalClock) {
		return
	}
	h.Position, h.BlockingTimestamp = s.TakeSequence(), arrivalClock
	p.InsertHold(h)
	s.AddWaiter(p, h)
	if isDeferred {
		s.tasks.DeferContinuation(tasks.NewContinuation(tasks.BlockedWaiters, h.Address))
	} else if !s.awaitsRemoteCommits(s.accounts.GetAccount(h.Address), h.BlockingTimestamp) {
		s.moveToUndecidedWaiters(p, h)
	}
}

// tryCommittedValue answers the hold unless it has to wait for a commit that may precede blockingTimestamp.
func (s *State) tryCommittedValue(p *holds.Participation, h *holds.Hold, blockingTimestamp int64) bool {
	a := s.accounts.GetAccount(h.Address)
	s.accounts.AssertValid(a)
	if h.Kind == progress.OperationReserve && h.Amount >= 0 && h.Amount <= a.Amount-a.Reserved {
		a.Reserved += h.Amount
		s.RemoveWaiter(p, h)
		p.GrantHold(h, 0)
		s.holds.AnswerHold(p, h, s.NewChoice(), 0)
		return true
	}
	if s.awaitsRemoteCommits(a, blockingTimestamp) || s.awaitsUndecided(h, h.Amount-(a.Amount-a.Reserved)) {
		return false
	}
	s.answerWithoutGrant(p, h)
	return true
}

// answerWithoutGrant answers a read, or refuses a reservation.
func (s *State) answerWithoutGrant(p *holds.Participation, h *holds.Hold) {
	choice := s.NewChoice()
	if h.Kind == progress.OperationReserve {
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS
	} else {
		a := s.accounts.GetAccount(h.Address)
		choice.Number, choice.Value = a.Amount, s.accounts.LoadValue(a)
	}
	s.RemoveWaiter(p, h)
	p.DropHold(h)
	s.holds.AnswerHold(p, h, choice, 0)
}

// ResumeBlockedWaiters answers the reservations and reads of c.Address that no longer have to wait.
func (s *State) ResumeBlockedWaiters(c tasks.Continuation) {
	if hasBudget := s.resumeWaiterQueue(c, &s.undecidedWaiters); hasBudget {
		s.resumeWaiterQueue(c, &s.blockedWaiters)
	}
}

// resumeWaiterQueue stops at the first waiter on address that is still blocked: the later ones have blocking
// timestamps at least as high, and follow the same marks. A later reservation may need a smaller amount, so
// blockedWaiters is then searched by amount. undecidedWaiters is searched to the end of the scan budget first.
func (s *State) resumeWaiterQueue(c tasks.Continuation, queue *tables.Set[holds.Waiter]) (hasBudget bool) {
	if queue.GetCount() == 0 {
		return true
	}
	addressHash := s.HashAddress(c.Address)
	item, exists := queue.SeekKey(addressHash, 0)
	for ; exists; item, exists = queue.SeekKey(addressHash, item.Position+1) {
		if !s.MayLoad() {
			s.tasks.DeferContinuation(c)
			return false
		}
		p, h := s.holds.FindWaiter(item)
		if !bytes.Equal(h.Address, c.Address) {
			continue
		}
		if !s.TakeWork(1) {
			s.tasks.DeferContinuation(c)
			return false
		}
		if s.tryCommittedValue(p, h, h.BlockingTimestamp) {
			continue
		}
		if queue == &s.undecidedWaiters {
			s.UsedWork-- // A continuation starts at the first waiter, so blocked waiters must not cause one.
			if !s.TakeSeeks(MaxSummedMarks) {
				return s.resumeWaitersByAmount(c)
			}
			continue
		}
		if s.awaitsRemoteCommits(s.accounts.GetAccount(h.Address), h.BlockingTimestamp) {
			return s.grantCoveredReservations(c)
		}
		s.moveToUndecidedWaiters(p, h)
	}
	return true
}

// grantCoveredReservations grants the reservations of blockedWaiters that the free amount of c.address covers, the
// smallest first. It visits no other waiter.
func (s *State) grantCoveredReservations(c tasks.Continuation) (hasBudget bool) {
	key, addressHash := hashAddressUniquely(c.Address), s.HashAddress(c.Address)
	for {
		item, exists := s.blockedAmounts.SeekKey(key, 0)
		if a := s.accounts.GetAccount(c.Address); !exists || int64(item.amount) > a.Amount-a.Reserved {
			return true
		}
		waiter, _ := s.blockedWaiters.SeekKey(addressHash, item.position)
		if p, h := s.holds.FindWaiter(waiter); !s.tryCommittedValue(p, h, h.BlockingTimestamp) {
			return true
		}
		// The grant precedes its charge, so that each continuation makes progress after the charge for the first waiter.
		if !s.TakeWork(1) {
			s.tasks.DeferContinuation(c)
			return false
		}
	}
}

// MayCoverWaiters reports whether the release of an unfinished transaction's reservation has to resume its counter's
// waiters.
func (s *State) MayCoverWaiters() bool {
	return s.undecidedWaiters.GetCount()+s.blockedAmounts.GetCount() > 0
}

// HasWaiters reports whether any reservation or read waits for the outcome of a transaction.
func (s *State) HasWaiters() bool {
	return s.undecidedWaiters.GetCount()+s.blockedWaiters.GetCount() > 0
}

func (s *State) getWaiterQueue(h *holds.Hold) *tables.Set[holds.Waiter] {
	if h.BlockingTimestamp == noBlockingTimestamp {
		return &s.undecidedWaiters
	}
	return &s.blockedWaiters
}

// AddWaiter queues h. The entry that answers it may not name its address, so the account is retained.
func (s *State) AddWaiter(p *holds.Participation, h *holds.Hold) {
	s.getWaiterQueue(h).Insert(s.holds.NewWaiter(p, h))
	s.updateUndecidedAmount(h, tables.Insert)
	s.IndexHold(h)
	s.accounts.GetAccount(h.Address).Retain()
}

// RemoveWaiter takes h out of its queues if it is waiting.
func (s *State) RemoveWaiter(p *holds.Participation, h *holds.Hold) {
	if h.Position != 0 {
		s.getWaiterQueue(h).Delete(s.holds.NewWaiter(p, h))
		s.holds.StopWaitTimers(p, h)
		s.updateUndecidedAmount(h, tables.Delete)
		s.updateBlockedAmount(h, tables.Delete)
		s.accounts.GetAccount(h.Address).Release()
	}
}

// IndexHold adds a hold of any kind to the derived indexes.
func (s *State) IndexHold(h *holds.Hold) { s.updateBlockedAmount(h, tables.Insert) }

// ReleaseHold frees the amount of h, which is in no queue. The caller resumes the waiters.
func (s *State) ReleaseHold(h *holds.Hold) {
	if h.IsReservation() {
		s.accounts.GetAccount(h.Address).Reserved -= h.Amount
	}
}

// RemoveHold gives up h before the outcome of its transaction.
func (s *State) RemoveHold(p *holds.Participation, h *holds.Hold) {
	p.RemoveHold(h)
	s.RemoveWaiter(p, h)
	s.ReleaseHold(h)
	if h.IsReservation() && s.MayCoverWaiters() {
		s.ResumeBlockedWaiters(tasks.NewContinuation(tasks.BlockedWaiters, h.Address))
	}
}

// updateBlockedAmount inserts or deletes the row of h in blockedAmounts, if h is a reservation that waits for a prepare.
func (s *State) updateBlockedAmount(h *holds.Hold, action tables.Action) {
	if h.Kind == progress.OperationReserve && h.Position != 0 && h.Amount >= 0 && h.BlockingTimestamp != noBlockingTimestamp {
		s.blockedAmounts.Update(action, waitingAmount{addressKey: hashAddressUniquely(h.Address), amount: uint64(h.Amount), position: h.Position})
	}
}

// ResumeAllBlockedWaiters visits State.blockedWaiters from firstHash on. Another address with an equal hash is resumed by
// a later barrier or by the outcome.
func (s *State) ResumeAllBlockedWaiters(firstHash uint64) {
	item, exists := s.blockedWaiters.Seek(holds.Waiter{Key: firstHash})
	for ; exists; item, exists = s.blockedWaiters.Seek(holds.Waiter{Key: item.Key, Position: math.MaxUint64}) {
		if !s.HasWork() {
			s.tasks.Add(tasks.New(tasks.AllBlockedWaiters, item.Key, 0))
			return
		}
		_, h := s.holds.FindWaiter(item)
		s.ResumeBlockedWaiters(tasks.NewContinuation(tasks.BlockedWaiters, h.Address))
		s.UsedWork++
	}
}

// hashAddressUniquely is a cryptographic hash, so that its users need not compare addresses.
func hashAddressUniquely(address []byte) uint64 {
	digest := sha256.Sum256(address)
	return binary.LittleEndian.Uint64(digest[:])
}
