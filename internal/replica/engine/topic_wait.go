package engine

import "slices"

// The waiters of a topic stay in their home group, so that a publication crosses to each group once. The topic's owner
// still decides their races, without storing them:
//
//  1. The home sends START, and the owner answers STARTED with the start and the timeout on its own clock. Only then can
//     the waiter receive a copy. Each copy has the owner's times of its publication.
//  2. Once its own timer has fired, the home returns that timeout in an EXPIRE. The owner answers EXPIRED when its clock has
//     reached it. Streams are ordered, so the home then has every earlier publication.
//  3. The home asks in the same way before it deletes a copy, with copyOperation and the copy's number as the transaction.
const copyOperation = positionsOperation - 1

// topicWait is the part of a wait that concerns the topic keys of one other group.
type topicWait struct {
	owner int
	// startTime is zero until STARTED has arrived.
	startTime int64
	timeout   dueTime
	// isDue is set once the home's timer has fired, and isConfirmed once EXPIRED has arrived.
	isDue, isConfirmed bool
}

// findTopicWait returns nil unless h waits for a topic key of owner. h may be nil.
func (h *hold) findTopicWait(owner int) *topicWait {
	for i := 0; h != nil && i < len(h.topicWaits); i++ {
		if h.topicWaits[i].owner == owner {
			return &h.topicWaits[i]
		}
	}
	return nil
}

func (h *hold) awaitsTopicOwner() bool {
	return slices.ContainsFunc(h.topicWaits, func(w topicWait) bool { return !w.isConfirmed })
}

// addTopicWait reports whether the topic key at address is the first of h that belongs to its group, unless that is this one.
func (s *State) addTopicWait(h *hold, address []byte) bool {
	owner := s.getOwner(address)
	if owner == s.group || h.findTopicWait(owner) != nil {
		return false
	}
	h.topicWaits = append(h.topicWaits, topicWait{owner: owner})
	return true
}

// startTopicWait is called for each topic key of a new waiter.
func (s *State) startTopicWait(t *Transaction, h *hold, address []byte) {
	s.addSubscriptionWaiter(address)
	if s.addTopicWait(h, address) {
		start := s.newGroupMessage(kindStart, t.Number)
		start.operationID = h.id
		s.writeTimeout(start, t.FindPending(h.id))
		s.sendMessage(s.getOwner(address), start)
	}
}

func (s *State) handleStart(home int, start *groupMessage) {
	reply, timeout := s.newGroupMessage(kindStarted, start.transaction), s.readTimeout(start)
	reply.operationID, reply.timeout, reply.startTime = start.operationID, start.timeout, s.getTimerTime()
	reply.timestamp, reply.monotonicTime = timeout.time, timeout.monotonicTime
	s.sendMessage(home, reply)
}

func (s *State) handleStarted(owner int, reply *groupMessage) {
	if t, pending := s.expireOrModifyPending(reply.transaction, reply.operationID); pending != nil && reply.timeout > 0 {
		s.extendDefaultDeadline(t, s.newDueTime(reply.timeout))
	}
	p, h := s.modifyWait(newReference(s.group, reply.transaction), reply.operationID)
	w := h.findTopicWait(owner)
	if w == nil || reply.startTime == 0 {
		return
	}
	w.startTime, w.timeout = reply.startTime, dueTime{s.convertMarkedCutoff(reply.timestamp), reply.monotonicTime}
	if h.isScanning() {
		clear(h.scanRanks)
	} else if s.retryReceiver(p, h) == receiveGranted {
		return
	}
	s.expireTopicWait(p, h, w)
}

// expireTopicWaits is called when the timer of h has fired.
func (s *State) expireTopicWaits(p *participation, h *hold) {
	for i := range h.topicWaits {
		h.topicWaits[i].isDue = true
		s.expireTopicWait(p, h, &h.topicWaits[i])
	}
}

// expireTopicWait has no effect until w has started and is due.
func (s *State) expireTopicWait(p *participation, h *hold, w *topicWait) {
	if w.isDue && w.startTime != 0 {
		s.sendExpire(w.owner, p.number, h.id, w.timeout)
	}
}

func (s *State) expireCopy(m *storedMessage) {
	s.sendExpire(s.getOwner(m.Content.Address), m.Number, copyOperation, dueTime{m.OriginExpiryTime, m.OriginMonotonicTime})
}

func (s *State) sendExpire(owner int, number uint64, operationID uint32, due dueTime) {
	expiry := s.newGroupMessage(kindExpire, number)
	expiry.operationID, expiry.timestamp, expiry.monotonicTime = operationID, due.time, due.monotonicTime
	s.sendMessage(owner, expiry)
}

// handleExpire also answers a barrier, which has no timeout.
func (s *State) handleExpire(transaction reference, expiry *groupMessage) {
	if delay := s.getDelay(dueTime{expiry.timestamp, expiry.monotonicTime}); delay > 0 {
		s.timers.Insert(newTimer(s.getDueTime(delay), timerTopicTimeout, expiry.operationID, transaction))
	} else {
		s.confirmExpiry(transaction, expiry.operationID)
	}
}

// confirmExpiry lets EXPIRED follow the continuations, which may have an earlier publication.
func (s *State) confirmExpiry(transaction reference, operationID uint32) {
	if !s.followContinuations(timerExpired, operationID, transaction) {
		s.sendExpired(transaction, operationID)
	}
}

func (s *State) sendExpired(transaction reference, operationID uint32) {
	home, number := splitReference(transaction)
	s.sendOperationMessage(home, kindExpired, number, operationID)
}

func (s *State) handleExpired(owner int, number uint64, operationID uint32) {
	if number == barrierTransaction {
		s.handleBarrierAnswer(owner)
		return
	}
	if operationID == copyOperation {
		if m := s.messages.modifyRecord(number); m != nil {
			m.AwaitsOwner = false
			s.setExpiryTime(m, s.getTimerTime()+1) // It follows the start of every present waiter.
		}
		return
	}
	p, h := s.modifyWait(newReference(s.group, number), operationID)
	if w := h.findTopicWait(owner); w != nil && w.isDue {
		w.isConfirmed = true
		s.scheduleConfirmation(p, h)
	}
}

// isCopyInTime reports whether, by the clock of its owner, the publication of the copy m was accepted before the timeout
// of h and had not expired at its start.
func (s *State) isCopyInTime(h *hold, m *storedMessage) bool {
	startTime, timeoutTime := h.startTime, h.timeoutTime
	if owner := s.getOwner(m.Content.Address); owner != s.group {
		w := h.findTopicWait(owner)
		if w == nil || w.startTime == 0 {
			return false
		}
		startTime, timeoutTime = w.startTime, w.timeout.time
	}
	return (timeoutTime == 0 || m.AcceptTime < timeoutTime) && (m.HasDefaultTtl || m.IsPrepared || startTime < m.OriginExpiryTime)
}
