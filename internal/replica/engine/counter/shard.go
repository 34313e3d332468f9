package counter

import "github.com/gendry-freight/reprise/internal/replica/engine/holds"

// TransferWaiter makes the rows of the waiting hold h refer to successor instead of p.
func (s *State) TransferWaiter(p, successor *holds.Participation, h *holds.Hold) {
	s.RemoveWaiter(p, h)
	s.AddWaiter(successor, h)
	if h.BlockingTimestamp == noBlockingTimestamp {
		s.startUndecidedTimer(successor, h)
	}
}
