package intentmodel

import "slices"

// This file has the part of Apply that concerns the home of a transaction.

type phase int

const (
	started phase = iota
	awaitingAnswer
	answered
	finished
	// decided means that Apply has the decision, and waits for prepares or has deferred the commit. It then has no intents.
	decided
)

// transaction reserves on, or reads, its source key if it has one. It then changes the source and credits its target key.
type transaction struct {
	id, homeKey, source, target int
	readsSource, mustPrepare    bool
	// reservedAmount is zero until the owner has granted requestedAmount.
	requestedAmount, reservedAmount int
	deltas                          [keyCount]int

	phase        phase
	isPreparing  bool
	isPrepared   [keyCount]bool
	minTimestamp int
}

// listKeys returns the keys on which the commit of t changes an amount or releases a reservation.
func (t *transaction) listKeys() []int {
	if t.source == noKey || t.readsSource {
		return []int{t.target}
	}
	return []int{t.source, t.target}
}

// intentAnswer is the zero value if there is no answer.
type intentAnswer struct {
	owner, id, clock, logIndex int
	isRefusal                  bool
}

func (s *groupState) findTransaction(id int) *transaction {
	if index := slices.IndexFunc(s.transactions, func(t transaction) bool { return t.id == id }); index >= 0 {
		return &s.transactions[index]
	}
	return nil
}

func (s *groupState) deleteTransaction(id int) {
	s.transactions = slices.DeleteFunc(s.transactions, func(t transaction) bool { return t.id == id })
}

// applyStep is void while a key of the transaction drains.
func (m *model) applyStep(s *groupState, id int) {
	t := s.findTransaction(id)
	if t == nil || s.move.affects(t) {
		return
	}
	switch {
	case t.phase == started && t.source != noKey:
		request := message{kind: kindReserve, transaction: id, key: t.source, amount: t.requestedAmount, earlier: m.listCommitsOn(t.source)}
		if t.readsSource {
			request.kind = kindRead
		}
		t.phase = awaitingAnswer
		m.sendMessage(s, s.owners[t.source], request)
	case t.phase != started && t.phase != answered:
	case t.source != noKey && -t.deltas[t.source] > t.reservedAmount && !m.mutates(debitIsUnchecked):
		m.checkExcessiveDebit(t)
		m.abortTransaction(s, t)
	default:
		t.phase = finished
		if t.mustPrepare || s.move.draining != nil {
			m.sendPrepares(s, t)
		}
	}
}

func (m *model) sendPrepares(s *groupState, t *transaction) {
	if t.isPreparing {
		return
	}
	t.isPreparing = true
	for _, key := range t.listKeys() {
		if owner := s.owners[key]; owner != s.group {
			m.sendMessage(s, owner, message{kind: kindPrepare, transaction: t.id, key: key, amount: t.deltas[key], earlier: m.listCommitsOn(key)})
		}
	}
}

func (m *model) handleAnswer(s *groupState, answer message) {
	switch t := s.findTransaction(answer.transaction); {
	case t == nil:
	case answer.isRefusal:
		m.statistics.refusalCount++
		m.abortTransaction(s, t)
	case answer.kind == kindPrepared:
		t.isPrepared[answer.key], t.minTimestamp = true, max(t.minTimestamp, answer.timestamp)
		m.commitIfReady(s, t.id)
	default:
		t.phase, t.reservedAmount = answered, t.requestedAmount
	}
}

func (m *model) abortTransaction(s *groupState, t *transaction) {
	id := t.id
	for _, key := range t.listKeys() {
		m.sendMessage(s, s.owners[key], message{kind: kindAbort, transaction: id, key: key})
	}
	s.deleteTransaction(id)
}

type decision struct {
	transaction int
	answers     [keyCount]intentAnswer
}

// applyDecision commits at once under the intents of logged, or else prepares.
func (m *model) applyDecision(s *groupState, logged decision) {
	t := s.findTransaction(logged.transaction)
	if t == nil || t.phase != finished {
		return
	}
	t.phase = decided
	if t.isPreparing {
		m.commitIfReady(s, t.id)
		return
	}
	if m.hasLiveIntents(s, t, logged) && !m.lacksBudget() && (s.owners[t.target] != s.group || m.checkLocalCredit(s, t)) {
		m.commitUnderIntents(s, t, logged)
	} else if t := s.findTransaction(logged.transaction); t != nil {
		m.sendPrepares(s, t)
	}
}

func (m *model) lacksBudget() bool { return m.random.IntN(8) == 0 }

// hasLiveIntents reports whether each other owner has an intent that ends only after a COMMIT that is sent now.
func (m *model) hasLiveIntents(s *groupState, t *transaction, logged decision) bool {
	for _, key := range t.listKeys() {
		owner, answer := s.owners[key], logged.answers[key]
		switch other := &s.streams[owner]; {
		case owner == s.group, m.mutates(reservationNeedsNoIntent) && t.deltas[key] == 0:
		case answer.id == 0, answer.isRefusal, answer.owner != owner && !m.mutates(answerOutlivesMove):
			return false
		case answer.id < other.sentFloor && !m.mutates(applyIgnoresFloor):
			return false
		case other.usedCredit+t.deltas[key] > creditQuota && !m.mutates(quotaIsIgnored):
			m.resetIntents(s, owner)
			return false
		}
	}
	return true
}

func (m *model) commitUnderIntents(s *groupState, t *transaction, logged decision) {
	for _, key := range t.listKeys() {
		if other, answer := &s.streams[s.owners[key]], logged.answers[key]; s.owners[key] != s.group {
			other.usedCredit, other.requiredIndex = other.usedCredit+max(0, t.deltas[key]), max(other.requiredIndex, answer.logIndex)
			if !m.mutates(commitIgnoresAnswerClock) {
				t.minTimestamp = max(t.minTimestamp, answer.clock+1)
			}
			m.statistics.intentUseCount++
		}
	}
	m.commitTransaction(s, t)
}

// commitIfReady ends a transaction that prepares.
func (m *model) commitIfReady(s *groupState, id int) {
	t := s.findTransaction(id)
	if t == nil || t.phase != decided || m.lacksBudget() ||
		slices.ContainsFunc(t.listKeys(), func(key int) bool { return s.owners[key] != s.group && !t.isPrepared[key] }) {
		return
	}
	if s.owners[t.target] != s.group || m.checkLocalCredit(s, t) {
		m.commitTransaction(s, t)
	}
}

// checkLocalCredit reports whether t can commit now. It aborts t if its credit overflows.
func (m *model) checkLocalCredit(s *groupState, t *transaction) bool {
	c := &s.counters[t.target]
	isOwn := func(h hold) bool { return h.transaction == t.id && h.kind == waitingCredit }
	if !slices.ContainsFunc(c.holds, isOwn) {
		m.addWaiter(s, t.target, hold{kind: waitingCredit, transaction: t.id, home: s.group, amount: t.deltas[t.target], earlier: m.listCommitsOn(t.target)})
		if s.entryTimestamp == s.clock-1 {
			s.entryTimestamp++ // The waiter's clock separates no commit from a read.
		}
	}
	fits, isWaiting := m.checkCredit(s, t.target, c.holds[slices.IndexFunc(c.holds, isOwn)])
	if !fits && !isWaiting {
		m.abortTransaction(s, t)
	}
	return fits
}

// commitTransaction shares the timestamp of the entry's previous commit, unless the clock or t.minTimestamp has passed it.
func (m *model) commitTransaction(s *groupState, t *transaction) {
	if s.entryTimestamp == 0 || s.entryTimestamp < max(s.clock, t.minTimestamp) && !m.mutates(timestampIsAlwaysShared) {
		s.entryTimestamp = max(s.clock+1, t.minTimestamp)
		s.clock = s.entryTimestamp
	}
	var messages [groupCount]message
	for _, key := range t.listKeys() {
		owner := s.owners[key]
		messages[owner].kind, messages[owner].timestamp = kindCommit, s.entryTimestamp
		messages[owner].deltas[key], messages[owner].committed[key] = t.deltas[key], newTransactionSet(t.id)
	}
	s.commits = append(s.commits, commit{transaction: t.id, timestamp: s.entryTimestamp, deltas: t.deltas, keys: t.listKeys()})
	s.deleteTransaction(t.id)
	for owner, committed := range messages {
		switch {
		case committed.kind != kindCommit:
		case owner == s.group:
			m.applyCommit(s, committed)
		case !m.combineCommit(&s.streams[owner], committed):
			m.sendMessage(s, owner, committed)
		}
	}
}

// combineCommit reports whether it has added committed to the previous message of the entry.
func (m *model) combineCommit(other *stream, committed message) bool {
	if len(other.outbox) == other.entryStart {
		return false
	}
	previous := &other.outbox[len(other.outbox)-1]
	if previous.kind != kindCommit || previous.timestamp != committed.timestamp && !m.mutates(unequalTimestampsCombine) {
		return false
	}
	for key := range keyCount {
		previous.deltas[key] += committed.deltas[key]
		previous.committed[key] |= committed.committed[key]
	}
	m.statistics.combinationCount++
	return true
}

// raiseFloor ends the intents in owner whose IDs are below floor.
func (m *model) raiseFloor(s *groupState, owner, floor int) {
	home := s.group
	if owner == home || floor <= s.streams[owner].sentFloor {
		return
	}
	s.streams[owner].sentFloor = floor
	if m.mutates(floorBypassesStream) {
		m.sendRequest(owner, func(l *leader) { l.propose(func(s *groupState) { m.applyFloor(s, home, floor) }) })
	}
	if m.mutates(floorRestoresQuota) {
		s.streams[owner].usedCredit = 0
	}
	m.sendMessage(s, owner, message{kind: kindFloor, amount: floor})
}

// resetIntents ends every intent that owner can have. It grants no later one until it has applied the earlier commits.
func (m *model) resetIntents(s *groupState, owner int) {
	s.streams[owner].usedCredit = 0
	m.raiseFloor(s, owner, s.streams[owner].sentFloor+idWindow)
}
