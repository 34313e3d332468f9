package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// addMessages merges the messages that holds own with those that have a record.
func (e *exporter) addMessages() {
	var owned []*storedMessage
	collectOwned := func(p *participation) {
		for _, h := range p.holds {
			if h.owned.content != nil {
				m := &storedMessage{}
				m.Number, m.Content, m.HeldCount = h.message, h.owned.content, 1
				m.ExpiryTime, m.AcceptTime, m.HasDefaultTtl = h.owned.expiryTime, h.owned.acceptTime, h.owned.hasDefaultTTL
				owned = append(owned, m)
			}
		}
	}
	e.state.transactions.scanRecords(func(t *Transaction) { collectOwned(&t.local) })
	e.state.participations.scanRecords(func(p *remoteParticipation) { collectOwned(&p.participation) })
	slices.SortFunc(owned, func(a, b *storedMessage) int { return cmp.Compare(a.Number, b.Number) })
	scanSorted(&e.state.messages, func(m *storedMessage) {
		for ; len(owned) > 0 && owned[0].Number < m.Number; owned = owned[1:] {
			e.addMessage(owned[0])
		}
		e.addMessage(m)
	})
	for _, m := range owned {
		e.addMessage(m)
	}
}

func (e *exporter) addMessage(m *storedMessage) {
	if m.IsPrepared || m.Waking {
		e.recordError(fmt.Errorf("message %d has is_prepared=%t and waking=%t, expected a settled one", m.Number, m.IsPrepared, m.Waking))
	}
	content := m.Content
	row := &exportpb.Message{
		Sequence: m.Number, Address: content.Address, Id: content.Id, Sender: content.Sender, Payload: content.Payload,
		AcceptTime: m.AcceptTime, ExpiryTime: m.ExpiryTime, ExpiryMonotonicTime: e.getMonotonicTime(timerMessage, 0, m.Number),
		HasDefaultTtl: m.HasDefaultTtl, IsListed: m.Listed, IsCopy: m.isCopy(),
		RemainingCount: m.RemainingCount, HeldCount: m.HeldCount, ConsumerCount: m.ConsumerCount,
		ReturnTime: m.ReturnTime, OriginExpiryTime: m.OriginExpiryTime, OriginMonotonicTime: m.OriginMonotonicTime,
	}
	if isTopic(content.Address) {
		row.PublicationSequence = m.getSequence()
	}
	for _, attribute := range content.Attributes {
		row.Attributes = append(row.Attributes, &exportpb.Attribute{Name: attribute.Name, Value: attribute.Value})
	}
	addRow(e, &e.batch.Messages, row, content.SizeVT())
}

func (e *exporter) addParticipation(p *remoteParticipation) {
	if p.prepareTimestamp != 0 {
		e.recordError(fmt.Errorf("transaction %d of group %d is prepared, expected a settled one", p.number, p.home))
	}
	if holds := e.exportHolds(&p.participation); len(holds) > 0 {
		row := &exportpb.Participation{Number: p.number, Home: uint32(p.home), Holds: holds}
		addRow(e, &e.batch.Participations, row, exportRowBytes*len(holds))
	}
}

func listSortedKeys(table *memory.Table) (keys [][]byte) {
	table.Scan(func(key, _ []byte) { keys = append(keys, bytes.Clone(key)) })
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

func (e *exporter) addTopics() {
	for _, address := range listSortedKeys(&e.state.subscriptions) {
		var subscription enginepb.Subscription
		loadRecord(&e.state.subscriptions, address, &subscription)
		addRow(e, &e.batch.Subscriptions, &exportpb.Subscription{
			Address: address, Generation: subscription.Generation, WaiterCount: subscription.WaiterCount,
			IdleTimeoutTime: subscription.IdleTimeoutTime,
		}, len(address))
	}
	for _, address := range listSortedKeys(&e.state.subscribers) {
		var list enginepb.Subscribers
		loadRecord(&e.state.subscribers, address, &list)
		slices.SortFunc(list.Subscribers, func(a, b *enginepb.Subscriber) int { return cmp.Compare(a.Group, b.Group) })
		for _, subscriber := range list.Subscribers {
			if subscriber.NextSequence != 0 {
				e.recordError(fmt.Errorf("group %d lacks publications of %s, expected a settled subscription",
					subscriber.Group, describeAddress(address)))
			}
			row := &exportpb.Subscriber{Address: address, Group: subscriber.Group, Generation: subscriber.Generation}
			addRow(e, &e.batch.Subscribers, row, len(address))
		}
	}
}

func (e *exporter) exportHolds(p *participation) []*exportpb.Hold {
	rows, storage := make([]*exportpb.Hold, len(p.holds)), make([]exportpb.Hold, len(p.holds))
	for i, h := range p.holds {
		row := &storage[i]
		rows[i], row.Operation, row.Kind, row.Address = row, h.id, uint32(h.kind), h.address
		if h.kind == operationSelect {
			row.Cases, row.Message, row.IsRejected = h.cases, h.message, h.isRejected
			row.IsWithdrawable, row.HasOtherOwners = h.isWithdrawable(), h.position != 0 && h.needsConfirmation()
		} else {
			row.Amount, row.IsExclusive = h.amount, h.exclusive
		}
		if h.position == 0 {
			continue
		}
		row.Position, row.IsUpgrade = h.position&^nonHolderPosition, h.kind == operationLock && h.position&nonHolderPosition == 0
		row.StartTime, row.TimeoutTime = h.startTime, h.timeoutTime
		row.TimeoutMonotonicTime = e.getMonotonicTime(timerWait, h.id, p.getReference())
		for _, w := range h.topicWaits {
			row.TopicWaits = append(row.TopicWaits, &exportpb.TopicWait{
				Owner: uint32(w.owner), StartTime: w.startTime, TimeoutTime: w.timeout.time, TimeoutMonotonicTime: w.timeout.monotonicTime,
			})
		}
	}
	return rows
}
