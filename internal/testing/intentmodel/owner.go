package intentmodel

import "slices"

// This file has the part of Apply that concerns the owner of a key.

// grantIntent applies a request of home, and reports whether its intent is live.
func (m *model) grantIntent(s *groupState, home, key, id int) bool {
	c, floor := &s.counters[key], s.streams[home].receivedFloor
	if id < floor && !m.mutates(lateRequestIsGranted) || id >= floor+idWindow && !m.mutates(requestOvertakesReset) ||
		!m.mutates(leaderChoosesRefusal) && !m.permitsIntent(s, key) {
		return false
	}
	for index, live := range c.intents {
		if live.home == home && m.mutates(renewalResetsTimestamp) {
			c.intents[index].since = s.clock
		}
	}
	c.intents = append(c.intents, intent{home: home, id: id, since: s.clock})
	return true
}

func (m *model) permitsIntent(s *groupState, key int) bool {
	c := &s.counters[key]
	total := c.amount + c.sumHolds(preparedEffect)
	if !m.mutates(renewalOvertakesCredit) {
		total += c.sumHolds(waitingCredit)
	}
	isDraining := s.move.draining != nil && s.move.draining.key == key && !m.mutates(drainingKeyGetsIntent)
	return s.owners[key] == s.group && !isDraining && (total <= maxIntentAmount || m.mutates(intentIgnoresAmount))
}

func (m *model) applyFloor(s *groupState, home, floor int) {
	s.streams[home].receivedFloor = max(s.streams[home].receivedFloor, floor)
	for key := range s.counters {
		c := &s.counters[key]
		c.intents = slices.DeleteFunc(c.intents, func(live intent) bool { return live.home == home && live.id < floor })
	}
}

// addWaiter gives the hold a clock of its own, so that only a later barrier passes it.
func (m *model) addWaiter(s *groupState, key int, waiter hold) {
	if s.owners[key] != s.group {
		m.reportViolation("group %d has a request of transaction %d for key %d of group %d", s.group, waiter.transaction, key, s.owners[key])
	}
	waiter.since = s.clock
	s.clock++
	s.counters[key].holds = append(s.counters[key].holds, waiter)
}

// awaitsBarriers reports whether a commit on key may have been decided before waiter arrived, and not be applied.
func (m *model) awaitsBarriers(s *groupState, key int, waiter hold) (isWaiting bool) {
	awaitHome := func(home, since int) {
		other := &s.streams[home]
		if since > waiter.since || other.passedBarrierClock > waiter.since {
			return
		}
		isWaiting = true
		if other.pendingBarrierClock == 0 {
			s.clock++
			other.pendingBarrierClock = s.clock
			m.sendMessage(s, home, message{kind: kindBarrier})
		}
	}
	for _, h := range s.counters[key].holds {
		if h.kind == preparedEffect {
			awaitHome(h.home, h.since)
		}
	}
	if !m.mutates(refusalIgnoresIntents) {
		for _, live := range s.counters[key].intents {
			awaitHome(live.home, live.since)
		}
	}
	return isWaiting
}

// resumeWaiters ends every entry.
func (m *model) resumeWaiters(s *groupState) {
	for key := range s.counters {
		c := &s.counters[key]
		for index := 0; index < len(c.holds); index++ {
			switch h := c.holds[index]; {
			case h.kind == reservation, h.kind == preparedEffect, h.kind == waitingCredit && h.home == s.group:
			case h.kind == waitingReserve && h.amount <= c.amount-c.sumHolds(reservation):
				c.holds[index].kind = reservation
				m.sendMessage(s, h.home, message{kind: kindAnswer, transaction: h.transaction})
			case h.kind == waitingCredit:
				if fits, isWaiting := m.checkCredit(s, key, h); !isWaiting {
					c.holds = slices.Delete(c.holds, index, index+1)
					index--
					m.answerPrepare(s, key, h, fits)
				}
			case !m.awaitsBarriers(s, key, h):
				m.checkEarlierCommits(s, key, h)
				c.holds = slices.Delete(c.holds, index, index+1)
				index--
				m.sendMessage(s, h.home, message{kind: kindAnswer, transaction: h.transaction, isRefusal: h.kind == waitingReserve})
			}
		}
	}
}

// checkCredit decides a prepared or local credit. One that takes the room of the intents waits for their end.
func (m *model) checkCredit(s *groupState, key int, credit hold) (fits, isWaiting bool) {
	c := &s.counters[key]
	total := c.amount + c.sumHolds(preparedEffect) + credit.amount
	switch {
	case total <= maxIntentAmount:
		return true, false
	case len(c.intents) > 0 && !m.mutates(creditIgnoresIntents):
		return false, true
	case total <= maxAmount:
		return true, false
	case m.awaitsBarriers(s, key, credit):
		return false, true
	}
	m.checkEarlierCommits(s, key, credit)
	m.statistics.overflowCount++
	return false, false
}

func (m *model) handlePrepare(s *groupState, home int, prepare message) {
	h := hold{kind: waitingCredit, transaction: prepare.transaction, home: home, amount: prepare.amount, earlier: prepare.earlier}
	if prepare.amount > 0 {
		m.addWaiter(s, prepare.key, h)
	} else {
		m.answerPrepare(s, prepare.key, h, true)
	}
}

func (m *model) answerPrepare(s *groupState, key int, h hold, fits bool) {
	if fits {
		s.clock++
		h.kind, h.since = preparedEffect, s.clock
		s.counters[key].holds = append(s.counters[key].holds, h)
	}
	m.sendMessage(s, h.home, message{kind: kindPrepared, transaction: h.transaction, key: key, timestamp: s.clock, isRefusal: !fits})
}

func (m *model) applyCommit(s *groupState, committed message) {
	s.clock = max(s.clock, committed.timestamp)
	for key, transactions := range committed.committed {
		if transactions == 0 {
			continue
		}
		c := &s.counters[key]
		c.amount, c.applied = c.amount+committed.deltas[key], c.applied|transactions
		c.changes = append(c.changes, change{timestamp: committed.timestamp, delta: committed.deltas[key]})
		c.releaseHolds(transactions)
		m.checkAmount(s, key)
	}
}

func (c *counter) releaseHolds(transactions transactionSet) {
	c.holds = slices.DeleteFunc(c.holds, func(h hold) bool { return transactions&newTransactionSet(h.transaction) != 0 })
}
