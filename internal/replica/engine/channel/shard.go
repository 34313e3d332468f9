package channel

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// AppendShards appends that of the message's key. A copy belongs to its group, and to no shard.
func (m *StoredMessage) AppendShards(shards []int) []int {
	if m.isCopy() {
		return shards
	}
	return append(shards, keyspace.GetShard(m.Content.Address))
}

// UpdateGrantRows inserts or deletes the rows and timers of a granted SELECT that is not tentative.
func (s *State) UpdateGrantRows(p *holds.Participation, h *holds.Hold, action tables.Action) {
	updateTimer := s.timers.Insert
	if action == tables.Delete {
		updateTimer = s.timers.Delete
	}
	if h.StartTime != 0 {
		updateTimer(timers.New(h.StartTime, timers.HeldMessage, h.ID, p.GetReference()))
	}
	if h.DefersTimeouts() {
		updateTimer(timers.New(h.Amount, timers.Deferral, h.ID, p.GetReference()))
		s.updateWithdrawableGrant(p.GetReference(), s.messages.FindRecord(h.Message), action)
	}
}

// AttachWaiter reverses RemoveWaiter for a waiter that is neither blocked nor scanning, apart from its timers.
func (s *State) AttachWaiter(p *holds.Participation, h *holds.Hold) {
	s.IndexHold(p, h)
	for c := range h.VisitCases {
		if progress.IsTopic(c.Address) {
			s.addSubscriptionWaiter(c.Address)
		}
	}
}

// RemoveShard deletes the messages and the subscribers of shard, which has no hold any more.
func (s *State) RemoveShard(shard int) {
	for _, sequence := range s.messages.ListNumbers(shard) {
		s.deleteMessage(s.messages.ModifyRecord(sequence))
		s.ReleaseRecords()
	}
	for _, address := range s.subscribedByShard.ListAddresses(shard) {
		s.writeSubscribers(address, &enginepb.Subscribers{})
	}
}

func (s *State) writeSubscribers(address []byte, list *enginepb.Subscribers) {
	s.subscribers.Write(address, list)
	s.subscribedByShard.Update(len(list.Subscribers) > 0, address)
}
