package intentmodel

import "slices"

// applyEntry is Apply.
func (m *model) applyEntry(s *groupState, command func(*groupState)) {
	s.logIndex, s.entryTimestamp = s.logIndex+1, 0
	for group := range s.streams {
		s.streams[group].entryStart = len(s.streams[group].outbox)
	}
	command(s)
	for hasChanged := true; hasChanged; {
		m.resumeWaiters(s)
		m.advanceMove(s)
		local := &s.streams[s.group]
		hasChanged = len(local.inbox) > 0
		for len(local.inbox) > 0 {
			m.applyFirstMessage(s, s.group)
		}
	}
}

// sendMessage delivers a message within a group at the end of the entry.
func (m *model) sendMessage(s *groupState, receiver int, sent message) {
	sent.clock = s.clock
	if other := &s.streams[receiver]; receiver == s.group {
		other.inbox = append(other.inbox, sent)
	} else {
		other.outbox = append(other.outbox, sent)
	}
}

// receiveChunk applies the messages from firstPosition on, and defers some of them.
func (m *model) receiveChunk(s *groupState, sender, firstPosition int, chunk []message) {
	other := &s.streams[sender]
	for _, received := range chunk[min(len(chunk), other.receivedCount-firstPosition):] {
		other.receivedCount++
		if !m.mutates(deferredChunkKeepsClock) {
			s.clock = max(s.clock, received.clock)
		}
		other.inbox = append(other.inbox, received)
		if received.kind == kindFloor && m.mutates(floorOvertakesCommit) || received.kind == kindBarrierAnswer && m.mutates(barrierOvertakesCommit) {
			m.applyMessage(s, sender, received)
			other.inbox[len(other.inbox)-1] = message{kind: kindFloor}
		}
	}
	m.applyInbox(s, sender)
}

func (m *model) applyInbox(s *groupState, sender int) {
	for len(s.streams[sender].inbox) > 0 && (s.streams[sender].inbox[0].kind != kindCommit || m.random.IntN(3) > 0) {
		m.applyFirstMessage(s, sender)
	}
}

func (m *model) applyFirstMessage(s *groupState, sender int) {
	other := &s.streams[sender]
	first := other.inbox[0]
	other.inbox = slices.Delete(other.inbox, 0, 1)
	m.applyMessage(s, sender, first)
}

func (m *model) applyMessage(s *groupState, sender int, received message) {
	waiter := hold{kind: waitingReserve, transaction: received.transaction, home: sender, amount: received.amount, earlier: received.earlier}
	s.clock = max(s.clock, received.clock)
	switch other := &s.streams[sender]; received.kind {
	case kindRead:
		waiter.kind = waitingRead
		fallthrough
	case kindReserve:
		m.addWaiter(s, received.key, waiter)
	case kindAnswer, kindPrepared:
		m.handleAnswer(s, received)
	case kindPrepare:
		m.handlePrepare(s, sender, received)
	case kindCommit:
		m.applyCommit(s, received)
	case kindAbort:
		s.counters[received.key].releaseHolds(newTransactionSet(received.transaction))
	case kindFloor:
		m.applyFloor(s, sender, received.amount)
	case kindBarrier:
		m.sendMessage(s, sender, message{kind: kindBarrierAnswer})
	case kindBarrierAnswer:
		other.passedBarrierClock, other.pendingBarrierClock = other.pendingBarrierClock, 0
	case kindDrain:
		if received.move.number > s.move.number {
			m.beginDraining(s, received.move)
		}
	case kindDrained:
		if received.move == s.move.draining {
			s.move.reportCount++
		}
	case kindMoveDecision:
		m.applyMoveDecision(s, received.move)
	}
}
