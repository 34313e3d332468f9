package intentmodel

import "slices"

// read is the coordinator. It is abandoned if a message is lost or a leader is deposed, where a real one starts again.
type read struct {
	sessions []*session
	// earlier has the commits that were decided before the read began.
	earlier transactionSet
	// timestamp is set once all sessions have replied with the same one.
	timestamp  int
	isComplete bool
}

// session is the part of a read in the leader of the owner of key. A further pass keeps its sample.
type session struct {
	read   *read
	leader *leader
	key    int

	mapEpoch, sampledAmount, sampledChangeCount int
	sampledReceivedCounts                       [groupCount]int

	// minTimestamp is at least that of each commit on key that was decided before the session began.
	timestamp, minTimestamp int
	isFirstPass, hasReplied bool
	isAsked                 [groupCount]bool
	answers                 [groupCount]*queryAnswer
	// amount is the value at timestamp. Until the reply it lacks the messages from appliedCounts on.
	amount        int
	appliedCounts [groupCount]int
}

// query asks one home for the commits that it has sent to one owner. All its sessions began before it was sent.
type query struct {
	timestamp int
	isSent    bool
	sessions  []*session
}

// queryAnswer has all messages from firstPosition on that the home has sent until its clock.
type queryAnswer struct {
	clock, firstPosition       int
	messages                   []message
	arrivalCount, arrivalClock int
}

func (m *model) beginRead(keys []int, timestamp int) {
	r := &read{}
	m.reads = append(m.reads, r)
	for _, key := range keys {
		r.earlier |= m.listCommitsOn(key)
		s := &session{read: r, key: key}
		r.sessions = append(r.sessions, s)
		m.sendRequest(m.leaders[0].state.owners[key], func(l *leader) { m.openSession(s, l, timestamp) })
	}
}

func (m *model) openSession(s *session, l *leader, timestamp int) {
	if s.leader != nil || l.state.owners[s.key] != l.state.group {
		return
	}
	c := &l.state.counters[s.key]
	s.leader, s.mapEpoch, s.sampledAmount, s.sampledChangeCount = l, l.state.move.mapEpoch, c.amount, len(c.changes)
	for home := range groupCount {
		s.sampledReceivedCounts[home] = l.state.streams[home].receivedCount
	}
	if !m.mutates(sampleExceedsTimestamp) {
		timestamp = max(timestamp, l.state.clock)
	}
	s.isFirstPass = true
	m.beginPass(s, timestamp)
}

// beginPass reuses the answers whose clocks have reached timestamp.
func (m *model) beginPass(s *session, timestamp int) {
	s.timestamp, s.hasReplied = timestamp, false
	for home, answer := range s.answers {
		if answer == nil || answer.clock < timestamp && !m.mutates(laterPassReusesAllAnswers) {
			s.isAsked[home], s.answers[home] = false, nil
		}
	}
	m.askHomes(s, true)
	needsProof := s.isFirstPass && !m.mutates(ownerSkipsLeadershipProof)
	m.closeTimestamp(s.leader, timestamp, needsProof, !m.mutates(ownerClockIsNotLogged), func() {
		if !m.mutates(preparesAreListedOnce) {
			m.askHomes(s, false) // An entry that was in flight may have prepared at or below the timestamp.
		}
		s.takeView()
		m.addEvent(func() bool { return m.finishPass(s) })
	})
}

// closeTimestamp calls done once the logged clock of l has reached timestamp. An entry that l proposes from now on proves
// its leadership. So does a read index.
func (m *model) closeTimestamp(l *leader, timestamp int, needsProof, needsClock bool, done func()) {
	usesEntry, isEntryApplied := timestamp > l.state.clock, false
	if usesEntry {
		l.maxReadTimestamp = max(l.maxReadTimestamp, timestamp)
		l.propose(func(s *groupState) { s.clock, isEntryApplied = max(s.clock, timestamp), !l.isDeposed })
	}
	m.addEvent(func() bool {
		isProved := usesEntry && isEntryApplied || !l.isDeposed
		if needsProof && !isProved || needsClock && l.state.clock < timestamp {
			return l.isDeposed
		}
		done()
		return true
	})
}

func (s *session) takeView() {
	state := s.leader.state
	if state.move.mapEpoch != s.mapEpoch {
		return // finishPass fails the session.
	}
	s.amount = s.sampledAmount
	for _, later := range state.counters[s.key].changes[s.sampledChangeCount:] {
		if later.timestamp <= s.timestamp {
			s.amount += later.delta
		}
	}
	for home := range groupCount {
		s.appliedCounts[home] = state.streams[home].getAppliedCount()
	}
}

// mayLackCommit reports whether the present state has a prepare of home at or below the timestamp, or its intent.
func (s *session) mayLackCommit(home int, includesIntents bool) bool {
	c := &s.leader.state.counters[s.key]
	return includesIntents && slices.ContainsFunc(c.intents, func(live intent) bool { return live.home == home }) ||
		slices.ContainsFunc(c.holds, func(h hold) bool { return h.kind == preparedEffect && h.home == home && h.since <= s.timestamp })
}

func (m *model) askHomes(s *session, includesIntents bool) {
	for home := range groupCount {
		if !s.isAsked[home] && s.mayLackCommit(home, includesIntents) {
			s.isAsked[home] = true
			m.joinQuery(s, home)
		}
	}
}

func (m *model) joinQuery(s *session, home int) {
	l := s.leader
	if q := l.lastQueries[home]; q != nil && (!q.isSent || m.mutates(readJoinsSentQuery) && q.timestamp >= s.timestamp) {
		if !m.mutates(sharedQueryKeepsTimestamp) {
			q.timestamp = max(q.timestamp, s.timestamp)
		}
		q.sessions = append(q.sessions, s)
		m.statistics.sharedQueryCount++
		return
	}
	q := &query{timestamp: s.timestamp, sessions: []*session{s}}
	l.lastQueries[home] = q
	m.addEvent(func() bool {
		q.isSent = true
		receivedCount := l.state.streams[home].receivedCount
		m.sendRequest(home, func(receiver *leader) { m.answerQuery(receiver, l, q, receivedCount) })
		return true
	})
}

// answerQuery sometimes omits the messages, as for their size.
func (m *model) answerQuery(home, owner *leader, q *query, receivedCount int) {
	answer := &queryAnswer{arrivalCount: len(home.state.streams[owner.state.group].outbox), arrivalClock: home.state.clock}
	m.closeTimestamp(home, q.timestamp, !m.mutates(homeSkipsLeadershipProof), !m.mutates(homeClockIsNotLogged), func() {
		group, sent := home.state.group, &home.state.streams[owner.state.group]
		answer.clock, answer.firstPosition = max(home.state.clock, q.timestamp), min(len(sent.outbox), max(sent.acknowledgedCount, receivedCount))
		if m.random.IntN(8) == 0 {
			answer.firstPosition = len(sent.outbox)
		}
		answer.messages = sent.outbox[answer.firstPosition:]
		m.sendUnreliably(func() {
			for _, s := range q.sessions {
				if s.isAsked[group] && s.answers[group] == nil && (answer.clock >= s.timestamp || m.mutates(sharedQueryKeepsTimestamp)) {
					s.answers[group] = answer
					s.minTimestamp = max(s.minTimestamp, m.getEarlierTimestamp(answer, s.sampledReceivedCounts[group]))
				}
			}
			q.sessions = nil
			if owner.lastQueries[group] == q {
				owner.lastQueries[group] = nil
			}
		})
	})
}

// getEarlierTimestamp bounds the commits from sampledCount on that the home had decided when the query arrived. The sampled
// clock covers the earlier ones.
func (m *model) getEarlierTimestamp(answer *queryAnswer, sampledCount int) (timestamp int) {
	if answer.arrivalCount <= sampledCount {
		return 0
	}
	if answer.firstPosition > sampledCount && !m.mutates(trimmedCommitsAreIgnored) {
		return answer.arrivalClock
	}
	for offset, sent := range answer.messages {
		if sent.kind == kindCommit && answer.firstPosition+offset < answer.arrivalCount {
			timestamp = max(timestamp, sent.timestamp)
		}
	}
	return timestamp
}

// finishPass reports whether the pass has ended or failed.
func (m *model) finishPass(s *session) bool {
	if s.leader.state.move.mapEpoch != s.mapEpoch || m.isAbandoned(s.read) {
		return true
	}
	if !m.hasAllAnswers(s) {
		return false
	}
	if s.isFirstPass && s.minTimestamp > s.timestamp && !m.mutates(secondPassIsSkipped) {
		s.isFirstPass = false
		m.statistics.secondPassCount++
		m.beginPass(s, s.minTimestamp)
		return true
	}
	for home, answer := range s.answers {
		if answer == nil {
			continue
		}
		for offset, sent := range answer.messages {
			isInView := answer.firstPosition+offset < s.appliedCounts[home] && !m.mutates(appliedCommitIsAdded)
			if sent.kind == kindCommit && sent.timestamp <= s.timestamp && !isInView {
				s.amount += sent.deltas[s.key]
			}
		}
	}
	s.isFirstPass, s.hasReplied = false, true
	m.receiveReply(s.read)
	return true
}

// hasAllAnswers drops a silent home whose intents and prepares have ended. It takes a later view if an answer begins after it.
func (m *model) hasAllAnswers(s *session) bool {
	for home, answer := range s.answers {
		switch {
		case !s.isAsked[home]:
		case answer == nil:
			if !s.mayLackCommit(home, true) {
				s.isAsked[home] = false
				if !m.mutates(silentHomeKeepsTimestamp) {
					s.minTimestamp = max(s.minTimestamp, s.leader.state.clock)
				}
				s.takeView()
			}
			return false
		case s.appliedCounts[home] < answer.firstPosition && !m.mutates(viewPrecedesAnswer):
			s.takeView()
			return false
		}
	}
	return true
}

// isAbandoned bounds the events that wait for a lost message.
func (m *model) isAbandoned(r *read) bool {
	return !slices.Contains(m.reads[max(0, len(m.reads)-maxOpenReadCount):], r)
}

// receiveReply repeats the sessions whose timestamps are below the highest.
func (m *model) receiveReply(r *read) {
	for _, s := range r.sessions {
		if !s.hasReplied {
			return
		}
		r.timestamp = max(r.timestamp, s.timestamp)
	}
	r.isComplete = true
	for _, s := range r.sessions {
		if s.timestamp < r.timestamp && !m.mutates(repliesMayDiffer) {
			s.hasReplied, r.isComplete = false, false
			m.addEvent(func() bool {
				if s.leader.state.move.mapEpoch == s.mapEpoch {
					m.beginPass(s, r.timestamp)
				}
				return true
			})
		}
	}
	if r.isComplete {
		m.statistics.readCount++
	}
}
