package channel

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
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

// TransferGrant makes the rows and timers of the granted SELECT h refer to successor instead of p.
func (s *State) TransferGrant(p, successor *holds.Participation, h *holds.Hold) {
	s.UpdateGrantRows(p, h, tables.Delete)
	s.UpdateGrantRows(successor, h, tables.Insert)
	if s.tentativeGrants.Contains(newTentativeItem(p, h)) {
		s.tentativeGrants.Delete(newTentativeItem(p, h))
		s.tentativeGrants.Insert(newTentativeItem(successor, h))
	}
}

// AttachWaiter reverses RemoveWaiter, apart from the timers, and repeats the search of h. h may precede other waiters.
func (s *State) AttachWaiter(p *holds.Participation, h *holds.Hold) {
	h.ScanRanks, h.BlockingTimestamp, h.Selectors = nil, 0, ""
	var displaced []holds.Waiter
	for c := range h.VisitCases {
		if first, count := s.waiters.byAddress.GetFirst(s.GetCaseKey(&c)); count > 0 && first.Position > h.Position {
			displaced = append(displaced, first)
		}
		if progress.IsTopic(c.Address) {
			s.addSubscriptionWaiter(c.Address)
		}
	}
	s.waiters.addWaiter(p.GetReference(), h, s.DecodeCases(&h.Request))
	// Only the first waiter of an address may lack a selector.
	for _, waiter := range displaced {
		other, later := s.holds.FindWaiter(waiter)
		cases := s.DecodeCases(&later.Request)
		s.waiters.removeWaiter(waiter.Transaction, later, cases)
		s.waiters.addWaiter(waiter.Transaction, later, cases)
		other.Record.Modified = true
	}
	s.retryReceiver(p, h)
}

// HasCompetitor reports whether another wait has one of the channel keys of the waiter h.
func (s *State) HasCompetitor(h *holds.Hold) bool {
	for c := range h.VisitCases {
		if _, count := s.waiters.byAddress.GetFirst(s.GetCaseKey(&c)); count > 1 && !progress.IsTopic(c.Address) {
			return true
		}
	}
	return false
}

// IsSettled reports whether the SELECT h is finally granted, or waits for a message that does not exist yet.
func (s *State) IsSettled(p *holds.Participation, h *holds.Hold) bool {
	switch {
	case h.Position == 0:
		return !s.tentativeGrants.HasKey(h.Message)
	case h.IsScanning():
		return false
	case !s.tasks.HasTasks(tasks.Backlog) && s.blockedReceivers.GetCount() == 0:
		return true
	}
	for c := range h.VisitCases {
		if m, _, isComplete := s.findMessage(p, h, &c, 0); m != nil || !isComplete {
			return false
		}
	}
	return true
}

// IsShardSettled reports whether no message of shard is undecided or on its way to a waiter or a subscriber.
func (s *State) IsShardSettled(shard int) bool {
	isSettled := true
	if s.fences.GetCount()+s.wakingMessages.GetCount() > 0 {
		s.messages.ScanShard(shard, func(m *StoredMessage) { isSettled = isSettled && !m.Waking && !m.IsPrepared })
	}
	for _, address := range s.subscribedByShard.ListAddresses([]int{shard}) {
		var list enginepb.Subscribers
		s.subscribers.Read(address, &list)
		isSettled = isSettled && !slices.ContainsFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool { return subscriber.NextSequence != 0 })
	}
	return isSettled
}

// RemoveShards deletes the messages and the subscribers of shards, which have no hold any more.
func (s *State) RemoveShards(shards []int) {
	s.deleteExpiredBeyond(0)
	for _, sequence := range s.messages.ListShardNumbers(shards) {
		s.deleteMessage(s.messages.ModifyRecord(sequence))
		s.ReleaseRecords()
	}
	for _, address := range s.subscribedByShard.ListAddresses(shards) {
		s.writeSubscribers(address, &enginepb.Subscribers{})
	}
}

// RemoveSubscriber ends all subscriptions of a removed group.
func (s *State) RemoveSubscriber(group int) {
	for _, address := range s.subscribedByShard.ListAddresses([]int{tables.AllShards}) {
		s.HandleUnsubscribe(group, &enginepb.TopicMessage{Content: &enginepb.MessageContent{Address: address}})
	}
}

// SubscribeForMove gives this group the publications of a topic key whose waiters may move here.
func (s *State) SubscribeForMove(address []byte) {
	s.addSubscriptionWaiter(address)
	s.removeSubscriptionWaiter(address)
}

// awaitsMovingWaiters reports whether the expired message m is a publication that must outlast a move, which may freeze a wait
// of any group on its key. The move lasts for as long as its source has no majority, so keys without a wait keep nothing.
func (s *State) awaitsMovingWaiters(m *StoredMessage) bool {
	if s.GetMovePhase() < core.MoveDraining || !progress.IsTopic(m.Content.Address) {
		return false
	}
	_, waiterCount := s.waiters.byAddress.GetFirst(s.HashAddress(m.Content.Address))
	return m.isCopy() || s.Group == int(s.GetMove().Source) || waiterCount > 0 || s.subscribers.Read(m.Content.Address, &enginepb.Subscribers{})
}

// inheritTopicWait returns the times of h for a topic key that has moved to owner since h began. No move visits the waiters
// of its topics, which may be millions. The previous owner is unknown, so the latest timeout of any applies.
func inheritTopicWait(h *holds.Hold, owner int) holds.TopicWait {
	inherited := holds.TopicWait{Owner: owner}
	for _, w := range h.TopicWaits {
		if w.StartTime != 0 && w.Timeout.Time >= inherited.Timeout.Time {
			inherited.StartTime, inherited.Timeout.Time = w.StartTime, w.Timeout.Time
		}
	}
	if inherited.StartTime == 0 {
		inherited.StartTime, inherited.Timeout.Time = h.StartTime, h.TimeoutTime
	}
	return inherited
}

// FollowMovedTopics lets the present owners of the topic keys of h confirm its timeout, which has passed.
func (s *State) FollowMovedTopics(p *holds.Participation, h *holds.Hold) {
	if s.GetMapChangeCount() == 0 {
		return
	}
	var owners []int
	for c := range h.VisitCases {
		if owner := s.GetOwner(c.Address); progress.IsTopic(c.Address) && owner != s.Group {
			owners = append(owners, owner)
			if h.FindTopicWait(owner) == nil {
				w := inheritTopicWait(h, owner)
				w.IsDue = true
				h.TopicWaits = append(h.TopicWaits, w)
				s.expireTopicWait(p, h, &w)
			}
		}
	}
	h.TopicWaits = slices.DeleteFunc(h.TopicWaits, func(w holds.TopicWait) bool { return !slices.Contains(owners, w.Owner) })
}

func (s *State) writeSubscribers(address []byte, list *enginepb.Subscribers) {
	s.subscribers.Write(address, list)
	s.subscribedByShard.Update(len(list.Subscribers) > 0, address)
}
