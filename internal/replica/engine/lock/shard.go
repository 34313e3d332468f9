package lock

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
)

// DetachHold reverses AddLockHold, and serves no waiter.
func (s *State) DetachHold(p *holds.Participation, h *holds.Hold) {
	var lock enginepb.LockState
	s.removeHolder(&lock, p, h)
	if lock.HoldCount == 0 {
		lock.Reset()
	}
	s.locks.Write(h.Address, &lock)
}

// IsSettled reports whether the lock of h is not being passed on.
func (s *State) IsSettled(h *holds.Hold) bool {
	return !s.hasContinuation(h.Address) && !s.deferredWaiters.HasKey(s.HashAddress(h.Address))
}

// TransferHold makes the rows of h, apart from its timers, refer to successor instead of p.
func (s *State) TransferHold(p, successor *holds.Participation, h *holds.Hold) {
	if h.Position == 0 {
		s.holders.Delete(s.newHolderItem(p, h))
		s.holders.Insert(s.newHolderItem(successor, h))
		return
	}
	isDeferred := s.deferredWaiters.Contains(s.holds.NewWaiter(p, h))
	s.RemoveWaiter(p, h)
	s.AddWaiter(successor, h)
	if isDeferred {
		s.deferredWaiters.Insert(s.holds.NewWaiter(successor, h))
	}
}
