package version2

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
)

// subscriptionIdleTimeout keeps a subscription, and its copies, for the next waiter of the same key.
const subscriptionIdleTimeout = 10 * time.Second

// addSubscriptionWaiter subscribes this group to a topic key when it gets its first waiter.
func (s *State) addSubscriptionWaiter(address []byte) {
	var subscription version2pb.Subscription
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
	var subscription version2pb.Subscription
	loadRecord(&s.subscriptions, address, &subscription)
	subscription.WaiterCount--
	if subscription.WaiterCount == 0 {
		subscription.IdleTimeoutTime = s.root.Time + subscriptionIdleTimeout.Microseconds()
		var key numberKey
		s.idleSubscriptions.Put(key.encodeKey(subscription.Generation), address)
		s.timers.Insert(newTimer(subscription.IdleTimeoutTime, timerSubscription, 0, subscription.Generation))
	}
	s.storeRecord(&s.subscriptions, address, &subscription)
}

func (s *State) endIdleSubscription(generation uint64) {
	var key numberKey
	address, _ := s.idleSubscriptions.Get(key.encodeKey(generation))
	s.idleSubscriptions.Delete(key.encodeKey(generation))
	s.subscriptions.Delete(address)
	s.scanMessages(&s.copyIndex, address, 0, func(m *storedMessage) bool {
		s.setListed(m, false)
		m.deleted = true
		s.deleteMonotonicTimer(newTimer(0, timerMessage, 0, m.Number))
		return true
	})
	s.sendSubscriptionChange(kindUnsubscribe, address, generation)
}

func (s *State) sendSubscriptionChange(kind version2pb.GroupMessageKind, address []byte, generation uint64) {
	s.sendMessage(s.getOwner(address), &groupMessage{
		kind:  kind,
		topic: &version2pb.TopicMessage{Generation: generation, Content: &version2pb.MessageContent{Address: address}},
	})
}

func (s *State) handleSubscribe(source int, request *version2pb.TopicMessage) {
	address := request.Content.Address
	subscriber := &version2pb.Subscriber{Group: uint32(source), Generation: request.Generation}
	var list version2pb.Subscribers
	loadRecord(&s.subscribers, address, &list)
	list.Subscribers = append(list.Subscribers, subscriber)
	s.storeRecord(&s.subscribers, address, &list)
	s.scanMessages(&s.messageIndex, address, 0, func(m *storedMessage) bool {
		if !s.hasExpired(m) {
			s.sendPublication(subscriber, m)
		}
		return true
	})
}

func (s *State) handleUnsubscribe(source int, request *version2pb.TopicMessage) {
	var list version2pb.Subscribers
	loadRecord(&s.subscribers, request.Content.Address, &list)
	list.Subscribers = slices.DeleteFunc(list.Subscribers, func(subscriber *version2pb.Subscriber) bool {
		return int(subscriber.Group) == source
	})
	s.storeRecord(&s.subscribers, request.Content.Address, &list)
}

// forwardPublication sends a new publication once to each subscribed group.
func (s *State) forwardPublication(m *storedMessage) {
	var list version2pb.Subscribers
	loadRecord(&s.subscribers, m.Content.Address, &list)
	for _, subscriber := range list.Subscribers {
		s.sendPublication(subscriber, m)
	}
}

func (s *State) sendPublication(subscriber *version2pb.Subscriber, m *storedMessage) {
	s.sendMessage(int(subscriber.Group), &groupMessage{
		kind: kindPublication,
		topic: &version2pb.TopicMessage{
			Generation: subscriber.Generation, Content: m.Content, Sequence: m.Number,
			ExpiryTime: m.ExpiryTime, RemainingTtl: s.getRemainingTTL(m),
		},
	})
}

// handlePublication keeps a copy for later waiters and wakes the present ones.
func (s *State) handlePublication(publication *version2pb.TopicMessage) {
	var subscription version2pb.Subscription
	loadRecord(&s.subscriptions, publication.Content.Address, &subscription)
	if subscription.Generation != publication.Generation {
		return
	}
	m := s.messages.createRecord(s.takeSequence())
	m.Content, m.ExpiryTime, m.OriginSequence = publication.Content, publication.ExpiryTime, publication.Sequence
	s.limitCopyTTL(m, publication.RemainingTtl)
	s.setListed(m, true)
	s.startWakeUp(m)
}
