package channel

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// SubscriptionIdleTimeout keeps a subscription, and its copies, for the next waiter of the same key.
const SubscriptionIdleTimeout = 10 * time.Second

// addSubscriptionWaiter subscribes this group to a topic key when it gets its first waiter.
func (s *State) addSubscriptionWaiter(address []byte) {
	var subscription enginepb.Subscription
	if !s.subscriptions.Read(address, &subscription) {
		subscription.Generation = s.TakeSequence()
		s.sendSubscriptionChange(exchange.KindSubscribe, address, subscription.Generation)
	} else if subscription.WaiterCount == 0 {
		s.idleSubscriptions.Delete(subscription.Generation)
		s.timers.Delete(timers.New(subscription.IdleTimeoutTime, timers.Subscription, 0, subscription.Generation))
		subscription.IdleTimeoutTime = 0
	}
	subscription.WaiterCount++
	s.subscriptions.Write(address, &subscription)
}

func (s *State) removeSubscriptionWaiter(address []byte) {
	var subscription enginepb.Subscription
	s.subscriptions.Read(address, &subscription)
	subscription.WaiterCount--
	if subscription.WaiterCount == 0 {
		subscription.IdleTimeoutTime = s.Root.Time + SubscriptionIdleTimeout.Microseconds()
		s.addIdleSubscription(address, &subscription)
	}
	s.subscriptions.Write(address, &subscription)
}

func (s *State) addIdleSubscription(address []byte, subscription *enginepb.Subscription) {
	s.idleSubscriptions.Put(subscription.Generation, address)
	s.timers.Insert(timers.New(subscription.IdleTimeoutTime, timers.Subscription, 0, subscription.Generation))
}

// EndIdleSubscription is called when a timers.Subscription has fired.
func (s *State) EndIdleSubscription(generation uint64) {
	address, _ := s.idleSubscriptions.Get(generation)
	if s.fences.HasKey(s.HashAddress(address)) || s.IsMoving(keyspace.GetShard(address)) || s.IsMoveTarget(s.Group) {
		// Only this subscription can learn the outcome of a prepared copy. A move may bring waiters, or take the subscribers away.
		var subscription enginepb.Subscription
		s.subscriptions.Read(address, &subscription)
		subscription.IdleTimeoutTime = s.Root.Time + SubscriptionIdleTimeout.Microseconds()
		s.timers.Insert(timers.New(subscription.IdleTimeoutTime, timers.Subscription, 0, generation))
		s.subscriptions.Write(address, &subscription)
		return
	}
	s.idleSubscriptions.Delete(generation)
	s.subscriptions.Delete(address)
	s.DeleteCopies(tasks.NewContinuation(tasks.Copies, address))
	s.sendSubscriptionChange(exchange.KindUnsubscribe, address, generation)
}

// DeleteCopies begins with the latest copy. If a new subscription interrupts it, the remaining copies are therefore the
// first that the owner sends again, and no waiter can skip a publication.
func (s *State) DeleteCopies(c tasks.Continuation) {
	if s.subscriptions.Contains(c.Address) {
		return
	}
	copies := &s.listed.copies
	item, exists := copies.SeekBefore(messageRow{key: s.HashAddress(c.Address), rank: math.MaxUint64})
	for ; exists; item, exists = copies.SeekBefore(item) {
		m := s.messages.FindRecord(item.message)
		if !bytes.Equal(m.Content.Address, c.Address) {
			continue
		}
		if !s.TakeWork(1) {
			s.tasks.DeferContinuation(c)
			return
		}
		s.deleteMessage(m)
	}
}

// findCopy returns this group's copy of the publication with the given sequence at its owner, or nil.
func (s *State) findCopy(address []byte, sequence uint64) *StoredMessage {
	copies := &s.listed.copies
	item, exists := copies.SeekKey(s.HashAddress(address), sequence)
	for ; exists && item.rank == sequence; item, exists = copies.Seek(item.getSuccessor()) {
		if m := s.messages.FindRecord(item.message); bytes.Equal(m.Content.Address, address) {
			return m
		}
	}
	return nil
}

func (s *State) sendSubscriptionChange(kind enginepb.GroupMessageKind, address []byte, generation uint64) {
	topic := &enginepb.TopicMessage{Generation: generation, Content: &enginepb.MessageContent{Address: address}}
	change, owner := &exchange.Message{Kind: kind, Topic: topic}, s.GetOwner(address)
	if kind == exchange.KindSubscribe && owner != s.Group {
		change.StartTime = s.GetIssueTime()
	}
	s.exchange.SendMessage(owner, change)
}

// HandleSubscribe adds source as a subscriber, and sends it the retained publications.
func (s *State) HandleSubscribe(source int, message *exchange.Message) {
	request := message.Topic
	c := tasks.NewContinuation(tasks.Publications, request.Content.Address)
	c.Group = uint32(source)
	var list enginepb.Subscribers
	s.subscribers.Read(c.Address, &list)
	added := &enginepb.Subscriber{Group: c.Group, Generation: request.Generation, NextSequence: 1, StartTime: s.ConvertIssueTime(message.StartTime)}
	s.listExpiredMessages(c.Address, added.StartTime)
	if s.IsMoveTarget(source) {
		added.StartTime = 0 // Its waiters have begun in another group.
	}
	list.Subscribers = append(list.Subscribers, added)
	s.writeSubscribers(c.Address, &list)
	s.SendRetainedPublications(c)
}

// SendRetainedPublications lets a new subscriber catch up, also with what is published meanwhile.
func (s *State) SendRetainedPublications(c tasks.Continuation) {
	var list enginepb.Subscribers
	s.subscribers.Read(c.Address, &list)
	for _, subscriber := range list.Subscribers {
		if subscriber.Group == c.Group && subscriber.NextSequence != 0 {
			subscriber.NextSequence = s.sendPublicationsFrom(c, subscriber)
			s.writeSubscribers(c.Address, &list)
		}
	}
}

func (s *State) sendPublicationsFrom(c tasks.Continuation, subscriber *enginepb.Subscriber) (nextSequence uint64) {
	originals := &s.listed.originals
	item, exists := originals.SeekKey(s.HashAddress(c.Address), subscriber.NextSequence)
	for ; exists; item, exists = originals.Seek(item.getSuccessor()) {
		m := s.messages.FindRecord(item.message)
		if !bytes.Equal(m.Content.Address, c.Address) {
			continue // After a move, a key with the same hash can have the same rank.
		}
		if !s.TakeWork(1) {
			s.tasks.DeferContinuation(c)
			return item.rank
		}
		// The TTL counts as of the subscription.
		if !s.hasExpired(m) || s.precedesExpiry(subscriber.StartTime, m) {
			s.UsedWork += s.GetByteWork(m.Content.SizeVT())
			s.sendPublication(subscriber, m)
		}
	}
	return 0
}

// HandleUnsubscribe removes source from the subscribers.
func (s *State) HandleUnsubscribe(source int, request *enginepb.TopicMessage) {
	var list enginepb.Subscribers
	s.subscribers.Read(request.Content.Address, &list)
	list.Subscribers = slices.DeleteFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool {
		return int(subscriber.Group) == source
	})
	s.writeSubscribers(request.Content.Address, &list)
}

// hasReachedPublication reports whether subscriber will not get m by catching up.
func hasReachedPublication(subscriber *enginepb.Subscriber, m *StoredMessage) bool {
	return subscriber.NextSequence == 0 || subscriber.NextSequence > m.getSequence()
}

// forwardPublication sends a new, prepared or committed publication once to each subscribed group.
func (s *State) forwardPublication(m *StoredMessage) {
	var list enginepb.Subscribers
	s.subscribers.Read(m.Content.Address, &list)
	for _, subscriber := range list.Subscribers {
		if hasReachedPublication(subscriber, m) {
			s.sendPublication(subscriber, m)
		}
	}
}

// forwardDiscard tells the groups with a copy of m to delete it.
func (s *State) forwardDiscard(m *StoredMessage) {
	var list enginepb.Subscribers
	s.subscribers.Read(m.Content.Address, &list)
	for _, subscriber := range list.Subscribers {
		if hasReachedPublication(subscriber, m) {
			s.exchange.SendMessage(int(subscriber.Group), &exchange.Message{Kind: exchange.KindPublication, Topic: &enginepb.TopicMessage{
				Generation: subscriber.Generation, Content: &enginepb.MessageContent{Address: m.Content.Address},
				Sequence: m.getSequence(), IsDiscarded: true,
			}})
		}
	}
}

func (s *State) sendPublication(subscriber *enginepb.Subscriber, m *StoredMessage) {
	publication := &enginepb.TopicMessage{
		Generation: subscriber.Generation, Content: m.Content, Sequence: m.getSequence(), ExpiryTime: m.ExpiryTime,
		AcceptTime: m.AcceptTime, HasDefaultTtl: m.HasDefaultTtl, IsPrepared: m.IsPrepared,
	}
	if !m.IsPrepared {
		expiry := s.timers.FindDueTime(timers.New(m.ExpiryTime, timers.Message, 0, m.Number))
		publication.RemainingTtl, publication.MonotonicTime = s.GetDelay(expiry), expiry.MonotonicTime
	}
	s.exchange.SendMessage(int(subscriber.Group), &exchange.Message{Kind: exchange.KindPublication, Topic: publication})
}

// HandlePublication keeps a copy for later waiters and wakes the present ones.
func (s *State) HandlePublication(source int, publication *enginepb.TopicMessage) {
	var subscription enginepb.Subscription
	s.subscriptions.Read(publication.Content.Address, &subscription)
	if subscription.Generation != publication.Generation {
		return
	}
	if previous := s.findCopy(publication.Content.Address, publication.Sequence); previous != nil {
		if !previous.IsPrepared && !publication.IsDiscarded {
			return // An earlier subscription has left the copy.
		}
		s.fences.Delete(s.newFence(previous))
		s.deleteMessage(previous)
		s.scheduleKeyTurn(s.HashAddress(publication.Content.Address))
	}
	if publication.IsDiscarded {
		return
	}
	m := s.messages.CreateRecord(s.TakeSequence())
	m.Content, m.AcceptTime, m.OriginSequence = addOrigin(publication.Content, source, publication.Sequence), publication.AcceptTime, publication.Sequence
	if publication.IsPrepared {
		m.IsPrepared = true
		s.setListed(m, true)
		s.fences.Insert(s.newFence(m))
		return
	}
	m.ExpiryTime = s.timers.StartDuration(publication.RemainingTtl, timers.Message, m.Number)
	m.OriginExpiryTime, m.OriginMonotonicTime = publication.ExpiryTime, publication.MonotonicTime
	m.HasDefaultTtl, m.AwaitsOwner = publication.HasDefaultTtl, source != s.Group
	s.setListed(m, true)
	s.startWakeUp(m)
}

// HasEarlyPublication reports whether one of the encoded cases matches the copy of a publication before the cuts of c.
func (s *State) HasEarlyPublication(c *enginepb.Cancellation, cases []byte) bool {
	copies := &s.listed.copies
	for selected := range (&progress.Request{Cases: cases}).VisitCases {
		item, exists := copies.SeekKey(s.HashAddress(selected.Address), uint64(selected.AfterSequence)+1)
		for ; exists; item, exists = copies.Seek(item.getSuccessor()) {
			m := s.messages.FindRecord(item.message)
			if isLatePublication(c, m) && bytes.Equal(m.Content.Address, selected.Address) {
				break // So are those that follow it.
			}
			s.UsedWork++
			if progress.MatchesCase(m.Content, &selected) {
				return true
			}
		}
	}
	return false
}

// HasUnsentPublication reports whether a subscription of home to a topic key of requested has not caught up with cut.
func (s *State) HasUnsentPublication(home int, requested *progress.Request, cut *enginepb.GroupCut) bool {
	mayBeEarly := func(address []byte, sequence uint64) bool {
		item, exists := s.listed.originals.SeekKey(s.HashAddress(address), sequence)
		return sequence <= cut.PublicationSequence || exists && s.messages.FindRecord(item.message).Content.Origin != 0
	}
	for c := range requested.VisitCases {
		var list enginepb.Subscribers
		s.subscribers.Read(c.Address, &list)
		if slices.ContainsFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool {
			return int(subscriber.Group) == home && subscriber.NextSequence != 0 && mayBeEarly(c.Address, subscriber.NextSequence)
		}) {
			return true
		}
	}
	return false
}
