package intentmodel

import (
	"math/rand/v2"
	"slices"
)

const (
	faultyActionCount = 2500
	// maxSettlingActionCount is the time after which a run without faults counts as stalled.
	maxSettlingActionCount = 30_000
	maxOpenReadCount       = 6
	smallAmount            = 5
)

// statistics counts the cases that the runs have reached.
type statistics struct {
	readCount, secondPassCount, sharedQueryCount                  int
	intentUseCount, combinationCount, refusalCount, overflowCount int
	moveCount, restoreCount                                       int
}

type model struct {
	random                  *rand.Rand
	mutation                mutation
	leaders, deposedLeaders [groupCount]*leader
	// events has the messages outside the streams, and the waits. An event returns false if it has to run again.
	events []func() bool
	points [groupCount][]*groupState

	hasFaults bool
	// While renewsAllIntents is set, every key is hot in every home.
	renewsAllIntents bool
	// isStreamStalled is indexed by the receiver.
	isStreamStalled [groupCount]bool
	// hotKey gets most credits.
	hotKey, maxCredit int

	initialAmounts   [keyCount]int
	transactionCount int
	undoneCommits    transactionSet
	reads            []*read
	statistics       *statistics
	violation        error
}

// action runs with a probability in proportion to its weight.
type action struct {
	weight int
	run    func(*leader)
}

// runModel returns the first violation of the run with seed, or nil.
func runModel(seed uint64, mutated mutation, counts *statistics) error {
	m := newModel(seed, mutated, counts)
	m.runActions(append(m.listProtocolActions(), m.listClientAndFaultActions()...), faultyActionCount, nil)

	m.hasFaults, m.isStreamStalled, m.renewsAllIntents = false, [groupCount]bool{}, seed%2 == 0
	m.requireEnd(m.findOpenWork)
	m.requireEnd(m.beginFinalRead())
	m.renewsAllIntents = false
	m.requireEnd(m.findRemainder)
	m.checkReads()
	m.checkConservation()
	return m.violation
}

func newModel(seed uint64, mutated mutation, counts *statistics) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), mutation: mutated, hasFaults: true, statistics: counts}
	m.hotKey, m.maxCredit = m.random.IntN(keyCount), m.selectNumber(1, smallAmount, 2*creditQuota, maxAmount)
	initialAmounts := []int{0, 10, 100}
	if m.random.IntN(2) == 0 {
		initialAmounts = append(initialAmounts, maxIntentAmount-smallAmount, maxIntentAmount, maxAmount)
	}
	var owners [keyCount]int
	for key := range keyCount {
		owners[key], m.initialAmounts[key] = key%groupCount, m.selectNumber(initialAmounts...)
	}
	for group := range groupCount {
		s := &groupState{group: group, owners: owners}
		for key, owner := range owners {
			if owner == group {
				s.counters[key].amount = m.initialAmounts[key]
			}
		}
		m.beginTerm(s)
		m.archivePoint(group)
	}
	return m
}

func (m *model) selectNumber(choices ...int) int { return choices[m.random.IntN(len(choices))] }

func (m *model) listProtocolActions() []action {
	return []action{
		{300, m.applyProposal},
		{400, func(*leader) { m.runEvent() }},
		{30, m.proposeSteps},
		{30, m.proposeDecisions},
		{100, func(l *leader) {
			if sender := m.random.IntN(groupCount); sender != l.state.group && !m.isStreamStalled[l.state.group] {
				m.proposeChunk(l, sender)
			}
		}},
		{m.selectFloorWeight(), func(l *leader) {
			if !m.renewsAllIntents || m.renewIntents(l) {
				m.proposeFloors(l)
			}
		}},
	}
}

// selectFloorWeight lets intents outlast several moves in some runs.
func (m *model) selectFloorWeight() int {
	if m.hasFaults {
		return m.selectNumber(0, 4, 12, 30)
	}
	return 8
}

// renewIntents reports whether all keys have an answer from the present period.
func (m *model) renewIntents(l *leader) (isComplete bool) {
	isComplete = true
	for key, owner := range l.state.owners {
		if owner != l.state.group && (l.answers[key].owner != owner || l.answers[key].id < l.periodStartIDs[owner]) {
			m.requestIntent(l, key)
			isComplete = false
		}
	}
	return isComplete
}

// listClientAndFaultActions draws the weights, so that each run stresses other rules.
func (m *model) listClientAndFaultActions() []action {
	return []action{
		{m.selectNumber(10, 25), m.startTransaction},
		{m.selectNumber(5, 20), func(l *leader) {
			m.beginRead(m.random.Perm(keyCount)[:1+m.random.IntN(2)], l.state.clock+m.random.IntN(30)-10)
		}},
		// A prediction, a renewal or the request of a deposed leader
		{m.selectNumber(5, 40), func(l *leader) { m.requestIntent(m.selectLeader(l.state.group), m.selectKey()) }},
		{10, func(l *leader) { l.propose(func(s *groupState) { s.clock += m.random.IntN(20) }) }},
		{m.selectNumber(0, 0, 2, 8), func(l *leader) { m.replaceLeader(l.state.group) }},
		{m.selectNumber(0, 1, 3), func(l *leader) { m.isStreamStalled[l.state.group] = !m.isStreamStalled[l.state.group] }},
		{m.selectNumber(0, 15, 60), m.proposeMove},
		{m.selectNumber(0, 30), func(l *leader) {
			m.archivePoint(l.state.group)
			if m.random.IntN(30) == 0 {
				m.restoreCluster()
			}
		}},
	}
}

// runActions stops early at a violation, or once isDone returns true.
func (m *model) runActions(actions []action, count int, isDone func() bool) {
	totalWeight := 0
	for _, a := range actions {
		totalWeight += a.weight
	}
	for index := 0; index < count && m.violation == nil && (isDone == nil || index%16 != 0 || !isDone()); index++ {
		l := m.leaders[m.random.IntN(groupCount)]
		if !l.isServing {
			m.applyProposal(l)
			continue
		}
		selected := 0
		for draw := m.random.IntN(totalWeight); draw >= actions[selected].weight; selected++ {
			draw -= actions[selected].weight
		}
		actions[selected].run(l)
	}
}

// requireEnd runs without faults until describeWork returns "".
func (m *model) requireEnd(describeWork func() string) {
	m.runActions(m.listProtocolActions(), maxSettlingActionCount, func() bool { return describeWork() == "" })
	if work := describeWork(); work != "" {
		m.reportViolation("%s after %d actions without faults", work, maxSettlingActionCount)
	}
}

// beginFinalRead returns the argument of requireEnd. It starts the read again if a late move fails it.
func (m *model) beginFinalRead() (describeWork func() string) {
	mapEpoch := -1
	return func() string {
		if work := m.findOpenWork(); work != "" {
			return work
		}
		if epoch := m.leaders[0].state.move.mapEpoch; epoch != mapEpoch {
			mapEpoch = epoch
			m.beginRead(m.random.Perm(keyCount), m.leaders[0].state.clock)
		}
		if !m.reads[len(m.reads)-1].isComplete {
			return "a read is open"
		}
		return ""
	}
}

func (m *model) selectKey() int { return m.selectNumber(m.hotKey, m.random.IntN(keyCount)) }

func (m *model) startTransaction(l *leader) {
	homeKey := m.random.IntN(keyCount)
	if m.transactionCount == maxTransactionCount {
		return
	}
	t := transaction{id: m.transactionCount, homeKey: homeKey, source: m.random.IntN(keyCount + 2), target: m.selectKey(), mustPrepare: m.random.IntN(6) == 0}
	m.transactionCount++
	t.deltas[t.target] = m.selectNumber(1, min(smallAmount, m.maxCredit), 1+m.random.IntN(m.maxCredit))
	switch {
	case t.source >= keyCount || t.source == t.target:
		t.source = noKey
	case m.random.IntN(4) == 0:
		t.readsSource = true
	default:
		t.requestedAmount = m.selectNumber(smallAmount, smallAmount, 1+m.random.IntN(maxAmount))
		t.deltas[t.source] = -m.selectNumber(0, t.requestedAmount, t.requestedAmount, t.requestedAmount+smallAmount)
	}
	m.leaders[l.state.owners[homeKey]].propose(func(s *groupState) {
		if s.owners[homeKey] == s.group && m.hasFaults {
			s.transactions = append(s.transactions, t)
		}
	})
}

// proposeMove stands for group 0, which requests a move once all groups have applied the previous one.
func (m *model) proposeMove(l *leader) {
	proposed := &move{number: l.state.move.decidedNumber + 1, key: m.selectKey(), source: l.state.group, target: m.random.IntN(groupCount)}
	l.propose(func(s *groupState) {
		isBusy := slices.ContainsFunc(m.leaders[:], func(other *leader) bool {
			return other.state.move.draining != nil || other.state.move.decidedNumber != proposed.number-1
		})
		if proposed.target != proposed.source && !isBusy && m.hasFaults {
			m.beginMove(s, proposed)
		}
	})
}

func (m *model) addEvent(event func() bool) { m.events = append(m.events, event) }

func (m *model) runEvent() {
	if len(m.events) > 0 {
		if index := m.random.IntN(len(m.events)); m.events[index]() {
			m.events = slices.Delete(m.events, index, index+1)
		}
	}
}

// sendUnreliably calls deliver zero to two times, and sometimes much later.
func (m *model) sendUnreliably(deliver func()) {
	copyCount, delay := 1, 0
	if m.hasFaults {
		copyCount, delay = m.selectNumber(0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2), m.selectNumber(0, 0, 0, 0, 0, 0, 3, 15)
	}
	for range copyCount {
		m.addEvent(func() bool {
			if delay > 0 {
				delay--
				return false
			}
			deliver()
			return true
		})
	}
}

// sendRequest delivers to a leader of group that has applied the entries of earlier terms.
func (m *model) sendRequest(group int, deliver func(*leader)) {
	m.sendUnreliably(func() {
		m.addEvent(func() bool {
			l := m.selectLeader(group)
			if l.isServing {
				deliver(l)
			}
			return l.isServing
		})
	})
}

// selectLeader sometimes returns a deposed leader.
func (m *model) selectLeader(group int) *leader {
	if deposed := m.deposedLeaders[group]; deposed != nil && deposed.isServing && m.hasFaults && m.random.IntN(6) == 0 {
		return deposed
	}
	return m.leaders[group]
}
