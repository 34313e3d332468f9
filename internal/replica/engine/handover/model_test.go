package handover

import (
	"cmp"
	"testing"
)

// This file is a model of the protocol, which shares no code with the package. It visits every interleaving of one move among
// three groups with one transaction, which reserves an amount of one counter and then commits, fails or is aborted. The streams
// are FIFO queues, a group may delay any of its actions, and the source may time out at any time. Raft is not modelled.

const (
	sourceGroup, targetGroup, thirdGroup = 0, 1, 2
	modelGroupCount                      = 3
)

// The phases, and the kinds of the messages that report them.
const (
	planned int8 = iota + 1
	draining
	listed
	frozen
	exported
	// The other kinds of messages.
	objection
	commitDecision
	abortDecision
	precopyMessage
	withdrawalMessage
	requestMessage
	answerMessage
	prepareMessage
	prepareDebitMessage
	preparedMessage
	commitMessage
	abortMessage
)

// The statuses of the transaction. It is zero in a group that is not its home, and after its outcome.
const (
	statusNew int8 = iota + 1
	statusWaiting
	statusHolding
	// statusFailed awaits its decision, and has sent nothing.
	statusFailed
	statusPreparing
)

type modelTransaction struct {
	status                int8
	participants, awaited [modelGroupCount]bool
	hasDebit              bool
}

type modelHold struct {
	exists bool
	home   int8
}

type modelCounter struct {
	exists               bool
	reserved, debitCount int8
}

type modelGroup struct {
	phase, decision int8
	reports         [modelGroupCount]int8

	isListed, hasWaiter, hasDivertedAnswer, hasObjection, hasPrecopy, isModified, isPrepared, hasPreparedDebit bool

	transaction modelTransaction
	hold        modelHold
	counter     modelCounter
}

type modelState struct {
	groups [modelGroupCount]modelGroup
	// streams is indexed by sender and receiver. Each byte is the kind of a message.
	streams [modelGroupCount][modelGroupCount]string
	// The source's LISTED and EXPORTED have these contents.
	listsTransaction    bool
	exportedTransaction modelTransaction
	exportedHold        modelHold
	exportedDebitCount  int8

	precopyCount, committedDebitCount int8
}

// modelLayout tells where the transaction and the counter begin, and which of them is in the moving shard.
type modelLayout struct {
	home, owner             int8
	movesHome, movesCounter bool
}

var modelLayouts = []modelLayout{
	{thirdGroup, sourceGroup, false, true}, {targetGroup, sourceGroup, false, true}, {sourceGroup, sourceGroup, false, true},
	{sourceGroup, thirdGroup, true, false}, {sourceGroup, targetGroup, true, false}, {sourceGroup, sourceGroup, true, true},
}

// modelRun applies actions to its state. defect names the rule that it omits.
type modelRun struct {
	modelState
	modelLayout
	defect, violation string
}

func (m *modelRun) require(condition bool, violation string) {
	if !condition {
		m.violation = cmp.Or(m.violation, violation)
	}
}

func (m *modelRun) sendMessage(sender, receiver, kind int8) {
	if sender == receiver {
		m.handleMessage(sender, receiver, kind)
	} else {
		m.streams[sender][receiver] += string(rune(kind))
	}
}

func (m *modelRun) broadcastMessage(sender, kind int8) {
	for receiver := range int8(modelGroupCount) {
		if receiver != sender {
			m.sendMessage(sender, receiver, kind)
		}
	}
}

func (m *modelRun) isDiverting(group int8) bool {
	g := &m.groups[group]
	return g.decision == 0 && g.isListed && g.reports[sourceGroup] >= listed
}

func (m *modelRun) isFrozen(group int8) bool {
	g := &m.groups[group]
	hasFrozen := g.phase == exported || g.phase == frozen && group != sourceGroup
	return m.isDiverting(group) && hasFrozen && g.transaction.isSettled()
}

func (t modelTransaction) isSettled() bool { return statusNew <= t.status && t.status <= statusHolding }

func (m *modelRun) haveOthersReported(group, phase int8) bool {
	for other, report := range m.groups[group].reports {
		if int8(other) != group && report < phase {
			return false
		}
	}
	return true
}

func (m *modelRun) enterPhase(group, phase int8) int8 {
	m.groups[group].phase, m.groups[group].reports[group] = phase, phase
	return phase
}

// resolvePrecopy precedes each change of the transaction or its hold.
func (m *modelRun) resolvePrecopy(group int8) {
	switch g := &m.groups[group]; {
	case !g.hasPrecopy:
	case g.decision != 0:
		g.hasPrecopy = false
		if g.decision == commitDecision {
			g.hold = modelHold{group == targetGroup, m.home}
			g.transaction.moveParticipant()
		}
	case group != sourceGroup:
		g.isModified = g.isModified || group == m.home
	case g.phase < exported && m.defect != "withdrawal":
		g.hasPrecopy = false
		m.broadcastMessage(group, withdrawalMessage)
	}
}

func (t *modelTransaction) moveParticipant() {
	if t.status != 0 {
		t.participants[sourceGroup], t.participants[targetGroup] = false, true
	}
}

func (m *modelRun) beforeModify(group int8) {
	if m.defect != "resolution on use" || m.groups[group].decision == 0 {
		m.resolvePrecopy(group)
	}
}

func (m *modelRun) handleMessage(sender, group, kind int8) {
	g := &m.groups[group]
	switch {
	case kind >= requestMessage:
		m.beforeModify(group)
		m.handleTransactionMessage(sender, group, kind)
	case g.decision != 0:
	case kind == commitDecision || kind == abortDecision:
		m.applyDecision(group, kind)
	case kind == precopyMessage:
		g.isListed, g.hasPrecopy = true, group == targetGroup || group == m.home
		g.isModified = group == m.home && !g.transaction.isSettled()
	case kind == withdrawalMessage:
		g.hasPrecopy, g.isModified = false, false
	case kind == objection:
		g.hasObjection = true
	default:
		g.reports[sender] = kind
		g.isListed = g.isListed || sender == sourceGroup && kind == listed && m.listsTransaction
	}
}

func (m *modelRun) handleTransactionMessage(sender, group, kind int8) {
	g := &m.groups[group]
	hasHold := g.hold == modelHold{true, sender}
	switch t := &g.transaction; kind {
	case requestMessage:
		m.require(g.counter.exists, "a request reaches a group without the counter")
		g.hold, g.counter.reserved = modelHold{true, sender}, g.counter.reserved+1
		// An answer of another shard can follow at any time, like that of a lock.
		g.hasWaiter = true
		if m.movesCounter {
			m.answerWaiter(group)
		}
	case answerMessage:
		if t.status == statusWaiting {
			t.status = statusHolding
		}
	case prepareMessage, prepareDebitMessage:
		m.require(kind == prepareMessage || hasHold && g.counter.exists, "a debit reaches a group without its reservation")
		g.isPrepared, g.hasPreparedDebit = true, kind == prepareDebitMessage
		m.sendMessage(group, sender, preparedMessage)
	case preparedMessage:
		t.awaited[sender] = false
	default:
		if kind == commitMessage && g.hasPreparedDebit {
			g.counter.debitCount++
		}
		if hasHold {
			m.require(g.counter.exists, "a group without the counter releases a reservation")
			g.hold, g.counter.reserved, g.hasWaiter = modelHold{}, g.counter.reserved-1, false
		}
		g.isPrepared, g.hasPreparedDebit = false, false
	}
}

// answerWaiter reports whether group had an unanswered request.
func (m *modelRun) answerWaiter(group int8) bool {
	g := &m.groups[group]
	if !g.hasWaiter {
		return false
	}
	g.hasWaiter, g.hasDivertedAnswer = false, m.isDiverting(group) && m.defect != "diversion"
	if !g.hasDivertedAnswer {
		m.sendMessage(group, g.hold.home, answerMessage)
	}
	return true
}

func (m *modelRun) getOwner(group int8) int8 {
	if m.movesCounter && m.groups[group].decision == commitDecision {
		return targetGroup
	}
	return m.owner
}

// takeStep reports whether the transaction of group could enter status.
func (m *modelRun) takeStep(group, status int8, hasDebit bool) bool {
	g, owner := &m.groups[group], m.getOwner(group)
	namesShard := m.movesCounter && (status == statusWaiting || hasDebit) && m.defect != "deferred steps"
	if t := g.transaction; (status == statusWaiting) != (t.status == statusNew) || t.status != statusNew && t.status != statusHolding ||
		g.decision == 0 && g.phase >= draining && (namesShard || m.isDiverting(group)) {
		return false
	}
	m.beforeModify(group)
	t := &g.transaction
	t.status, t.hasDebit = status, hasDebit
	t.participants[owner] = t.participants[owner] || status == statusWaiting || hasDebit
	if status == statusWaiting {
		m.sendMessage(group, owner, requestMessage)
	} else if status == statusPreparing {
		t.awaited = t.participants
		for participant, isAwaited := range t.participants {
			if isAwaited && hasDebit && int8(participant) == owner {
				m.sendMessage(group, owner, prepareDebitMessage)
			} else if isAwaited {
				m.sendMessage(group, int8(participant), prepareMessage)
			}
		}
	}
	return true
}

// endTransaction reports whether the transaction of group could send kind, which is its outcome.
func (m *modelRun) endTransaction(group, kind int8) bool {
	t := &m.groups[group].transaction
	if t.status == 0 || m.isFrozen(group) && m.defect != "freezing" ||
		kind == commitMessage && (t.status != statusPreparing || t.awaited != [modelGroupCount]bool{}) {
		return false
	}
	m.beforeModify(group)
	if kind == commitMessage && t.hasDebit {
		m.committedDebitCount++
	}
	participants := t.participants
	*t = modelTransaction{}
	for participant, isParticipant := range participants {
		if isParticipant {
			m.sendMessage(group, int8(participant), kind)
		}
	}
	return true
}

// advanceGroup reports whether a group other than the source has entered another phase.
func (m *modelRun) advanceGroup(group int8) bool {
	g := &m.groups[group]
	switch isSourceAhead := g.reports[sourceGroup] > g.phase; {
	case group == sourceGroup || g.decision != 0:
		return false
	case g.phase < draining && isSourceAhead:
		m.sendMessage(group, sourceGroup, m.enterPhase(group, g.phase+1))
	case g.phase == draining && isSourceAhead, g.phase == listed && m.haveOthersReported(group, listed):
		m.broadcastMessage(group, m.enterPhase(group, g.phase+1))
	case g.phase == frozen && isSourceAhead && m.haveOthersReported(group, frozen):
		m.enterPhase(group, exported)
		needsFreeze := m.exportedHold == modelHold{true, group} && m.defect != "vote" || g.isModified && m.defect != "vote for pre-copies"
		if needsFreeze && !m.isFrozen(group) {
			m.sendMessage(group, sourceGroup, objection)
		} else {
			m.sendMessage(group, sourceGroup, exported)
		}
	default:
		return false
	}
	return true
}

// advanceSource reports whether the source has entered another phase, or has committed.
func (m *modelRun) advanceSource() bool {
	g := &m.groups[sourceGroup]
	hasHold := m.movesCounter && g.hold.exists && !g.hasPrecopy
	hasTransaction := g.transaction.status != 0 && (m.movesHome || hasHold)
	switch {
	case g.decision != 0 || g.hasObjection:
		return false
	case !m.haveOthersReported(sourceGroup, g.phase) && (g.phase != listed && g.phase != frozen || m.defect != "reports before the export"):
		return false
	case g.phase == draining:
		m.listsTransaction = hasHold || hasTransaction
		g.isListed = g.isListed || m.listsTransaction
	case g.phase == frozen:
		if (hasHold || hasTransaction) && !g.isListed || hasHold && g.isPrepared || hasTransaction && !g.transaction.isSettled() {
			return false
		}
		m.exportedDebitCount = g.counter.debitCount
		if hasHold {
			m.exportedHold = g.hold
		}
		if m.movesHome {
			m.exportedTransaction = g.transaction
		}
	case g.phase == exported:
		m.applyDecision(sourceGroup, commitDecision)
		return true
	}
	m.broadcastMessage(sourceGroup, m.enterPhase(sourceGroup, g.phase+1))
	return true
}

// precopyHold may repeat once after a withdrawal.
func (m *modelRun) precopyHold() bool {
	g := &m.groups[sourceGroup]
	if g.decision != 0 || g.phase != planned || !m.haveOthersReported(sourceGroup, planned) || m.precopyCount == 2 ||
		m.movesHome || !g.hold.exists || g.hasPrecopy || g.isPrepared || m.home == sourceGroup && !g.transaction.isSettled() {
		return false
	}
	g.hasPrecopy, g.isListed = true, true
	m.precopyCount++
	m.broadcastMessage(sourceGroup, precopyMessage)
	return true
}

func (m *modelRun) applyDecision(group, decision int8) {
	g := &m.groups[group]
	if group == sourceGroup || m.defect != "forwarded decision" {
		m.broadcastMessage(group, decision)
	}
	if decision == commitDecision {
		m.applyCommit(group)
	}
	g.decision, g.phase, g.reports, g.isListed, g.isModified, g.hasObjection = decision, 0, [modelGroupCount]int8{}, false, false, false
	if g.hasDivertedAnswer {
		g.hasDivertedAnswer = false
		home := m.home
		if m.movesHome && decision == commitDecision {
			home = targetGroup
		}
		m.sendMessage(group, home, answerMessage)
	}
}

func (m *modelRun) applyCommit(group int8) {
	g := &m.groups[group]
	if m.movesHome && group == sourceGroup {
		g.transaction = modelTransaction{}
	} else if m.movesHome && group == targetGroup {
		g.transaction = m.exportedTransaction
	}
	if m.movesCounter && group == sourceGroup {
		g.counter, g.hold.exists, g.isPrepared, g.hasPreparedDebit = modelCounter{}, g.hasPrecopy, false, false
	} else if m.movesCounter && group == targetGroup {
		g.counter, g.hold = modelCounter{exists: true, debitCount: m.exportedDebitCount}, m.exportedHold
		if g.hold.exists || g.hasPrecopy {
			g.counter.reserved = 1
		}
	}
	if m.exportedHold.exists {
		g.transaction.moveParticipant()
	}
	if g.hold.exists && m.exportedTransaction.status != 0 {
		g.hold.home = targetGroup
	}
}

// modelActions report whether they were enabled for group.
var modelActions = []func(m *modelRun, group int8) bool{
	func(m *modelRun, group int8) bool { return m.deliverMessage((group+1)%modelGroupCount, group) },
	func(m *modelRun, group int8) bool { return m.deliverMessage((group+2)%modelGroupCount, group) },
	func(m *modelRun, group int8) bool { return m.takeStep(group, statusWaiting, false) },
	func(m *modelRun, group int8) bool { return m.takeStep(group, statusFailed, false) },
	func(m *modelRun, group int8) bool { return m.takeStep(group, statusPreparing, false) },
	func(m *modelRun, group int8) bool { return m.takeStep(group, statusPreparing, true) },
	func(m *modelRun, group int8) bool { return m.endTransaction(group, commitMessage) },
	func(m *modelRun, group int8) bool { return m.endTransaction(group, abortMessage) },
	(*modelRun).advanceGroup,
	(*modelRun).answerWaiter,
	func(m *modelRun, group int8) bool { return group == sourceGroup && m.advanceSource() },
	func(m *modelRun, group int8) bool { return group == sourceGroup && m.precopyHold() },
	func(m *modelRun, group int8) bool {
		isEnabled := group == sourceGroup && m.groups[group].decision == 0
		if isEnabled {
			m.applyDecision(group, abortDecision)
		}
		return isEnabled
	},
	func(m *modelRun, group int8) bool {
		isEnabled := m.groups[group].hasPrecopy && m.groups[group].decision != 0
		if isEnabled {
			m.resolvePrecopy(group)
		}
		return isEnabled
	},
}

func (m *modelRun) deliverMessage(sender, group int8) bool {
	stream := m.streams[sender][group]
	if stream != "" {
		m.streams[sender][group] = stream[1:]
		m.handleMessage(sender, group, int8(stream[0]))
	}
	return stream != ""
}

// dropIgnoredMessages removes the messages of the move to a group that has its decision. That only reduces the number of states.
func (m *modelRun) dropIgnoredMessages() {
	for sender := range modelGroupCount {
		for group := range modelGroupCount {
			for stream := &m.streams[sender][group]; m.groups[group].decision != 0 && *stream != "" && int8((*stream)[0]) < requestMessage; {
				*stream = (*stream)[1:]
			}
		}
	}
}

func (m *modelRun) checkInvariants() {
	var ownerCount, homeCount, decidedCount int
	for _, g := range m.groups {
		if g.counter.exists {
			ownerCount++
		}
		if g.transaction.status != 0 {
			homeCount++
		}
		if g.decision != 0 && !g.hasPrecopy && !g.hasWaiter {
			decidedCount++
		}
	}
	m.require(ownerCount <= 1 && homeCount <= 1, "two groups have the counter or the transaction")
	if decidedCount < modelGroupCount || m.streams != [modelGroupCount][modelGroupCount]string{} {
		return
	}
	m.require(ownerCount == 1, "no group has the counter")
	for group, g := range m.groups {
		m.require(g.transaction.status != statusWaiting && g.transaction.awaited == [modelGroupCount]bool{}, "an answer is lost")
		m.require(!g.counter.exists || g.counter.debitCount == m.committedDebitCount, "the counter differs from the committed debits")
		m.require((g.counter.reserved == 1) == g.hold.exists, "the reserved amount differs from the holds")
		m.require(!g.hold.exists || m.groups[g.hold.home].transaction.participants[group], "a reservation is never released")
		m.require(g.transaction.status != statusHolding || m.groups[m.getOwner(int8(group))].hold == modelHold{true, int8(group)}, "a reservation is lost")
	}
}

// exploreModel returns the first violation, or "", and the numbers of the visited states and of those with a committed pre-copy.
func exploreModel(defect string) (violation string, stateCount, precopiedCount int) {
	for _, layout := range modelLayouts {
		var initial modelState
		initial.groups[layout.home].transaction.status, initial.groups[layout.owner].counter.exists = statusNew, true
		isVisited, run := map[modelState]bool{initial: true}, &modelRun{modelLayout: layout, defect: defect}
		for stack := []modelState{initial}; len(stack) > 0; stateCount++ {
			state, isFinal := stack[len(stack)-1], true
			stack = stack[:len(stack)-1]
			if target := state.groups[targetGroup]; target.hasPrecopy && target.decision == commitDecision {
				precopiedCount++
			}
			for _, action := range modelActions {
				for group := range int8(modelGroupCount) {
					run.modelState = state
					if !action(run, group) {
						continue
					}
					isFinal = false
					run.dropIgnoredMessages()
					run.checkInvariants()
					if !isVisited[run.modelState] {
						isVisited[run.modelState], stack = true, append(stack, run.modelState)
					}
				}
			}
			for _, g := range state.groups {
				run.require(!isFinal || g.decision != 0 && g.transaction.status == 0, "the move or the transaction never ends")
			}
			if run.violation != "" {
				return run.violation, stateCount, precopiedCount
			}
		}
	}
	return "", stateCount, precopiedCount
}

func TestModelKeepsItsInvariants(t *testing.T) {
	t.Parallel()
	violation, stateCount, precopiedCount := exploreModel("")
	t.Logf("the model has %d states, %d of them with a committed pre-copy", stateCount, precopiedCount)
	if violation != "" || precopiedCount == 0 {
		t.Errorf("the violation is %q, expected none, and some committed pre-copies", violation)
	}
}

func TestModelNeedsEachRule(t *testing.T) {
	for _, defect := range []string{
		"deferred steps", "diversion", "freezing", "reports before the export", "vote", "forwarded decision",
		"withdrawal", "vote for pre-copies", "resolution on use",
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			violation, stateCount, _ := exploreModel(defect)
			t.Logf("after %d states: %s", stateCount, violation)
			if violation == "" {
				t.Error("the model without this rule has no violation, expected one")
			}
		})
	}
}
