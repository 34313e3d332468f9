package channel

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// addMessages merges the messages that holds own with those that have a record.
func (s *State) ExportMessages(e *core.Exporter) {
	var owned []*StoredMessage
	collectOwned := func(p *holds.Participation) {
		for _, h := range p.Holds {
			if h.Owned.Content != nil && e.IncludesShard(keyspace.GetShard(h.Owned.Content.Address)) {
				m := &StoredMessage{}
				m.Number, m.Content, m.HeldCount = h.Message, h.Owned.Content, 1
				m.ExpiryTime, m.AcceptTime, m.HasDefaultTtl = h.Owned.ExpiryTime, h.Owned.AcceptTime, h.Owned.HasDefaultTTL
				owned = append(owned, m)
			}
		}
	}
	s.holds.ScanParticipations(e.ListShards(), collectOwned)
	slices.SortFunc(owned, func(a, b *StoredMessage) int { return cmp.Compare(a.Number, b.Number) })
	s.messages.ScanShards(e.ListShards(), func(m *StoredMessage) {
		for ; len(owned) > 0 && owned[0].Number < m.Number; owned = owned[1:] {
			s.exportMessage(e, owned[0])
		}
		s.exportMessage(e, m)
	})
	for _, m := range owned {
		s.exportMessage(e, m)
	}
}

func (s *State) exportMessage(e *core.Exporter, m *StoredMessage) {
	if m.IsPrepared || m.Waking {
		e.RecordError(fmt.Errorf("message %d has is_prepared=%t and waking=%t, expected a settled one", m.Number, m.IsPrepared, m.Waking))
	}
	content := m.Content
	row := &exportpb.Message{
		Sequence: m.Number, Address: content.Address, Id: content.Id, Sender: content.Sender, Payload: content.Payload,
		AcceptTime: m.AcceptTime, ExpiryTime: m.ExpiryTime, ExpiryMonotonicTime: s.timers.GetMonotonicTime(timers.Message, 0, m.Number),
		HasDefaultTtl: m.HasDefaultTtl, IsListed: m.Listed, IsCopy: m.isCopy(), HasRecipient: m.Content.HasRecipient, Origin: content.Origin,
		RemainingCount: m.RemainingCount, HeldCount: m.HeldCount, ConsumerCount: m.ConsumerCount, IsFromProgram: content.IsFromProgram,
		ReturnTime: m.ReturnTime, OriginExpiryTime: m.OriginExpiryTime, OriginMonotonicTime: m.OriginMonotonicTime,
	}
	if progress.IsTopic(content.Address) {
		row.PublicationSequence = m.getSequence()
	}
	for _, attribute := range content.Attributes {
		row.Attributes = append(row.Attributes, &exportpb.Attribute{Name: attribute.Name, Value: attribute.Value})
	}
	core.AddRow(e, &e.Batch.Messages, row, content.SizeVT())
}

// ExportSubscriptions adds the subscriptions of this group.
func (s *State) ExportSubscriptions(e *core.Exporter) {
	for _, address := range s.subscriptions.ListKeys() {
		var subscription enginepb.Subscription
		s.subscriptions.Read(address, &subscription)
		core.AddRow(e, &e.Batch.Subscriptions, &exportpb.Subscription{
			Address: address, Generation: subscription.Generation, WaiterCount: subscription.WaiterCount,
			IdleTimeoutTime: subscription.IdleTimeoutTime,
		}, len(address))
	}
}

// ExportSubscribers adds the subscribers of this group's topic keys.
func (s *State) ExportSubscribers(e *core.Exporter) {
	for _, address := range s.subscribedByShard.ListAddresses(e.ListShards()) {
		var list enginepb.Subscribers
		s.subscribers.Read(address, &list)
		slices.SortFunc(list.Subscribers, func(a, b *enginepb.Subscriber) int { return cmp.Compare(a.Group, b.Group) })
		for _, subscriber := range list.Subscribers {
			if subscriber.NextSequence != 0 {
				e.RecordError(fmt.Errorf("group %d lacks publications of %s, expected a settled subscription",
					subscriber.Group, core.DescribeAddress(address)))
			}
			row := &exportpb.Subscriber{Address: address, Group: subscriber.Group, Generation: subscriber.Generation}
			core.AddRow(e, &e.Batch.Subscribers, row, len(address))
		}
	}
}

// ImportMessage adds a message or a copy, and wakes no waiter.
func (s *State) ImportMessage(row *exportpb.Message) {
	m := s.messages.CreateRecord(row.Sequence)
	m.Content = &enginepb.MessageContent{
		Address: row.Address, Id: row.Id, Sender: row.Sender, Payload: row.Payload, HasRecipient: row.HasRecipient, Origin: row.Origin, IsFromProgram: row.IsFromProgram,
	}
	for _, attribute := range row.Attributes {
		m.Content.Attributes = append(m.Content.Attributes, &programpb.Attribute{Name: attribute.Name, Value: attribute.Value})
	}
	m.AcceptTime, m.ExpiryTime, m.HasDefaultTtl = row.AcceptTime, row.ExpiryTime, row.HasDefaultTtl
	m.RemainingCount, m.HeldCount, m.ConsumerCount = row.RemainingCount, row.HeldCount, row.ConsumerCount
	m.ReturnTime, m.OriginMonotonicTime = row.ReturnTime, row.OriginMonotonicTime
	if row.IsCopy {
		m.Content = addOrigin(m.Content, s.GetOwner(row.Address), row.PublicationSequence)
		m.OriginSequence, m.OriginExpiryTime, m.AwaitsOwner = row.PublicationSequence, cmp.Or(row.OriginExpiryTime, row.ExpiryTime), s.GetOwner(row.Address) != s.Group
	} else if progress.IsTopic(row.Address) {
		m.SequenceOffset = row.PublicationSequence - row.Sequence
	}
	s.setListed(m, row.IsListed)
	s.timers.ImportMonotonicTimer(row.ExpiryMonotonicTime, timers.Message, 0, m.Number)
	s.messages.EvictRecord(m)
}

// ImportGrant sets the timers of a granted SELECT, whose message has been imported unless it is rejected.
func (s *State) ImportGrant(p *holds.Participation, h *holds.Hold) {
	m := s.messages.FindRecord(h.Message)
	if m != nil {
		h.SetMessageAddress(m.Content.Address)
	}
	if h.IsRejected {
		return
	}
	s.addWithdrawableGrant(p, h, m)
	if m.HasDefaultTtl {
		s.setRenewalTime(p, h, m.ExpiryTime)
	}
}

// ImportWaiter sets the start times of a waiting SELECT.
func (s *State) ImportWaiter(h *holds.Hold, row *exportpb.Hold) {
	h.StartTime = cmp.Or(row.StartTime, s.GetTimerTime())
	for _, w := range row.TopicWaits {
		// The owner exports no timer for an unconverted cutoff, which therefore becomes like that of a backup.
		timeout := core.DueTime{Time: core.RemoveCutoffMark(w.TimeoutTime), MonotonicTime: w.TimeoutMonotonicTime}
		h.TopicWaits = append(h.TopicWaits, holds.TopicWait{Owner: int(w.Owner), StartTime: w.StartTime, Timeout: timeout})
	}
	for c := range h.VisitCases {
		if progress.IsTopic(c.Address) && s.addTopicWait(h, c.Address) {
			// The key keeps the times that applied before. Those are the times of h if it was in the transaction's group.
			w := &h.TopicWaits[len(h.TopicWaits)-1]
			if move := s.GetMove(); move != nil && int(move.Source) == w.Owner {
				w.StartTime, w.Timeout.Time = h.StartTime, h.TimeoutTime
			} else {
				*w = inheritTopicWait(h, w.Owner)
			}
		}
	}
}

// ListLaterWaiters returns the waiters that are not the first of their address.
func (s *State) ListLaterWaiters() (waiters []holds.Waiter) {
	s.waiters.byAddress.ScanTails(func(waiter holds.Waiter) bool {
		waiters = append(waiters, waiter)
		return true
	})
	return waiters
}

// ChooseSelectors completes the index for an imported result of ListLaterWaiters.
func (s *State) ChooseSelectors(waiter holds.Waiter) {
	if p, h := s.holds.FindWaiter(waiter); h.Selectors == "" {
		s.waiters.addWaiter(waiter.Transaction, h, s.DecodeCases(&h.Request))
		p.Record.Modified = true
	}
}

// ImportSubscription adds a subscription of this group.
func (s *State) ImportSubscription(row *exportpb.Subscription) {
	subscription := &enginepb.Subscription{Generation: row.Generation, WaiterCount: row.WaiterCount, IdleTimeoutTime: row.IdleTimeoutTime}
	s.subscriptions.Write(row.Address, subscription)
	if subscription.WaiterCount == 0 {
		s.addIdleSubscription(row.Address, subscription)
	}
}

// ImportSubscriber adds a subscriber to a topic key of this group.
func (s *State) ImportSubscriber(row *exportpb.Subscriber) {
	var list enginepb.Subscribers
	s.subscribers.Read(row.Address, &list)
	list.Subscribers = append(list.Subscribers, &enginepb.Subscriber{Group: row.Group, Generation: row.Generation})
	s.writeSubscribers(row.Address, &list)
}
