package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// invariantChecker derives the indexes and counts of a State from its records, and compares them with the stored ones.
type invariantChecker struct {
	actual *State
	// expected holds the derived containers.
	expected *State
	// heldCounts is keyed by message sequence, and topicWaiterCounts by address.
	heldCounts        map[uint64]uint32
	topicWaiterCounts map[string]uint64
	violations        []error
}

// CheckInvariants returns an error that describes each broken invariant, or nil. It visits the whole state, and is
// called between entries by tests and the simulator.
func (s *State) CheckInvariants() error {
	s.flushCaches()
	c := &invariantChecker{
		actual: s, expected: &State{}, heldCounts: map[uint64]uint32{}, topicWaiterCounts: map[string]uint64{},
	}
	c.expected.counters.slots = make([]counterSlot, minCounterSlots)
	c.checkTransactions()
	for _, p := range s.participations.listRecords() {
		c.checkParticipation(p)
	}
	// The remaining checks compare with the counts that checkParticipation has derived.
	c.checkMessages()
	c.checkSubscriptions()
	c.checkCounters()
	c.checkStreams()
	c.compareContainers()
	return errors.Join(c.violations...)
}

func (c *invariantChecker) requireCondition(holds bool, format string, arguments ...any) {
	if !holds {
		c.violations = append(c.violations, fmt.Errorf("group %d: %s", c.actual.group, fmt.Sprintf(format, arguments...)))
	}
}

// listRecords returns the records of a flushed table, in no particular order.
func (t *numberedTable[T, P]) listRecords() (records []P) {
	t.table.Scan(func(key, _ []byte) {
		number, _ := binary.Uvarint(key)
		records = append(records, t.findRecord(number))
	})
	return records
}

func (c *invariantChecker) requireTimer(timer memory.Item) {
	found, _ := c.actual.timers.Seek(timer)
	c.requireCondition(found == timer, "subject %d has no timer of kind %d at time %d", timer.Value, timer.Rank>>32, timer.Key)
}

func (c *invariantChecker) checkTransactions() {
	s, openCounts, heldCounts := c.actual, map[uint32]uint64{}, map[uint32]uint64{}
	transactions := s.transactions.listRecords()
	for _, t := range transactions {
		openCounts[t.Deployment]++
		if t.IsHeld() {
			heldCounts[t.Deployment]++
		}
		number, _ := s.FindTransactionNumber(t.Id)
		c.requireCondition(number == t.Number, "ID %q leads to transaction %d, expected %d", t.Id, number, t.Number)
		if t.Phase == phaseAborting {
			c.requireTimer(newTimer(t.Ending.ReleaseTimeoutTime, timerRelease, 0, t.Number))
		} else {
			c.requireTimer(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
		}
		for _, pending := range t.Pending {
			c.requireCondition(t.CanMigrate(), "transaction %q has the pending operation %d in %v", t.Id, pending.Id, t.Phase)
			if pending.TimeoutTime != 0 && len(pending.UnconfirmedGroups) == 0 && !IsFetch(pending) {
				c.requireTimer(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
			}
		}
	}
	idCount := s.transactionNumbers.GetCount()
	c.requireCondition(idCount == len(transactions), "%d IDs are open, but %d transactions", idCount, len(transactions))
	reservedCounts := s.countReservedStarts()
	for _, d := range s.root.Deployments {
		openCounts[d.Number] += reservedCounts[d.Number]
		c.requireCondition(d.OpenTransactionCount == openCounts[d.Number] && d.HeldTransactionCount == heldCounts[d.Number],
			"deployment %d counts %d open and %d held transactions, expected %d and %d",
			d.Number, d.OpenTransactionCount, d.HeldTransactionCount, openCounts[d.Number], heldCounts[d.Number])
	}
}

func (c *invariantChecker) checkParticipation(p *participation) {
	s := c.actual
	if home, number := splitReference(p.Number); home == s.group {
		c.requireCondition(s.FindTransaction(number) != nil, "transaction %d has ended, but has %d holds", number, len(p.holds))
	}
	for _, h := range p.holds {
		if h.position == 0 {
			c.addGrant(p, h)
		} else {
			c.checkWaiter(p, h)
		}
	}
	if p.prepareTimestamp == 0 {
		return
	}
	c.requireCondition(p.prepareTimestamp <= s.root.Clock,
		"reference %#x is prepared at %d, above the clock %d", p.Number, p.prepareTimestamp, s.root.Clock)
	s.visitPreparedItems(p, c.expected.prepared.Insert)
	for _, e := range p.effects {
		if e.kind == effectAdd && e.delta > 0 {
			c.expected.counters.addAmounts(e.address, 0, e.delta)
		}
	}
}

func (c *invariantChecker) addGrant(p *participation, h *hold) {
	switch {
	case h.kind == operationReserve:
		c.expected.counters.addAmounts(h.address, h.amount, 0)
	case h.kind == operationLock:
		var lock enginepb.LockState
		loadRecord(&c.actual.locks, h.address, &lock)
		ownCount, _, _ := p.countGranted(operationLock, h.address)
		c.requireCondition(!h.exclusive || ownCount == lock.HoldCount,
			"reference %#x locks %s exclusively, but has %d of its %d holds", p.Number, describeAddress(h.address), ownCount, lock.HoldCount)
		c.expected.addLockHold(h)
		// The index lacks the locks that were granted under format version 2.
		item := c.actual.newHolderItem(p, h)
		if found, _ := c.actual.lockHolders.Seek(item); found == item || (c.actual.hasOrdering() && c.actual.root.LastVersion2Sequence == 0) {
			c.expected.lockHolders.Insert(item)
		}
	case h.kind == operationSelect && !h.isRejected:
		c.heldCounts[h.message]++
	}
}

// checkWaiter also requires that nothing is available for the waiter, since no later event would grant it.
func (c *invariantChecker) checkWaiter(p *participation, h *hold) {
	s := c.actual
	switch h.kind {
	case operationLock:
		c.expected.lockWaiters.Insert(s.newWaiterItem(p, h, h.address))
		_, isLocked := s.locks.Get(h.address)
		c.requireCondition(isLocked, "reference %#x waits for the free lock %s", p.Number, describeAddress(h.address))
	case operationSelect:
		for selected := range h.visitCases {
			c.expected.messageWaiters.Insert(s.newWaiterItem(p, h, selected.address))
			if isTopic(selected.address) {
				c.topicWaiterCounts[string(selected.address)]++
			}
			c.requireCondition(s.HasWakeUps() || s.findMessage(p, h, &selected) == nil,
				"reference %#x waits although %s has a message for it", p.Number, describeAddress(selected.address))
		}
	default:
		c.expected.blockedWaiters.Insert(s.newWaiterItem(p, h, h.address))
		_, isBlocked := s.FindPrepared(h.address, h.blockingTimestamp)
		c.requireCondition(isBlocked, "reference %#x waits on %s, which has no prepare at or below %d",
			p.Number, describeAddress(h.address), h.blockingTimestamp)
	}
}

func (c *invariantChecker) checkMessages() {
	s, heldMessageCount, queuedCount := c.actual, 0, 0
	for _, m := range s.messages.listRecords() {
		c.requireCondition(m.HeldCount == c.heldCounts[m.Number],
			"message %d counts %d grants, expected %d", m.Number, m.HeldCount, c.heldCounts[m.Number])
		c.requireCondition(m.Listed || m.Waking || m.HeldCount > 0, "message %d is neither listed, waking nor held", m.Number)
		if m.HeldCount > 0 {
			heldMessageCount++
		}
		if m.Waking && s.usesChannelQueue(m) {
			queuedCount++
		}
		if !m.Listed {
			continue
		}
		if !m.Waking && (!m.HasDefaultTtl || m.ExpiryTime > s.root.Time) {
			c.requireTimer(newTimer(m.ExpiryTime, timerMessage, 0, m.Number))
		}
		c.expected.getMessageIndex(m).Insert(s.newMessageItem(m))
	}
	c.requireCondition(heldMessageCount == len(c.heldCounts),
		"%d messages are granted, but %d of them exist", len(c.heldCounts), heldMessageCount)
	c.requireCondition(queuedCount == s.wakingMessages.GetCount() && (queuedCount == 0 || s.HasWakeUps()),
		"%d channel messages are waking, but %d are queued, with %d turns", queuedCount, s.wakingMessages.GetCount(), s.wakeUps.GetCount())
}

func (c *invariantChecker) checkSubscriptions() {
	activeCount := 0
	c.actual.subscriptions.Scan(func(address, encoded []byte) {
		var subscription enginepb.Subscription
		decodeMessage(encoded, &subscription)
		expectedCount := c.topicWaiterCounts[string(address)]
		c.requireCondition(subscription.WaiterCount == expectedCount,
			"the subscription to %s counts %d waiters, expected %d", describeAddress(address), subscription.WaiterCount, expectedCount)
		if expectedCount > 0 {
			activeCount++
		} else {
			c.requireTimer(newTimer(subscription.IdleTimeoutTime, timerSubscription, 0, subscription.Generation))
		}
	})
	c.requireCondition(activeCount == len(c.topicWaiterCounts),
		"%d topic keys have waiters, but %d of them a subscription", len(c.topicWaiterCounts), activeCount)
}

func (c *invariantChecker) checkCounters() {
	c.expected.counters.flushCache()
	c.expected.counters.table.Scan(func(address, encoded []byte) {
		var expected enginepb.CounterState
		decodeMessage(encoded, &expected)
		value := DecodeCounter(c.actual.GetValue(address))
		reserved, preparedCredit := c.actual.counters.getAmounts(address)
		c.requireCondition(reserved == expected.Reserved && preparedCredit == expected.PreparedCredit,
			"%s has reserved=%d and prepared_credit=%d, expected %d and %d",
			describeAddress(address), reserved, preparedCredit, expected.Reserved, expected.PreparedCredit)
		c.requireCondition(0 <= reserved && reserved <= value && preparedCredit <= math.MaxInt64-value,
			"%s has value=%d, reserved=%d and prepared_credit=%d", describeAddress(address), value, reserved, preparedCredit)
	})
}

func (c *invariantChecker) checkStreams() {
	for group, stream := range c.actual.root.Streams {
		var byteCount uint64
		for sequence := stream.LastAcknowledged + 1; sequence <= stream.LastSent; sequence++ {
			var key chunkKey
			content := c.actual.GetChunk(group, sequence)
			c.expected.outbox.Put(key.encodeKey(group, sequence), content)
			byteCount += uint64(len(content))
		}
		c.requireCondition(byteCount == stream.UnacknowledgedBytes,
			"the stream to group %d counts %d unacknowledged bytes, expected %d", group, stream.UnacknowledgedBytes, byteCount)
	}
}

type hashedContainer interface {
	GetCount() int
	GetHash() uint64
}

func (c *invariantChecker) compareContainers() {
	compare := func(name string, actual, expected hashedContainer) {
		c.requireCondition(actual.GetHash() == expected.GetHash(), "%s has %d items with hash %016x, expected %d with hash %016x",
			name, actual.GetCount(), actual.GetHash(), expected.GetCount(), expected.GetHash())
	}
	a, e := c.actual, c.expected
	compare("counters", &a.counters.table, &e.counters.table)
	compare("locks", &a.locks, &e.locks)
	compare("lockHolders", &a.lockHolders, &e.lockHolders)
	compare("lockWaiters", &a.lockWaiters, &e.lockWaiters)
	compare("blockedWaiters", &a.blockedWaiters, &e.blockedWaiters)
	compare("messageWaiters.Heads", &a.messageWaiters.Heads, &e.messageWaiters.Heads)
	compare("messageWaiters.Tails", &a.messageWaiters.Tails, &e.messageWaiters.Tails)
	compare("messageIndex.Heads", &a.messageIndex.Heads, &e.messageIndex.Heads)
	compare("messageIndex.Tails", &a.messageIndex.Tails, &e.messageIndex.Tails)
	compare("copyIndex", &a.copyIndex, &e.copyIndex)
	compare("prepared", &a.prepared, &e.prepared)
	compare("outbox", &a.outbox, &e.outbox)
}
