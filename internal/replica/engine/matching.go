package engine

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A waiter is granted a message only if that is the earliest one that it can receive, fences
// included, and if no earlier waiter can receive it. Otherwise:
//
//   - The waiter is blocked. State.blockedReceivers holds (address hash, position, reference).
//   - The wake-up of a channel message stalls at the waiter, and stays in State.wakingMessages.
//
// A fence therefore delays only the waiters that match it, and those that compete with a delayed waiter for a message.
//
// After each change, resumeKey retries the first wake-up and the first blocked waiter of the key until neither advances,
// which takes linear time for any number of equal waiters. The others may be independent of those two, so a sweep retries
// them all after sweepInterval.
const sweepInterval = 50 * time.Millisecond

// The flags in hold.blockingTimestamp of a waiting SELECT.
const (
	// waiterStallsWakeUp is set once a wake-up has stalled at the waiter.
	waiterStallsWakeUp = 1 << iota
	// waiterIsExpiring is set if the waiter times out as soon as a search finds nothing.
	waiterIsExpiring
)

// The ranks in State.keyFlags, which holds (address hash, rank, 0).
const (
	keyHasTurn = iota
	// keyHasSweep lasts from the start of the timer to the end of the sweep.
	keyHasSweep
	// keyNeedsSweep is set by a change after the start of the last sweep.
	keyNeedsSweep
)

// keyTurnFlag marks an item (turn, keyTurnFlag plus the cursor of a sweep or zero, address hash) in State.wakeUps.
const keyTurnFlag = 1 << 63

// setKeyFlag reports whether the flag was clear.
func (s *State) setKeyFlag(addressHash, flag uint64) bool {
	item := memory.Item{Key: addressHash, Rank: flag}
	wasClear := !containsItem(&s.keyFlags, item)
	s.keyFlags.Insert(item)
	return wasClear
}

func (s *State) hasDelayedMatches(addressHash uint64) bool {
	return hasKey(&s.wakingMessages, addressHash) || hasKey(&s.blockedReceivers, addressHash)
}

// scheduleKeyTurn calls resumeKey from the wake budget.
func (s *State) scheduleKeyTurn(addressHash uint64) {
	if s.hasDelayedMatches(addressHash) && s.setKeyFlag(addressHash, keyHasTurn) {
		s.queueTurn(keyTurnFlag, addressHash)
	}
}

func (s *State) runKeyTurn(turn memory.Item) (visitCount int) {
	if cursor := turn.Rank &^ keyTurnFlag; cursor != 0 {
		return s.continueSweep(turn.Value, cursor)
	}
	s.keyFlags.Delete(memory.Item{Key: turn.Value, Rank: keyHasTurn})
	return s.resumeKey(turn.Value)
}

// resumeKey visits about wakeUpQuantum waiters and messages, and returns their number.
func (s *State) resumeKey(addressHash uint64) (visitCount int) {
	for hasAdvanced := true; hasAdvanced && s.hasDelayedMatches(addressHash); {
		if visitCount >= wakeUpQuantum {
			s.scheduleKeyTurn(addressHash)
			break
		}
		hasAdvanced = false
		if first, exists := s.wakingMessages.SeekKey(addressHash, 0); exists {
			waiterCount, status := s.advanceWakeUp(first, wakeUpQuantum-visitCount)
			visitCount, hasAdvanced = visitCount+waiterCount+1, status != wakeUpStalled
		}
		if first, exists := s.blockedReceivers.SeekKey(addressHash, 0); exists && !hasAdvanced {
			s.retryReceiver(s.findWaiter(first))
			visitCount, hasAdvanced = visitCount+1, !containsItem(&s.blockedReceivers, first)
		}
	}
	for _, set := range [...]*memory.Set{&s.wakingMessages, &s.blockedReceivers} {
		if firstRank := getFirstRank(set, addressHash); firstRank != math.MaxUint64 {
			if _, hasSecond := set.SeekKey(addressHash, firstRank+1); hasSecond {
				s.scheduleSweep(addressHash)
			}
		}
	}
	return visitCount
}

func (s *State) scheduleSweep(addressHash uint64) {
	s.setKeyFlag(addressHash, keyNeedsSweep)
	if s.setKeyFlag(addressHash, keyHasSweep) {
		s.timers.Insert(newTimer(s.root.Time+sweepInterval.Microseconds(), timerSweep, 0, addressHash))
	}
}

func (s *State) startSweep(addressHash uint64) {
	s.keyFlags.Delete(memory.Item{Key: addressHash, Rank: keyNeedsSweep})
	s.queueTurn(keyTurnFlag|1, addressHash)
}

// continueSweep visits wake-ups and blocked waiters from cursor on. Their ranks come from one sequence.
func (s *State) continueSweep(addressHash, cursor uint64) (visitCount int) {
	for ; visitCount < wakeUpQuantum; visitCount++ {
		waking, hasWaking := s.wakingMessages.SeekKey(addressHash, cursor)
		switch blocked, hasBlocked := s.blockedReceivers.SeekKey(addressHash, cursor); {
		case hasBlocked && (!hasWaking || blocked.Rank < waking.Rank):
			cursor = blocked.Rank + 1
			if result := s.retryReceiver(s.findWaiter(blocked)); result == receiveGranted || result == receiveNothing {
				s.scheduleKeyTurn(addressHash)
			}
		case hasWaking:
			waiterCount, status := s.advanceWakeUp(waking, wakeUpQuantum)
			visitCount, cursor = visitCount+waiterCount, waking.Rank
			if status != wakeUpUnfinished {
				cursor++
			}
			if !containsItem(&s.wakingMessages, waking) {
				s.scheduleKeyTurn(addressHash)
			}
		default:
			s.keyFlags.Delete(memory.Item{Key: addressHash, Rank: keyHasSweep})
			if containsItem(&s.keyFlags, memory.Item{Key: addressHash, Rank: keyNeedsSweep}) {
				s.scheduleSweep(addressHash)
			}
			return visitCount
		}
	}
	s.queueTurn(keyTurnFlag|cursor, addressHash)
	return visitCount
}

// startMatching is startWakeUp for a channel.
func (s *State) startMatching(m *storedMessage) {
	addressHash := s.hashAddress(m.Content.Address)
	s.dequeueMessage(m)
	s.continueChannelWakeUp(m, 0, wakeUpQuantum)
	// Each message pays for one turn, so that a queue drains however fast messages arrive.
	s.resumeKey(addressHash)
}

func (s *State) dequeueMessage(m *storedMessage) {
	if m.Waking {
		queued, _ := s.wakingMessages.SeekKey(s.hashAddress(m.Content.Address), m.Number)
		s.wakingMessages.Delete(queued)
		m.Waking, m.modified = false, true
	}
}

// advanceWakeUp continues an item of State.wakingMessages.
func (s *State) advanceWakeUp(queued memory.Item, visitLimit int) (visitCount int, status wakeUpStatus) {
	s.wakingMessages.Delete(queued)
	return s.continueChannelWakeUp(s.messages.modifyRecord(queued.Rank), queued.Value, visitLimit)
}

func (s *State) continueChannelWakeUp(m *storedMessage, position uint64, visitLimit int) (int, wakeUpStatus) {
	position, visitCount, status := s.visitWaiters(m, position, visitLimit)
	if status == wakeUpComplete {
		s.endWakeUp(m)
	} else {
		s.queueMessage(m, position)
	}
	return visitCount, status
}

// offerChannelMessage is offerMessage for a channel.
func (s *State) offerChannelMessage(m *storedMessage, p *participation, h *hold, cases []selectCase) (isStalled bool) {
	caseIndex := slices.IndexFunc(cases, func(c selectCase) bool { return s.canReceive(p, h, &c, m) })
	if caseIndex < 0 || p.hasMessage(m.Number) {
		return false
	}
	addressHash := s.hashAddress(m.Content.Address)
	if h.isScanning() {
		p.rewindScan(h, cases, m)
		isStalled = true
	} else if s.isBehindFence(m) || getFirstRank(&s.wakingMessages, addressHash) < m.Number ||
		getFirstRank(&s.blockedReceivers, addressHash) <= h.position {
		earliest, _, isComplete := s.findEarliestOnAddress(p, h, cases, m.Content.Address)
		if !isComplete {
			s.startScan(p, h, cases)
		}
		isStalled = !isComplete || (earliest != nil && earliest.Number < m.Number)
	}
	if isStalled {
		h.blockingTimestamp, p.record.modified = h.blockingTimestamp|waiterStallsWakeUp, true
	} else {
		s.grantMessage(p, h, cases, caseIndex, m)
	}
	return isStalled
}

func (s *State) findEarliestOnAddress(
	p *participation, h *hold, cases []selectCase, address []byte,
) (earliest *storedMessage, caseIndex int, isComplete bool) {
	for i := range cases {
		if bytes.Equal(cases[i].address, address) {
			if m, caseIndex, isComplete := s.findEarliestMessage(p, h, cases, i); m != nil || !isComplete {
				return m, caseIndex, isComplete
			}
		}
	}
	return nil, 0, true
}

// findCompetitor returns zero if no waiter before h can receive the channel message m. Otherwise it returns the position
// from which a wake-up must offer m.
func (s *State) findCompetitor(h *hold, m *storedMessage) (position uint64) {
	addressHash, endPosition := s.hashAddress(m.Content.Address), cmp.Or(h.position, math.MaxUint64)
	if m.Waking {
		queued, _ := s.wakingMessages.SeekKey(addressHash, m.Number)
		position = queued.Value
	} else {
		position = min(getFirstRank(&s.blockedReceivers, addressHash), getFirstRank(&s.scannedAddresses, addressHash))
	}
	for visitCount := 0; position < endPosition; visitCount++ {
		item, exists := s.indexes.waiters.seekCandidate(addressHash, m.Content, position)
		if !exists || item.Rank >= endPosition {
			break
		}
		other, waiter := s.findWaiter(item)
		for c := range waiter.visitCases {
			if visitCount == wakeUpQuantum || (s.canReceive(other, waiter, &c, m) && !other.hasMessage(m.Number)) {
				return item.Rank
			}
		}
		position = item.Rank + 1
	}
	return 0
}

// isFenceFor reports whether a message that findMessage has returned for p is undecided.
func (m *storedMessage) isFenceFor(p *participation) bool {
	return m.IsPrepared || (!m.isCopy() && (m.RemainingCount == 0 || p.hasMessage(m.Number)))
}

// tryMatch is the search of tryReceive. It also returns the address hashes on which h is blocked.
func (s *State) tryMatch(p *participation, h *hold, cases []selectCase) (result receiveResult, blockedKeys []uint64) {
	var blockedAddresses [][]byte
	for i := range cases {
		address, addressHash := cases[i].address, s.getCaseKey(&cases[i])
		if slices.ContainsFunc(blockedAddresses, func(other []byte) bool { return bytes.Equal(other, address) }) {
			continue
		}
		m, caseIndex, isComplete := s.findEarliestMessage(p, h, cases, i)
		if !isComplete {
			return receiveIncomplete, nil
		}
		if m == nil {
			continue
		}
		isBlocked := m.isFenceFor(p)
		if !isBlocked && !m.isCopy() {
			position := s.findCompetitor(h, m)
			isBlocked = position != 0
			if isBlocked && !m.Waking {
				s.queueMessage(m, position)
				s.scheduleKeyTurn(addressHash)
			}
		}
		if isBlocked {
			result, blockedAddresses, blockedKeys = receiveBlocked, append(blockedAddresses, address), append(blockedKeys, addressHash)
			continue
		}
		s.grantMessage(p, h, cases, caseIndex, m)
		if m.Waking && !m.isCopy() && m.RemainingCount == 0 {
			s.dequeueMessage(m)
			s.continueChannelWakeUp(m, 0, 0)
			s.scheduleKeyTurn(addressHash)
		} else {
			s.updateMessageIndex(m)
		}
		return receiveGranted, nil
	}
	return result, blockedKeys
}

// setBlockedKeys replaces the items of a waiting hold in State.blockedReceivers.
func (s *State) setBlockedKeys(p *participation, h *hold, cases []selectCase, blockedKeys []uint64) {
	for i := 0; i < len(cases) && s.blockedReceivers.GetCount()+len(blockedKeys) > 0; i++ {
		item := memory.Item{Key: s.getCaseKey(&cases[i]), Rank: h.position, Value: p.getReference()}
		if slices.Contains(blockedKeys, item.Key) {
			s.blockedReceivers.Insert(item)
		} else {
			s.blockedReceivers.Delete(item)
		}
	}
}

// retryReceiver repeats the search of a waiter that is not scanning.
func (s *State) retryReceiver(p *participation, h *hold) receiveResult {
	cases := s.scratch.decodeCases(&h.request)
	result := s.tryReceive(p, h, cases)
	if result == receiveIncomplete {
		s.startScan(p, h, cases)
	} else if result == receiveNothing && h.isExpiring() && !s.deferTimeout(p, h) {
		s.endWait(p, h)
	}
	return result
}

func (h *hold) isExpiring() bool { return h.blockingTimestamp&waiterIsExpiring != 0 }

// resumeStalledWakeUps is called when a waiter ends, or its scan has found nothing.
func (s *State) resumeStalledWakeUps(h *hold, cases []selectCase) {
	for i := 0; i < len(cases) && h.blockingTimestamp&waiterStallsWakeUp != 0; i++ {
		s.scheduleKeyTurn(s.getCaseKey(&cases[i]))
	}
}

// queueMessage makes sure that m is offered to the waiters from position on.
func (s *State) queueMessage(m *storedMessage, position uint64) {
	addressHash := s.hashAddress(m.Content.Address)
	if queued, exists := s.wakingMessages.SeekKey(addressHash, m.Number); exists && queued.Rank == m.Number {
		s.wakingMessages.Delete(queued)
		position = min(position, queued.Value)
	}
	s.wakingMessages.Insert(memory.Item{Key: addressHash, Rank: m.Number, Value: position})
	m.Waking, m.modified = true, true
	s.setListed(m, true)
}
