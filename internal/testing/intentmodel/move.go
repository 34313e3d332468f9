package intentmodel

import "slices"

// A move transfers one key with its reservations, and the transactions whose home key it is. The model merges the phases
// of package handover into one report, which a group sends once it has no message about the key left to send.

// move never changes once it is sent.
type move struct {
	number, key, source, target int
	// The decision adds these.
	isCommitted  bool
	counter      counter
	transactions []transaction
}

type moveState struct {
	number, decidedNumber, mapEpoch, reportCount int
	draining                                     *move
	hasReported                                  bool
}

func (state *moveState) affects(t *transaction) bool {
	return state.draining != nil && slices.Contains([]int{t.homeKey, t.source, t.target}, state.draining.key)
}

func (m *model) beginMove(s *groupState, begun *move) {
	if s.owners[begun.key] == s.group && begun.number == s.move.decidedNumber+1 && s.move.draining == nil {
		m.broadcastMessage(s, message{kind: kindDrain, move: begun})
		m.beginDraining(s, begun)
	}
}

// beginDraining prepares the finished transactions, because the source cannot know of one that only credits its key.
func (m *model) beginDraining(s *groupState, begun *move) {
	s.move.number, s.move.draining, s.move.hasReported, s.move.reportCount = begun.number, begun, false, 0
	for index := range s.transactions {
		if t := &s.transactions[index]; t.phase == finished && !m.mutates(drainingDoesNotPrepare) {
			m.sendPrepares(s, t)
		}
	}
	if !m.mutates(drainingKeepsFloor) {
		m.resetIntents(s, begun.source)
	}
}

func (m *model) broadcastMessage(s *groupState, sent message) {
	for group := range groupCount {
		if group != s.group {
			m.sendMessage(s, group, sent)
		}
	}
}

func (m *model) advanceMove(s *groupState) {
	draining := s.move.draining
	if draining == nil {
		return
	}
	// These are the transactions that have a row in the source, and keep its shard unsettled.
	isUnsettled := func(t transaction) bool {
		hasRow := t.homeKey == draining.key || t.source == draining.key || t.target == draining.key && (t.isPreparing || s.group == draining.source)
		return hasRow && t.phase != started && t.phase != answered
	}
	if !s.move.hasReported && !slices.ContainsFunc(s.transactions, isUnsettled) {
		s.move.hasReported = true
		m.sendMessage(s, draining.source, message{kind: kindDrained, move: draining})
	}
	if draining.source == s.group && s.move.reportCount == groupCount {
		m.applyMoveDecision(s, m.decideMove(s))
	}
}

func (m *model) decideMove(s *groupState) *move {
	result, exported := *s.move.draining, cloneState(s)
	result.isCommitted, result.counter = m.random.IntN(4) > 0, exported.counters[result.key]
	result.counter.intents = nil
	result.transactions = slices.DeleteFunc(exported.transactions, func(t transaction) bool { return t.homeKey != result.key })
	if m.mutates(moveDropsReservedAmount) {
		for index := range result.transactions {
			result.transactions[index].reservedAmount = 0
		}
	}
	return &result
}

// applyMoveDecision forwards result before any message that follows from it.
func (m *model) applyMoveDecision(s *groupState, result *move) {
	if result.number <= s.move.decidedNumber {
		return
	}
	s.move.number, s.move.decidedNumber, s.move.draining = result.number, result.number, nil
	m.broadcastMessage(s, message{kind: kindMoveDecision, move: result})
	if !result.isCommitted {
		return
	}
	s.owners[result.key] = result.target
	s.move.mapEpoch++
	switch c := &s.counters[result.key]; s.group {
	case result.source:
		*c = counter{}
		s.transactions = slices.DeleteFunc(s.transactions, func(t transaction) bool { return t.homeKey == result.key })
	case result.target:
		*c = counter{amount: result.counter.amount, applied: result.counter.applied, holds: slices.Clone(result.counter.holds)}
		s.transactions = append(s.transactions, result.transactions...)
		m.statistics.moveCount++
	}
}
