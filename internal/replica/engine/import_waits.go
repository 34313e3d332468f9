package engine

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

func (s *State) importMessage(row *exportpb.Message) {
	m := s.messages.createRecord(row.Sequence)
	m.Content = &enginepb.MessageContent{Address: row.Address, Id: row.Id, Sender: row.Sender, Payload: row.Payload}
	for _, attribute := range row.Attributes {
		m.Content.Attributes = append(m.Content.Attributes, &programpb.Attribute{Name: attribute.Name, Value: attribute.Value})
	}
	m.AcceptTime, m.ExpiryTime, m.HasDefaultTtl = row.AcceptTime, row.ExpiryTime, row.HasDefaultTtl
	m.RemainingCount, m.HeldCount, m.ConsumerCount = row.RemainingCount, row.HeldCount, row.ConsumerCount
	m.ReturnTime, m.OriginMonotonicTime = row.ReturnTime, row.OriginMonotonicTime
	if row.IsCopy {
		m.OriginSequence, m.OriginExpiryTime, m.AwaitsOwner = row.PublicationSequence, cmp.Or(row.OriginExpiryTime, row.ExpiryTime), s.getOwner(row.Address) != s.group
	} else if isTopic(row.Address) {
		m.SequenceOffset = row.PublicationSequence - row.Sequence
	}
	s.setListed(m, row.IsListed)
	s.importMonotonicTimer(row.ExpiryMonotonicTime, timerMessage, 0, m.Number)
	s.messages.evictRecord(m)
}

// importWaits follows the pending operations of t and their timers.
func (s *State) importWaits(t *Transaction, row *exportpb.Transaction) {
	for _, stopped := range row.StoppedTimers {
		t.StoppedTimers = append(t.StoppedTimers, &enginepb.StoppedTimer{
			Operation: stopped.Operation, TimeoutTime: stopped.TimeoutTime, MonotonicTime: stopped.TimeoutMonotonicTime,
		})
	}
	for _, receipt := range row.UnconfirmedReceipts {
		t.UnconfirmedReceipts = append(t.UnconfirmedReceipts, &enginepb.UnconfirmedReceipt{Operation: receipt.Operation, Owner: receipt.Owner})
	}
	s.importHolds(&t.local, row.Holds)
	s.updateRemoteWaits(t)
	if row.HasLocked {
		t.DeadlockCheck = &enginepb.DeadlockCheck{}
		s.scheduleDeadlockProbe(t, firstProbeInterval)
	}
}

func (s *State) importParticipation(row *exportpb.Participation) {
	p := s.participations.createRecord(newReference(int(row.Home), row.Number))
	s.importHolds(&p.participation, row.Holds)
	s.indexes.addParticipation(&p.participation)
	s.participations.evictRecord(p)
}

func importRequest(row *exportpb.Hold) request {
	requested := request{
		id: row.Operation, kind: programpb.OperationKind(row.Kind), address: row.Address, amount: row.Amount, cases: row.Cases,
		exclusive: row.IsExclusive || row.HasOtherOwners, // See needsConfirmation.
	}
	if row.IsWithdrawable {
		requested.amount = withdrawableAmount
	}
	return requested
}

func (s *State) importHolds(p *participation, rows []*exportpb.Hold) {
	for _, row := range rows {
		if row.Position != 0 && s.IsKeyQuarantined(row.Address) {
			s.returnQuarantinedRequest(p, importRequest(row), dueTime{time: row.TimeoutTime})
			continue
		}
		h := p.allocateHold()
		h.request, h.position, h.message, h.isRejected = importRequest(row), row.Position, row.Message, row.IsRejected
		if h.kind == operationLock && h.position != 0 && !row.IsUpgrade {
			h.position += nonHolderPosition
		}
		p.insertHold(h)
		if h.position == 0 {
			s.importGrant(p, h)
		} else {
			s.importWaiter(p, h, row)
		}
	}
}

func (s *State) importGrant(p *participation, h *hold) {
	switch {
	case h.kind == operationLock:
		s.addLockHold(p, h)
	case h.isReservation():
		a := s.accounts.getAccount(h.address)
		a.reserved += h.amount
		s.coverReservations(a)
	case h.kind == operationSelect && !h.isRejected:
		m := s.messages.findRecord(h.message)
		s.addWithdrawableGrant(p, h, m)
		if m.HasDefaultTtl {
			s.setRenewalTime(p, h, m.ExpiryTime)
		}
	}
}

// importWaiter leaves the index of a SELECT to recordIndexes.addParticipation. Format 4 has the times of a wait only on the
// clock of its home, so they serve as the owner's.
func (s *State) importWaiter(p *participation, h *hold, row *exportpb.Hold) {
	timeout := dueTime{row.TimeoutTime, row.TimeoutMonotonicTime}
	if p.transaction != nil && (timeout.time == 0 || timeout.time > s.getTimerTime()) {
		// The row has a cutoff on the timer clock, and the pending operation as a log time.
		if pending := p.transaction.FindPending(h.id); !pending.HasFixedTimeout {
			timeout = getTimeout(pending)
		}
	}
	h.timeoutTime = timeout.time
	s.startWaitTimers(p, h, timeout.monotonicTime)
	if h.kind != operationSelect {
		s.addKeyWaiter(p, h)
		return
	}
	h.startTime = cmp.Or(row.StartTime, s.getTimerTime())
	for _, w := range row.TopicWaits {
		h.topicWaits = append(h.topicWaits, topicWait{owner: int(w.Owner), startTime: w.StartTime, timeout: dueTime{w.TimeoutTime, w.TimeoutMonotonicTime}})
	}
	for c := range h.visitCases {
		if isTopic(c.address) && s.addTopicWait(h, c.address) {
			w := &h.topicWaits[len(h.topicWaits)-1]
			w.startTime, w.timeout.time = h.startTime, h.timeoutTime
		}
	}
}

// chooseSelectors gives selectors to the imported waiters that are not the first of their address.
func (s *State) chooseSelectors() {
	const waitersPerEntry = 1024
	var waiters []memory.Item
	s.indexes.waiters.byAddress.ScanTails(func(waiter memory.Item) bool {
		waiters = append(waiters, waiter)
		return true
	})
	for batch := range slices.Chunk(waiters, waitersPerEntry) {
		s.beginEntry()
		applyEach(s, batch, func(waiter memory.Item) {
			if p, h := s.findWaiter(waiter); h.selectors == "" {
				s.indexes.waiters.addWaiter(waiter.Value, h, s.scratch.decodeCases(&h.request))
				p.record.modified = true
			}
		})
		s.endEntry()
	}
}

func (s *State) importSubscription(row *exportpb.Subscription) {
	subscription := &enginepb.Subscription{Generation: row.Generation, WaiterCount: row.WaiterCount, IdleTimeoutTime: row.IdleTimeoutTime}
	s.storeRecord(&s.subscriptions, row.Address, subscription)
	if subscription.WaiterCount == 0 {
		s.addIdleSubscription(row.Address, subscription)
	}
}

func (s *State) importSubscriber(row *exportpb.Subscriber) {
	var list enginepb.Subscribers
	loadRecord(&s.subscribers, row.Address, &list)
	list.Subscribers = append(list.Subscribers, &enginepb.Subscriber{Group: row.Group, Generation: row.Generation})
	s.storeRecord(&s.subscribers, row.Address, &list)
}
