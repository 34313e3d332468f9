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
