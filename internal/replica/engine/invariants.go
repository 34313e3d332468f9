package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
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
	prepared          []*participation
	violations        []error
	// withdrawableHolders is keyed by message sequence.
	withdrawableHolders map[uint64][]reference
}

// CheckInvariants returns an error that describes each broken invariant, or nil. It visits the whole state, and is
// called between entries by tests and the simulator.
func (s *State) CheckInvariants() error {
	s.flushRecords()
	c := &invariantChecker{
		actual: s, expected: &State{root: s.root},
		heldCounts: map[uint64]uint32{}, topicWaiterCounts: map[string]uint64{},
		withdrawableHolders: map[uint64][]reference{},
	}
	c.expected.addressHasher = s.addressHasher
	c.expected.accounts.attachData(nil)
	participationCount := s.buildIndexes(&c.expected.indexes)
	c.requireCondition(s.localParticipationCount == participationCount,
		"%d local participations are counted, expected %d", s.localParticipationCount, participationCount)
	c.checkTransactions()
	s.participations.scanRecords(func(p *remoteParticipation) {
		c.requireCondition(p.home != s.group, "transaction %d has a second record in its home group", p.number)
		if p.prepareTimestamp == 0 {
			c.expected.retainAccounts(&p.participation)
		}
		c.checkParticipation(&p.participation)
	})
	// The remaining checks compare with the counts that checkParticipation has derived.
	c.checkMessages()
	c.checkSubscriptions()
	c.checkAccounts()
	c.checkStreams()
	c.compareContainers()
	return errors.Join(c.violations...)
}

func (c *invariantChecker) requireCondition(holds bool, format string, arguments ...any) {
	if !holds {
		c.violations =
			append(c.violations, fmt.Errorf("group %d: %s", c.actual.group, fmt.Sprintf(format, arguments...)))
	}
}

func (c *invariantChecker) requireTimer(timer memory.Item) {
	found, _ := c.actual.timers.Seek(timer)
	c.requireCondition(found == timer, "subject %d has no timer of kind %d at time %d", timer.Value, getKind(timer),
		getTime(timer))
}

func (c *invariantChecker) checkTransactions() {
	s, openCounts, heldCounts := c.actual, map[uint32]uint64{}, map[uint32]uint64{}
	var cancellationCount, overdueCount uint64
	s.transactions.scanRecords(func(t *Transaction) {
		if t.Cancellation != nil {
			cancellationCount++
		}
		if t.MissedDeadline != 0 && t.Phase != phaseAborting {
			overdueCount++
		}
		openCounts[t.Deployment]++
		if t.IsHeld() {
			heldCounts[t.Deployment]++
		}
		c.checkTransaction(t)
	})
	c.requireCondition(cancellationCount == s.root.CancellationCount && overdueCount == s.root.OverdueTransactionCount,
		"%d cancellations and %d overdue transactions are counted, expected %d and %d",
		s.root.CancellationCount, s.root.OverdueTransactionCount, cancellationCount, overdueCount)
	idCount, transactionCount := s.indexes.transactionNumbers.GetCount(), s.transactions.cells.GetCount()
	c.requireCondition(idCount == transactionCount, "%d IDs are open, but %d transactions", idCount, transactionCount)
	reservedCounts := s.countReservedStarts()
	for _, d := range s.root.Deployments {
		openCounts[d.Number] += reservedCounts[d.Number]
		c.requireCondition(d.OpenTransactionCount == openCounts[d.Number] &&
			d.HeldTransactionCount == heldCounts[d.Number],
			"deployment %d counts %d open and %d held transactions, expected %d and %d",
			d.Number, d.OpenTransactionCount, d.HeldTransactionCount, openCounts[d.Number], heldCounts[d.Number])
	}
}

func (c *invariantChecker) checkTransaction(t *Transaction) {
	number, _ := c.actual.FindTransactionNumber(t.Id)
	c.requireCondition(number == t.Number, "ID %q leads to transaction %d, expected %d", t.Id, number, t.Number)
	for timer := range t.visitTimers {
		c.requireTimer(timer)
	}
	deadline := t.getDeadline()
	for _, extension := range slices.Backward(t.DeadlineExtensions) {
		c.requireCondition(extension.PreviousDeadline < deadline,
			"the deadline of transaction %q was extended from %d to %d", t.Id, extension.PreviousDeadline, deadline)
		deadline = extension.PreviousDeadline
	}
	c.requireCondition(len(t.Pending) == 0 || t.CanMigrate(),
		"transaction %q has %d pending operations in %v", t.Id, len(t.Pending), t.Phase)
	c.requireCondition(t.Cancellation == nil || t.CanMigrate() && (t.Runnable || !t.Cancellation.HasWork),
		"transaction %q has a cancellation in %v with runnable=%t", t.Id, t.Phase, t.Runnable)
	work, hasWork := c.actual.leaderWork.SeekKey(workTransaction, t.Number)
	c.requireCondition((hasWork && work.Rank == t.Number) == t.stored.needsLeader,
		"the leader's work contradicts transaction %q with needsLeader=%t", t.Id, t.stored.needsLeader)
	c.requireCondition(t.local.home == c.actual.group && t.local.prepareTimestamp == 0,
		"transaction %q has home=%d and prepareTimestamp=%d", t.Id, t.local.home, t.local.prepareTimestamp)
	c.requireCondition(t.Phase != phaseAborting || t.stored.participationCount == 0 ||
		slices.Contains(t.Ending.Awaited, uint32(t.local.home)),
		"transaction %q is aborted, but has %d holds", t.Id, len(t.local.holds))
	c.expected.retainAccounts(&t.local)
	if t.Ending.GetSequence() != 0 {
		c.expected.insertMarks(&t.local, t.Ending.Sequence)
	}
	c.checkParticipation(&t.local)
}

func (c *invariantChecker) checkParticipation(p *participation) {
	s := c.actual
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
		"reference %#x is prepared at %d, above the clock %d", p.getReference(), p.prepareTimestamp, s.root.Clock)
	if item, exists := s.findMarkedPrepare(p); exists {
		c.expected.insertMarks(p, item.Rank)
	}
	c.prepared = append(c.prepared, s.peekParticipation(p.getReference()))
}

func (c *invariantChecker) checkAccounts() {
	slices.SortFunc(c.prepared, func(a, b *participation) int {
		return cmp.Compare(a.prepareTimestamp, b.prepareTimestamp)
	})
	for _, p := range c.prepared {
		c.expected.markPrepared(p)
	}
	for _, derived := range c.expected.accounts.accounts {
		amount := DecodeCounter(c.actual.GetValue(derived.address))
		isValid := derived.reserved <= amount && derived.preparedCredit <= math.MaxInt64-amount
		c.requireCondition(isValid || keyspace.GetKind(derived.address) != keyspace.Counter,
			"%s has amount=%d, reserved=%d and prepared_credit=%d",
			describeAddress(derived.address), amount, derived.reserved, derived.preparedCredit)
	}
	err := c.actual.accounts.compareTentative(&c.expected.accounts)
	c.requireCondition(err == nil, "%v", err)
}

func (c *invariantChecker) addGrant(p *participation, h *hold) {
	if h.defersTimeouts() {
		c.requireCondition(containsItem(&c.actual.timers, newTimer(h.amount, timerDeferral, h.id, p.getReference())),
			"the grant of message %d to reference %#x defers timeouts, but has no timer", h.message, p.getReference())
		c.withdrawableHolders[h.message] = append(c.withdrawableHolders[h.message], p.getReference())
	}
	switch {
	case h.isReservation():
		c.expected.accounts.getAccount(h.address).reserved += h.amount
	case h.kind == operationLock:
		var lock enginepb.LockState
		loadRecord(&c.actual.locks, h.address, &lock)
		ownCount := p.sumGrants(h.address).lockCount
		c.requireCondition(!h.exclusive || ownCount == lock.HoldCount,
			"reference %#x locks %s exclusively, but has %d of its %d holds", p.getReference(),
			describeAddress(h.address), ownCount, lock.HoldCount)
		c.expected.addLockHold(p, h)
	case h.owned.content != nil:
		c.requireCondition(c.actual.messages.findRecord(h.message) == nil,
			"message %d has a record, although reference %#x owns it", h.message, p.getReference())
	case h.kind == operationSelect && !h.isRejected:
		c.heldCounts[h.message]++
	}
}

// checkWaiter also requires that nothing is available for the waiter, since no later event would grant it.
func (c *invariantChecker) checkWaiter(p *participation, h *hold) {
	s := c.actual
	switch h.kind {
	case operationLock:
		c.expected.addKeyWaiter(p, h)
		var lock enginepb.LockState
		loadRecord(&s.locks, h.address, &lock)
		c.requireCondition(lock.HoldCount > 0 || lock.HasContinuation, "reference %#x waits for the free lock %s",
			p.getReference(),
			describeAddress(h.address))
	case operationSelect:
		if h.isScanning() {
			c.expected.updateScanItems(p, h, h.appendCases(nil), (*memory.Set).Insert)
		}
		for selected := range h.visitCases {
			if isTopic(selected.address) {
				c.topicWaiterCounts[string(selected.address)]++
			}
			s.scans = scanState{remainingSeekCount: math.MaxInt}
			m, _, _ := s.findMessage(p, h, &selected, 0)
			if m == nil || h.isScanning() || (m.Number < h.position && s.hasExpired(m)) {
				continue // A monotonic timer may have ended the TTL before the wait began.
			}
			m, _, _ = s.findEarliestOnAddress(p, h, h.appendCases(nil), selected.address)
			isDelayed := m.isFenceFor(p) || hasKey(&s.keyFlags, s.getCaseKey(&selected)) ||
				(!m.isCopy() && s.findCompetitor(h, m) != 0)
			c.requireCondition(s.wakeUps.GetCount() > 0 || isDelayed,
				"reference %#x waits although %s has a message for it", p.getReference(),
				describeAddress(selected.address))
		}
	default:
		c.expected.addKeyWaiter(p, h)
		_, isBlocked := s.accounts.findPrepared(h.address, h.blockingTimestamp, func(int, int64) bool { return true })
		isBlocked = isBlocked || (h.blockingTimestamp == noBlockingTimestamp && s.awaitsUndecided(h, 1))
		c.requireCondition(isBlocked || s.hasContinuations(),
			"reference %#x waits on %s, which has no prepare at or below %d",
			p.getReference(), describeAddress(h.address), h.blockingTimestamp)
	}
}

func (c *invariantChecker) checkMessages() {
	s, heldMessageCount, queuedCount, runnableCount := c.actual, 0, 0, 0
	s.messages.scanRecords(func(m *storedMessage) {
		c.requireCondition(m.HeldCount == c.heldCounts[m.Number],
			"message %d counts %d grants, expected %d", m.Number, m.HeldCount, c.heldCounts[m.Number])
		c.requireCondition(m.Listed || m.Waking || m.HeldCount > 0, "message %d is neither listed, waking nor held",
			m.Number)
		if m.HeldCount > 0 {
			heldMessageCount++
		}
		if m.Waking && !m.isCopy() {
			queuedCount++
		}
		for _, holder := range c.withdrawableHolders[m.Number] {
			c.expected.updateWithdrawableGrant(holder, m, (*memory.Set).Insert)
		}
		if s.isUndecided(m) {
			c.expected.fences.Insert(s.newFence(m))
		}
		isRetained := m.IsPrepared || (m.AwaitsOwner && m.ExpiryTime <= s.getTimerTime()) ||
			(s.hasExpired(m) && (m.Retention.GetCause() == retainedByWait || s.isUndecided(m)))
		if m.Listed && !m.Waking && !isRetained && (!m.HasDefaultTtl || m.ExpiryTime > s.root.Time) {
			c.requireTimer(newTimer(m.ExpiryTime, timerMessage, 0, m.Number))
		}
	})
	c.requireCondition(heldMessageCount == len(c.heldCounts),
		"%d messages are granted, but %d of them exist", len(c.heldCounts), heldMessageCount)
	c.requireCondition(queuedCount == s.wakingMessages.GetCount() && (runnableCount == 0 || s.wakeUps.GetCount() > 0),
		"%d channel messages are waking, but %d are queued, with %d turns", queuedCount, s.wakingMessages.GetCount(),
		s.wakeUps.GetCount())
}

func (c *invariantChecker) checkSubscriptions() {
	activeCount := 0
	c.actual.subscriptions.Scan(func(address, encoded []byte) {
		var subscription enginepb.Subscription
		decodeMessage(encoded, &subscription)
		expectedCount := c.topicWaiterCounts[string(address)]
		c.requireCondition(subscription.WaiterCount == expectedCount,
			"the subscription to %s counts %d waiters, expected %d", describeAddress(address), subscription.WaiterCount,
			expectedCount)
		if expectedCount > 0 {
			activeCount++
		} else {
			c.requireTimer(newTimer(subscription.IdleTimeoutTime, timerSubscription, 0, subscription.Generation))
		}
	})
	c.requireCondition(activeCount == len(c.topicWaiterCounts),
		"%d topic keys have waiters, but %d of them a subscription", len(c.topicWaiterCounts), activeCount)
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
			"the stream to group %d counts %d unacknowledged bytes, expected %d", group, stream.UnacknowledgedBytes,
			byteCount)
	}
}

func (c *invariantChecker) compareContainers() {
	compare := func(name string, actual, expected hashedContainer) {
		c.requireCondition(actual.GetHash() == expected.GetHash(),
			"%s has %d items with hash %016x, expected %d with hash %016x",
			name, actual.GetCount(), actual.GetHash(), expected.GetCount(), expected.GetHash())
	}
	a, e := c.actual, c.expected
	var holdCounts memory.Table
	a.locks.Scan(func(address, encoded []byte) {
		var lock enginepb.LockState
		decodeMessage(encoded, &lock)
		c.requireCondition(!lock.HasContinuation || a.hasContinuations(), "the lock %s has lost its continuation",
			describeAddress(address))
		e.storeRecord(&holdCounts, address,
			&enginepb.LockState{HoldCount: lock.HoldCount, ExclusiveHoldCount: lock.ExclusiveHoldCount})
	})
	compare("locks", &holdCounts, &e.locks)
	compare("fences", &a.fences, &e.fences)
	compare("lockHolders", &a.lockHolders, &e.lockHolders)
	compare("waitingHolders", &a.waitingHolders, &e.waitingHolders)
	compare("withdrawableGrants", &a.withdrawableGrants, &e.withdrawableGrants)
	compare("lockWaiters", &a.lockWaiters, &e.lockWaiters)
	compare("scanningWaiters", &a.scanningWaiters, &e.scanningWaiters)
	compare("scannedAddresses", &a.scannedAddresses, &e.scannedAddresses)
	compare("marks", &a.marks, &e.marks)
	compare("undecidedAmounts", &a.undecidedAmounts, &e.undecidedAmounts)
	compare("undecidedWaiters", &a.undecidedWaiters, &e.undecidedWaiters)
	compare("blockedWaiters", &a.blockedWaiters, &e.blockedWaiters)
	for i, index := range a.indexes.listHashed() {
		compare(fmt.Sprint("index ", i), index, e.indexes.listHashed()[i])
	}
	compare("blockedAmounts", &a.indexes.blockedAmounts, &e.indexes.blockedAmounts)
	compare("startDays", &a.indexes.startDays.days, &e.indexes.startDays.days)
	compare("outbox", &a.outbox, &e.outbox)
}
