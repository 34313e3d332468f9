package intentmodel

// leader is the memory of one term. A deposed leader keeps a stale copy of the state, and still answers from it.
type leader struct {
	state                *groupState
	isServing, isDeposed bool
	proposals            []func(*groupState)

	// answers has the answer with the highest ID for each key. All transactions share it.
	answers [keyCount]intentAnswer
	// These are indexed by the owner. The next floor ends the IDs below periodStartIDs.
	nextIDs, periodStartIDs [groupCount]int

	maxReadTimestamp int
	lastQueries      [groupCount]*query
}

func (l *leader) propose(command func(*groupState)) { l.proposals = append(l.proposals, command) }

func (m *model) applyProposal(l *leader) {
	if len(l.proposals) > 0 {
		command := l.proposals[0]
		l.proposals = l.proposals[1:]
		m.applyEntry(l.state, command)
	}
}

// replaceLeader commits a prefix of the proposals, of which the deposed leader does not learn.
func (m *model) replaceLeader(group int) {
	deposed := m.leaders[group]
	state := deposed.state
	deposed.state, deposed.isDeposed = cloneState(state), true
	m.deposedLeaders[group] = deposed
	for _, command := range deposed.proposals[:m.random.IntN(len(deposed.proposals)+1)] {
		m.applyEntry(state, command)
	}
	m.beginTerm(state)
}

// beginTerm ends all intents of earlier terms, because their owners and IDs are unknown.
func (m *model) beginTerm(state *groupState) {
	l := &leader{state: state}
	m.leaders[state.group] = l
	l.propose(func(s *groupState) {
		l.isServing = !l.isDeposed
		for owner := range groupCount {
			if !m.mutates(newLeaderKeepsFloors) {
				m.resetIntents(s, owner)
			}
		}
	})
}

// proposeFloors keeps the intents of the last period, so that one can be renewed before it ends.
func (m *model) proposeFloors(l *leader) {
	floors := l.periodStartIDs
	l.periodStartIDs = l.nextIDs
	if m.mutates(floorEndsOnlyAnsweredIntents) {
		l.periodStartIDs = [groupCount]int{}
		for _, answer := range l.answers {
			l.periodStartIDs[answer.owner] = max(l.periodStartIDs[answer.owner], answer.id+1)
		}
	}
	l.propose(func(s *groupState) {
		for owner, floor := range floors {
			m.raiseFloor(s, owner, floor)
		}
	})
}

func (m *model) requestIntent(requester *leader, key int) {
	home, owner := requester.state.group, requester.state.owners[key]
	floor := requester.state.streams[owner].sentFloor
	id := max(1, floor, requester.nextIDs[owner])
	if owner == home || id >= floor+idWindow {
		return
	}
	requester.nextIDs[owner] = id + 1
	m.sendRequest(owner, func(l *leader) {
		sendAnswer := func(isGranted bool) {
			answer := intentAnswer{owner: owner, id: id, clock: l.state.clock, logIndex: l.state.logIndex, isRefusal: !isGranted}
			if !m.mutates(answerIgnoresOpenReads) {
				answer.clock = max(answer.clock, l.maxReadTimestamp)
			}
			m.sendUnreliably(func() { m.receiveIntentAnswer(requester, key, answer) })
		}
		if m.mutates(leaderChoosesRefusal) && !m.permitsIntent(l.state, key) {
			sendAnswer(false)
			return
		}
		if m.mutates(answerPrecedesLog) {
			sendAnswer(m.permitsIntent(l.state, key))
		}
		l.propose(func(s *groupState) {
			if isGranted := m.grantIntent(s, home, key, id); !l.isDeposed {
				sendAnswer(isGranted)
			}
		})
	})
}

func (m *model) receiveIntentAnswer(l *leader, key int, answer intentAnswer) {
	if answer.id > l.answers[key].id || answer.owner != l.answers[key].owner {
		l.answers[key] = answer
	}
}

// proposeDecisions logs one entry for the finished transactions that have an answer for each key, or a timeout.
func (m *model) proposeDecisions(l *leader) {
	var decisions []decision
	for _, t := range l.state.transactions {
		if t.phase == finished && (t.isPreparing || m.requestMissingIntents(l, &t) || m.random.IntN(10) == 0) {
			decisions = append(decisions, decision{transaction: t.id, answers: l.answers})
		}
	}
	l.propose(func(s *groupState) {
		for _, logged := range decisions {
			m.applyDecision(s, logged)
		}
	})
}

// requestMissingIntents reports whether each key of t has a live answer.
func (m *model) requestMissingIntents(l *leader, t *transaction) (isComplete bool) {
	isComplete = true
	for _, key := range t.listKeys() {
		if owner := l.state.owners[key]; owner != l.state.group && l.answers[key].id < l.state.streams[owner].sentFloor {
			m.requestIntent(l, key)
			isComplete = false
		}
	}
	return isComplete
}

func (m *model) proposeSteps(l *leader) {
	var ids []int
	for _, t := range l.state.transactions {
		ids = append(ids, t.id)
	}
	l.propose(func(s *groupState) {
		for _, id := range ids {
			if m.random.IntN(3) > 0 {
				m.applyStep(s, id)
			}
			m.commitIfReady(s, id)
		}
	})
}

// proposeChunk logs some messages of sender, and its acknowledgment of the opposite direction.
func (m *model) proposeChunk(l *leader, sender int) {
	source := m.leaders[sender].state.streams[l.state.group]
	firstPosition, acknowledgedCount := l.state.streams[sender].receivedCount, source.receivedCount
	chunk := source.outbox[firstPosition:]
	chunk = chunk[:min(len(chunk), 1+m.random.IntN(8))]
	l.propose(func(s *groupState) {
		s.streams[sender].acknowledgedCount = max(s.streams[sender].acknowledgedCount, acknowledgedCount)
		m.receiveChunk(s, sender, firstPosition, chunk)
	})
}
