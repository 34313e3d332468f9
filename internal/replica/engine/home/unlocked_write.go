package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// This file has the home's side of exchange.WriteLease.

// recordUnlockedWriteOwners is called when the program of t has ended. owners has the group of each effect.
func (s *State) recordUnlockedWriteOwners(t *Transaction, effects []progress.Effect, owners []int) {
	for i, owner := range owners {
		if owner != s.Group && len(effects[i].GetWriterID()) > 0 && !slices.Contains(t.Ending.UnlockedWriteOwners, uint32(owner)) {
			t.Ending.UnlockedWriteOwners = append(t.Ending.UnlockedWriteOwners, uint32(owner))
			t.Ending.WriteLeaseEnd = s.Root.Clock + exchange.WriteLease
		}
	}
}

func (t *Transaction) exceedsWriteLease(timestamp int64) bool {
	return len(t.Ending.UnlockedWriteOwners) > 0 && timestamp > t.Ending.WriteLeaseEnd
}

// renewWriteLease is called when t is otherwise ready to commit. The lease doubles with each further renewal, so that t
// also commits over slow links.
func (s *State) renewWriteLease(t *Transaction) {
	t.Ending.WriteLeaseEnd = s.Root.Clock + exchange.WriteLease<<min(t.Ending.WriteLeaseRenewalCount, maxWithdrawalShift)
	t.Ending.WriteLeaseRenewalCount++
	t.Ending.Awaited = append(t.Ending.Awaited, t.Ending.UnlockedWriteOwners...)
	for _, owner := range t.Ending.UnlockedWriteOwners {
		request := s.exchange.NewMessage(exchange.KindExpire, t.Number)
		request.OperationID, request.Timestamp = exchange.WriteLeaseOperation, t.Ending.WriteLeaseEnd
		s.exchange.SendMessage(int(owner), request)
	}
}

// HandleRenewedWriteLease records the confirmation of source.
func (s *State) HandleRenewedWriteLease(source int, number uint64) {
	if t := s.expireOrModifyTransaction(number); t != nil && t.Phase == phaseFinished && t.Ending.WriteLeaseRenewalCount > 0 {
		t.removeAwaited(source)
		s.commitIfReady(t)
	}
}
