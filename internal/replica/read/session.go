package read

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// readSession is the part of a read in one owner. It works in passes, each of which finds the values at one timestamp.
type readSession struct {
	id          uint64
	coordinator platform.NodeID
	addresses   [][]byte
	// export is set instead of coordinator and addresses if the session covers a prefix.
	export   *valueExport
	openTime time.Duration
	// closesAtReply is set if no request can follow. isAnswered is set while the last request has its reply.
	closesAtReply, isAnswered, isClosed bool

	// samples is parallel to addresses.
	samples      []sample
	sampledClock int64
	// timestamp is that of the present pass. Another pass follows if minTimestamp is higher.
	timestamp, minTimestamp int64
	// awaitedCount counts the sample, the group's own log and the unanswered elements of waits.
	awaitedCount int
	// waits is ordered by home. It is complete once hasReachedTimestamp is set, which refers to the group's logged clock.
	waits               []*homeWait
	hasReachedTimestamp bool
	// view is nil until the clock has reached the timestamp, and while blocker is set.
	view *sessionView
	// blocker is the element of waits whose chunks the log lacks.
	blocker *homeWait
	// isListedAsBlocked is set while Server.blocked has the session.
	isListedAsBlocked bool
}

// sessionView is what the owner had applied at or below the timestamp of a session, after one entry. Each homeWait has the
// position of its stream after that entry. A view is taken early, so that it is confirmed by the time that the homes answer.
type sessionView struct {
	// changes is parallel to the samples.
	changes     []sampleChange
	isConfirmed bool
}

// streamPosition tells which commits of a home a view has.
type streamPosition struct {
	handledSequence uint64
	// isDeferred means that the view may have a part of the next chunk, and hasDeferredCommit that it lacks a part of an earlier one.
	isDeferred, hasDeferredCommit bool
}

// beginFirstPass is called with the sample. session.timestamp is the requested one, or zero.
func (s *Server) beginFirstPass(session *readSession) {
	state := s.config.State
	session.timestamp = max(session.timestamp, session.sampledClock)
	if session.timestamp == session.sampledClock && s.hasHomes(session) {
		// The homes have probably decided commits above the clock.
		session.timestamp = max(session.timestamp, s.getPresentTimestamp())
	}
	s.queryHomes(session, true)
	for _, wait := range session.waits {
		wait.isSampled, wait.sampledSequence = true, state.GetStream(wait.home).LastReceived
	}
	s.confirmLeadership(session.timestamp, func() {
		session.minTimestamp = max(session.minTimestamp, state.GetClock())
	}, func(isLeader bool) { s.handleOwnLog(session, isLeader) })
	if !session.isClosed && state.GetClock() >= session.timestamp {
		s.handleReachedTimestamp(session)
	}
}

// beginLaterPass needs no proof of leadership, because the first pass has found a timestamp above all earlier commits.
func (s *Server) beginLaterPass(session *readSession) {
	s.config.Counters.countEvent(PassRepeated)
	session.timestamp, session.hasReachedTimestamp, session.view, session.blocker = session.minTimestamp, false, nil, nil
	s.removeWaits(session, func(wait *homeWait) bool {
		wait.clearCount = 0
		return wait.answer.clock < session.timestamp
	})
	s.queryHomes(session, true)
	session.awaitedCount++
	if s.config.State.GetClock() >= session.timestamp {
		s.handleOwnLog(session, true)
	} else {
		s.config.RaiseClock(session.timestamp, func(isApplied bool) { s.handleOwnLog(session, isApplied) })
	}
}

// handleOwnLog is called when the clock has reached the timestamp, and in the first pass the leadership is proven too.
func (s *Server) handleOwnLog(session *readSession, isLeader bool) {
	if !isLeader {
		s.failSession(session, "the leader cannot reach a majority")
	} else if !session.isClosed {
		s.handleReachedTimestamp(session)
		session.awaitedCount--
		s.advanceSession(session)
	}
}

// handleReachedTimestamp completes the waits: no transaction can prepare at or below the timestamp any more. An intent
// from after the start of the pass needs none; see ServerConfig.RaiseClock.
func (s *Server) handleReachedTimestamp(session *readSession) {
	if !session.hasReachedTimestamp {
		session.hasReachedTimestamp = true
		s.queryHomes(session, false)
		for _, wait := range session.waits {
			s.recordPosition(wait)
		}
		s.takeView(session)
	}
}

// queryHomes adds a wait for each home that may commit on the addresses at or below the timestamp, and has none.
func (s *Server) queryHomes(session *readSession, includesIntents bool) {
	for index := range session.getScopeCount() {
		s.visitHomes(session, index, includesIntents, func(home int) {
			position, exists := slices.BinarySearchFunc(session.waits, home, func(wait *homeWait, home int) int { return wait.home - home })
			if !exists {
				session.waits = slices.Insert(session.waits, position, s.queryHome(session, home))
				session.awaitedCount++
				s.itemCount++
			}
		})
	}
}

func (s *Server) hasHomes(session *readSession) (hasHome bool) {
	for index := 0; index < session.getScopeCount() && !hasHome; index++ {
		s.visitHomes(session, index, true, func(int) { hasHome = true })
	}
	return hasHome
}

// getScopeCount returns the number of addresses. That of an export is 1, and stands for all addresses.
func (r *readSession) getScopeCount() int { return max(1, len(r.addresses)) }

// visitHomes calls visit at least once for each home whose commits on the address at index may be missing here.
func (s *Server) visitHomes(session *readSession, index int, includesIntents bool, visit func(home int)) {
	state := s.config.State
	if session.export != nil {
		state.VisitPreparedHomes(nil, session.timestamp, visit)
		for home := range s.shardMap.GetGroupCount() {
			if includesIntents && state.HasIntents(home) {
				visit(home)
			}
		}
		return
	}
	state.VisitPreparedHomes(session.addresses[index], session.timestamp, visit)
	if includesIntents {
		for home := range state.VisitIntentHomes(session.addresses[index]) {
			visit(home)
		}
	}
}

func (s *Server) removeWaits(session *readSession, isObsolete func(*homeWait) bool) {
	session.waits = slices.DeleteFunc(session.waits, func(wait *homeWait) bool {
		if !isObsolete(wait) {
			return false
		}
		wait.session = nil
		s.itemCount--
		return true
	})
}

func (s *Server) recordAnswer(wait *homeWait, answer *homeAnswer) {
	session := wait.session
	wait.answer = answer
	if wait.isSampled {
		session.minTimestamp = max(session.minTimestamp, answer.getDecidedTimestamp(wait.sampledSequence))
	}
	session.awaitedCount--
	s.advanceSession(session)
}

// recordPosition takes the position of wait from the present state.
func (s *Server) recordPosition(wait *homeWait) {
	state := s.config.State
	wait.position = streamPosition{
		state.GetLastHandled(wait.home), state.IsStreamDeferred(wait.home), state.HasDeferredCommit(wait.home, wait.session.timestamp),
	}
}

// isCovered reports whether each commit of the home at or below the timestamp is either in the view or in the answer's changes.
func (w *homeWait) isCovered() bool {
	requiredSequence := w.answer.baseSequence
	if w.position.isDeferred || w.session.export != nil {
		requiredSequence = w.answer.lastSequence
	}
	return w.position.handledSequence >= requiredSequence && !w.position.hasDeferredCommit
}

// takeView follows recordPosition for each wait. It calls advanceSession once the view is confirmed.
func (s *Server) takeView(session *readSession) {
	view := &sessionView{changes: make([]sampleChange, len(session.samples))}
	for i := range view.changes {
		view.changes[i] = session.samples[i].getChangeAt(session.timestamp)
	}
	session.view, session.blocker = view, nil
	s.config.AwaitConfirmation(func(isConfirmed bool) {
		view.isConfirmed = isConfirmed
		if !isConfirmed {
			s.failSession(session, leaderChangeFailure)
		} else if session.view == view {
			s.advanceSession(session)
		}
	})
}

// advanceSession replies, or begins whatever the reply has to wait for.
func (s *Server) advanceSession(session *readSession) {
	switch {
	case session.isClosed || session.isAnswered || session.awaitedCount > 0:
	case session.minTimestamp > session.timestamp:
		s.beginLaterPass(session)
	case session.view == nil || slices.ContainsFunc(session.waits, func(wait *homeWait) bool { return !wait.isCovered() }):
		s.replaceView(session)
	case session.view.isConfirmed:
		s.replyWithValues(session)
	}
}

// replaceView takes a view of the present state, unless that lacks chunks too. HandleApplied then tries again.
func (s *Server) replaceView(session *readSession) {
	isBlocking := func(wait *homeWait) bool {
		s.recordPosition(wait)
		return !wait.isCovered()
	}
	if session.blocker != nil && isBlocking(session.blocker) {
		return
	}
	index := slices.IndexFunc(session.waits, isBlocking)
	if index < 0 {
		s.config.Counters.countEvent(ViewReplaced)
		s.takeView(session)
		return
	}
	if !session.isListedAsBlocked {
		session.isListedAsBlocked, s.blocked = true, append(s.blocked, session)
	}
	session.view, session.blocker = nil, session.waits[index]
}

// resumeBlockedSessions is called after each entry.
func (s *Server) resumeBlockedSessions() {
	blocked := s.blocked
	s.blocked = nil
	for _, session := range blocked {
		if session.blocker != nil {
			s.advanceSession(session)
		}
		session.isListedAsBlocked = session.blocker != nil
		if session.isListedAsBlocked {
			s.blocked = append(s.blocked, session)
		}
	}
}

// dropObsoleteWaits forgets the homes whose commits the log has by now. So a session can continue without a silent home, and one that
// has to wait for it keeps no other answers.
func (s *Server) dropObsoleteWaits(session *readSession) {
	if !session.hasReachedTimestamp {
		return
	}
	waitCount := len(session.waits)
	s.removeWaits(session, func(wait *homeWait) bool {
		if wait.answer != nil {
			return s.hasAppliedAnswer(wait) || wait == session.blocker && !s.mayLackCommit(wait)
		} else if s.mayLackCommit(wait) {
			return false
		}
		session.awaitedCount--
		if wait.isSampled { // The clock covers whatever the home had decided.
			session.minTimestamp = max(session.minTimestamp, s.config.State.GetClock())
		}
		return true
	})
	if len(session.waits) < waitCount {
		session.view, session.blocker = nil, nil
		s.advanceSession(session)
	}
}

func (s *Server) hasAppliedAnswer(wait *homeWait) bool {
	state := s.config.State
	return state.GetLastHandled(wait.home) >= wait.answer.lastSequence && !state.HasDeferredCommit(wait.home, wait.session.timestamp)
}

// mayLackCommit requires that the clock has reached the timestamp, so that an address stays clear.
func (s *Server) mayLackCommit(wait *homeWait) (isListed bool) {
	for ; wait.clearCount < wait.session.getScopeCount(); wait.clearCount++ {
		s.visitHomes(wait.session, wait.clearCount, true, func(home int) { isListed = isListed || home == wait.home })
		if isListed {
			return true
		}
	}
	return false
}

// replyWithValues measures the values again, because they can have grown since the sample.
func (s *Server) replyWithValues(session *readSession) {
	deltas := map[*changeLog]int64{}
	for _, wait := range session.waits {
		for _, change := range wait.answer.changes {
			if change.sequence > wait.position.handledSequence && change.timestamp <= session.timestamp {
				deltas[change.log] += change.delta
			}
		}
	}
	reply, byteCount := &peerpb.ReadReply{Timestamp: session.timestamp, Values: make([][]byte, len(session.samples))}, 0
	for i, change := range session.view.changes {
		change.delta += deltas[session.samples[i].log]
		reply.Values[i] = session.samples[i].getValue(change)
		byteCount += len(reply.Values[i])
	}
	switch {
	case byteCount > limits.MaxRequestBytes:
		s.refuseOversizedSession(session)
	case session.export != nil && !session.closesAtReply && s.config.State.GetFrozenShards() != nil:
		s.failSession(session, errMovingShards.Error()) // The source may have committed the move already.
	case session.closesAtReply:
		s.closeSession(session, reply)
	default:
		session.isAnswered = true
		s.answerSession(session, reply)
	}
}
