package engine

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// subscriptionIdleTimeout keeps a subscription, and its copies, for the next waiter of the same key.
const subscriptionIdleTimeout = 10 * time.Second

// addSubscriptionWaiter subscribes this group to a topic key when it gets its first waiter.
func (s *State) addSubscriptionWaiter(address []byte) {
	var subscription enginepb.Subscription
	if !loadRecord(&s.subscriptions, address, &subscription) {
		subscription.Generation = s.takeSequence()
		s.sendSubscriptionChange(kindSubscribe, address, subscription.Generation)
	} else if subscription.WaiterCount == 0 {
		var key numberKey
		s.idleSubscriptions.Delete(key.encodeKey(subscription.Generation))
		s.timers.Delete(newTimer(subscription.IdleTimeoutTime, timerSubscription, 0, subscription.Generation))
		subscription.IdleTimeoutTime = 0
	}
	subscription.WaiterCount++
	s.storeRecord(&s.subscriptions, address, &subscription)
}

func (s *State) removeSubscriptionWaiter(address []byte) {
	var subscription enginepb.Subscription
	loadRecord(&s.subscriptions, address, &subscription)
	subscription.WaiterCount--
	if subscription.WaiterCount == 0 {
		subscription.IdleTimeoutTime = s.root.Time + subscriptionIdleTimeout.Microseconds()
		s.addIdleSubscription(address, &subscription)
	}
	s.storeRecord(&s.subscriptions, address, &subscription)
}

func (s *State) addIdleSubscription(address []byte, subscription *enginepb.Subscription) {
	var key numberKey
	s.idleSubscriptions.Put(key.encodeKey(subscription.Generation), address)
	s.timers.Insert(newTimer(subscription.IdleTimeoutTime, timerSubscription, 0, subscription.Generation))
}

func (s *State) endIdleSubscription(generation uint64) {
	var key numberKey
	address, _ := s.idleSubscriptions.Get(key.encodeKey(generation))
	if hasKey(&s.fences, s.hashAddress(address)) {
		// Only this subscription can learn the outcome of a prepared copy.
		var subscription enginepb.Subscription
		loadRecord(&s.subscriptions, address, &subscription)
		subscription.IdleTimeoutTime = s.root.Time + subscriptionIdleTimeout.Microseconds()
		s.timers.Insert(newTimer(subscription.IdleTimeoutTime, timerSubscription, 0, generation))
		s.storeRecord(&s.subscriptions, address, &subscription)
		return
	}
	s.idleSubscriptions.Delete(key.encodeKey(generation))
	s.subscriptions.Delete(address)
	s.deleteCopies(s.newContinuation(timerCopies, address))
	s.sendSubscriptionChange(kindUnsubscribe, address, generation)
}

// deleteCopies begins with the latest copy. If a new subscription interrupts it, the remaining copies are therefore the
// first that the owner sends again, and no waiter can skip a publication.
func (s *State) deleteCopies(c continuation) {
	if _, isSubscribed := s.subscriptions.Get(c.address); isSubscribed {
		return
	}
	copies := &s.indexes.messages.copies
	item, exists := copies.SeekBefore(memory.Item{Key: s.hashAddress(c.address), Rank: math.MaxUint64})
	for ; exists; item, exists = copies.SeekBefore(item) {
		m := s.messages.findRecord(item.Value)
		if !bytes.Equal(m.Content.Address, c.address) {
			continue
		}
		if !s.takeWork(1) {
			s.deferContinuation(c)
			return
		}
		s.deleteMessage(m)
	}
}

// findCopy returns this group's copy of the publication with the given sequence at its owner, or nil.
func (s *State) findCopy(address []byte, sequence uint64) *storedMessage {
	copies := &s.indexes.messages.copies
	item, exists := copies.SeekKey(s.hashAddress(address), sequence)
	for ; exists && item.Rank == sequence; item, exists = copies.Seek(getSuccessor(item)) {
		if m := s.messages.findRecord(item.Value); bytes.Equal(m.Content.Address, address) {
			return m
		}
	}
	return nil
}

func (s *State) sendSubscriptionChange(kind enginepb.GroupMessageKind, address []byte, generation uint64) {
	topic := &enginepb.TopicMessage{Generation: generation, Content: &enginepb.MessageContent{Address: address}}
	s.sendMessage(s.getOwner(address), &groupMessage{kind: kind, topic: topic})
}

func (s *State) handleSubscribe(source int, request *enginepb.TopicMessage) {
	c := s.newContinuation(timerPublications, request.Content.Address)
	c.group = uint32(source)
	var list enginepb.Subscribers
	loadRecord(&s.subscribers, c.address, &list)
	added := &enginepb.Subscriber{Group: c.group, Generation: request.Generation, NextSequence: 1, StartTime: s.getTimerTime()}
	list.Subscribers = append(list.Subscribers, added)
	s.storeRecord(&s.subscribers, c.address, &list)
	s.sendRetainedPublications(c)
}

// sendRetainedPublications lets a new subscriber catch up, also with what is published meanwhile.
func (s *State) sendRetainedPublications(c continuation) {
	var list enginepb.Subscribers
	loadRecord(&s.subscribers, c.address, &list)
	for _, subscriber := range list.Subscribers {
		if subscriber.Group == c.group && subscriber.NextSequence != 0 {
			subscriber.NextSequence = s.sendPublicationsFrom(c, subscriber)
			s.storeRecord(&s.subscribers, c.address, &list)
		}
	}
}

func (s *State) sendPublicationsFrom(c continuation, subscriber *enginepb.Subscriber) (nextSequence uint64) {
	originals := &s.indexes.messages.originals
	item, exists := originals.SeekKey(s.hashAddress(c.address), subscriber.NextSequence)
	for ; exists; item, exists = originals.Seek(getSuccessor(item)) {
		if !s.takeWork(1) {
			s.deferContinuation(c)
			return item.Rank
		}
		m := s.messages.findRecord(item.Value)
		// The TTL counts as of the subscription.
		wasAvailable := !s.hasExpired(m) || s.precedesExpiry(subscriber.StartTime, m)
		if wasAvailable && bytes.Equal(m.Content.Address, c.address) {
			s.usedWork += s.getByteWork(m.Content.SizeVT())
			s.sendPublication(subscriber, m)
		}
	}
	return 0
}

func (s *State) handleUnsubscribe(source int, request *enginepb.TopicMessage) {
	var list enginepb.Subscribers
	loadRecord(&s.subscribers, request.Content.Address, &list)
	list.Subscribers = slices.DeleteFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool {
		return int(subscriber.Group) == source
	})
	s.storeRecord(&s.subscribers, request.Content.Address, &list)
}

// hasReachedPublication reports whether subscriber will not get m by catching up.
func hasReachedPublication(subscriber *enginepb.Subscriber, m *storedMessage) bool {
	return subscriber.NextSequence == 0 || subscriber.NextSequence > m.getSequence()
}

// forwardPublication sends a new, prepared or committed publication once to each subscribed group.
func (s *State) forwardPublication(m *storedMessage) {
	var list enginepb.Subscribers
	loadRecord(&s.subscribers, m.Content.Address, &list)
	for _, subscriber := range list.Subscribers {
		if hasReachedPublication(subscriber, m) {
			s.sendPublication(subscriber, m)
		}
	}
}

// forwardDiscard tells the groups with a copy of m to delete it.
func (s *State) forwardDiscard(m *storedMessage) {
	var list enginepb.Subscribers
	loadRecord(&s.subscribers, m.Content.Address, &list)
	for _, subscriber := range list.Subscribers {
		if hasReachedPublication(subscriber, m) {
			s.sendMessage(int(subscriber.Group), &groupMessage{kind: kindPublication, topic: &enginepb.TopicMessage{
				Generation: subscriber.Generation, Content: &enginepb.MessageContent{Address: m.Content.Address},
				Sequence: m.getSequence(), IsDiscarded: true,
			}})
		}
	}
}

func (s *State) sendPublication(subscriber *enginepb.Subscriber, m *storedMessage) {
	publication := &enginepb.TopicMessage{
		Generation: subscriber.Generation, Content: m.Content, Sequence: m.getSequence(), ExpiryTime: m.ExpiryTime,
		AcceptTime: m.AcceptTime, HasDefaultTtl: m.HasDefaultTtl, IsPrepared: m.IsPrepared,
	}
	if !m.IsPrepared {
		expiry := s.findDueTime(newTimer(m.ExpiryTime, timerMessage, 0, m.Number))
		publication.RemainingTtl, publication.MonotonicTime = s.getDelay(expiry), expiry.monotonicTime
	}
	s.sendMessage(int(subscriber.Group), &groupMessage{kind: kindPublication, topic: publication})
}

// handlePublication keeps a copy for later waiters and wakes the present ones.
func (s *State) handlePublication(source int, publication *enginepb.TopicMessage) {
	var subscription enginepb.Subscription
	loadRecord(&s.subscriptions, publication.Content.Address, &subscription)
	if subscription.Generation != publication.Generation {
		return
	}
	if previous := s.findCopy(publication.Content.Address, publication.Sequence); previous != nil {
		if !previous.IsPrepared && !publication.IsDiscarded {
			return // An earlier subscription has left the copy.
		}
		s.fences.Delete(s.newFence(previous))
		s.deleteMessage(previous)
		s.scheduleKeyTurn(s.hashAddress(publication.Content.Address))
	}
	if publication.IsDiscarded {
		return
	}
	m := s.messages.createRecord(s.takeSequence())
	m.Content, m.AcceptTime, m.OriginSequence = publication.Content, publication.AcceptTime, publication.Sequence
	if publication.IsPrepared {
		m.IsPrepared = true
		s.setListed(m, true)
		s.fences.Insert(s.newFence(m))
		return
	}
	m.ExpiryTime = s.startDuration(publication.RemainingTtl, timerMessage, m.Number)
	m.OriginExpiryTime, m.OriginMonotonicTime = publication.ExpiryTime, publication.MonotonicTime
	m.HasDefaultTtl, m.AwaitsOwner = publication.HasDefaultTtl, source != s.group
	s.setListed(m, true)
	s.startWakeUp(m)
}
