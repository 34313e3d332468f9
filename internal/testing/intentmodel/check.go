package intentmodel

import (
	"fmt"
	"slices"
)

// reportViolation keeps only the first violation.
func (m *model) reportViolation(format string, arguments ...any) {
	if m.violation == nil {
		m.violation = fmt.Errorf(format, arguments...)
	}
}

// visitCommitsOn yields the decided commits on key. A client may know each of them.
func (m *model) visitCommitsOn(key int, visit func(commit)) {
	for _, l := range m.leaders {
		for _, decided := range l.state.commits {
			if slices.Contains(decided.keys, key) {
				visit(decided)
			}
		}
	}
}

func (m *model) listCommitsOn(key int) (commits transactionSet) {
	m.visitCommitsOn(key, func(decided commit) { commits |= newTransactionSet(decided.transaction) })
	return commits
}

// checkEarlierCommits is called for a refusal, an overflow or an unlocked read.
func (m *model) checkEarlierCommits(s *groupState, key int, waiter hold) {
	if missing := waiter.earlier &^ s.counters[key].applied &^ m.undoneCommits; missing != 0 {
		m.reportViolation("the answer to transaction %d on key %d misses the earlier commits %#x", waiter.transaction, key, missing)
	}
}

func (m *model) checkAmount(s *groupState, key int) {
	c := &s.counters[key]
	if s.owners[key] != s.group {
		m.reportViolation("group %d applies a commit to key %d of group %d", s.group, key, s.owners[key])
	}
	if reserved := c.sumHolds(reservation); c.amount < reserved || c.amount > maxAmount {
		m.reportViolation("key %d has the amount %d, expected %d to %d", key, c.amount, reserved, maxAmount)
	}
}

func (m *model) checkExcessiveDebit(t *transaction) {
	if debit := -t.deltas[t.source]; debit <= t.requestedAmount {
		m.reportViolation("transaction %d aborts with a debit of %d and a reservation of %d", t.id, debit, t.requestedAmount)
	}
}

// checkReads compares each read with all commits, including those that were decided after it.
func (m *model) checkReads() {
	for _, r := range m.reads {
		for _, s := range r.sessions {
			if !r.isComplete {
				continue
			}
			expected := m.initialAmounts[s.key]
			m.visitCommitsOn(s.key, func(decided commit) {
				if decided.timestamp <= r.timestamp {
					expected += decided.deltas[s.key]
				} else if r.earlier&newTransactionSet(decided.transaction) != 0 {
					m.reportViolation("the read at timestamp %d misses the earlier commit at %d on key %d", r.timestamp, decided.timestamp, s.key)
				}
			})
			if s.amount != expected {
				m.reportViolation("the read at timestamp %d returns %d for key %d, expected %d", r.timestamp, s.amount, s.key, expected)
			}
		}
	}
}

// findOpenWork describes something that has not ended, or returns "".
func (m *model) findOpenWork() string {
	for group, l := range m.leaders {
		s := l.state
		if len(s.transactions) > 0 {
			return fmt.Sprintf("transaction %d of group %d is open", s.transactions[0].id, group)
		}
		if s.move.draining != nil || s.move.decidedNumber != m.leaders[0].state.move.decidedNumber {
			return fmt.Sprintf("group %d has no decision on a move", group)
		}
	}
	return ""
}

// findRemainder describes a message in transit or a row that remains, or returns "".
func (m *model) findRemainder() string {
	for group, l := range m.leaders {
		for key, c := range l.state.counters {
			if len(c.intents)+len(c.holds) > 0 {
				return fmt.Sprintf("group %d has the intents %v and the holds %v on key %d", group, c.intents, c.holds, key)
			}
		}
		for peer, other := range m.leaders {
			if peer != group && l.state.streams[peer].getAppliedCount() < len(other.state.streams[group].outbox) {
				return fmt.Sprintf("group %d has not applied all messages of group %d", group, peer)
			}
		}
	}
	return ""
}

// checkConservation requires that all messages are applied.
func (m *model) checkConservation() {
	for key, owner := range m.leaders[0].state.owners {
		expected := m.initialAmounts[key]
		m.visitCommitsOn(key, func(decided commit) { expected += decided.deltas[key] })
		if amount := m.leaders[owner].state.counters[key].amount; amount != expected {
			m.reportViolation("key %d ends with the amount %d, expected %d", key, amount, expected)
		}
	}
}
