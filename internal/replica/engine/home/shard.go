package home

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
)

// AppendShards appends the shard of the ID, and those of the holds and effects in this group.
func (t *Transaction) AppendShards(shards []int) []int {
	return t.local.AppendShards(append(shards, keyspace.GetTransactionShard(t.Id)))
}

// RemoveShard deletes the settled transactions of shard without an outcome. It first passes the participation of each
// transaction with a row in shard to removeHolds.
func (s *State) RemoveShard(shard int, removeHolds func(p *holds.Participation, removesTransaction bool)) {
	for _, number := range s.transactions.ListNumbers(shard) {
		t := s.transactions.ModifyRecord(number)
		isInShard := keyspace.GetTransactionShard(t.Id) == shard
		removeHolds(&t.local, isInShard)
		if isInShard {
			s.removeTransaction(t)
		}
		s.ReleaseRecords()
	}
}

func (s *State) removeTransaction(t *Transaction) {
	for timer := range t.visitTimers {
		s.timers.DeleteTimer(timer)
	}
	s.deleteAllDeadlines(t)
	if t.Cancellation != nil {
		s.Root.CancellationCount--
	}
	if t.IsHeld() {
		s.catalog.GetDeployment(t.Deployment).HeldTransactionCount--
		s.quarantined.Delete(t.Number)
	}
	s.deleteTransaction(t)
	s.ended.addTransaction(t)
}
