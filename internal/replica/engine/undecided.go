package engine

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A reservation that would fail first waits for the transactions that are prepared on its counter. The home group does
// not prepare. From format version 4 on it marks the counters of its finished transactions instead, so that the answer
// does not depend on the home of such a transaction.

// markUndecided is called when the program of t has ended with effects.
func (s *State) markUndecided(t *Transaction) {
	if s.HasVersion4() {
		t.Ending.Sequence = s.takeSequence()
		s.updateUndecidedItems(t, (*memory.Set).Insert)
	}
}

func (s *State) updateUndecidedItems(t *Transaction, update func(*memory.Set, memory.Item)) {
	for address := range t.local.visitAffectedAddresses {
		if keyspace.GetKind(address) == keyspace.Counter {
			update(&s.undecidedAccounts, memory.Item{Key: getFenceKey(address), Rank: t.Ending.Sequence})
		}
	}
}

// unmarkUndecided follows the release of the local holds of t.
func (s *State) unmarkUndecided(t *Transaction) {
	if t.Ending.Sequence == 0 {
		return
	}
	s.updateUndecidedItems(t, (*memory.Set).Delete)
	t.Ending.Sequence = 0
	for address := range t.local.visitAffectedAddresses {
		s.resumeBlockedWaiters(s.newContinuation(timerBlockedWaiters, address))
	}
}

// awaitsUndecided reports whether h waits for a transaction of this group that had finished before its request. A read
// does so only if it is queued anyway, so that the waiters of an address become ready in their order.
func (s *State) awaitsUndecided(h *hold) bool {
	if h.position == 0 && h.kind != operationReserve {
		return false
	}
	first, exists := s.undecidedAccounts.SeekKey(getFenceKey(h.address), 0)
	return exists && (h.position == 0 || first.Rank < h.position)
}
