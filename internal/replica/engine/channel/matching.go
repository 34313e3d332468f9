package channel

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A waiter is granted a message only if that is the earliest one that it can receive, fences
// included, and if no earlier waiter can receive it. Otherwise:
//
//   - The waiter is blocked, and is in State.blockedReceivers.
//   - The wake-up of a channel message stalls at the waiter, and stays in State.wakingMessages.
//
// A fence therefore delays only the waiters that match it, and those that compete with a delayed waiter for a message.
//
// After each change, ResumeKey retries the first wake-up and the first blocked waiter of the key until neither advances,
// which takes linear time for any number of equal waiters. The others may be independent of those two, so a sweep retries
// them all after SweepInterval.
const SweepInterval = 50 * time.Millisecond

// The flags in hold.BlockingTimestamp of a waiting SELECT.
const (
	// waiterStallsWakeUp is set once a wake-up has stalled at the waiter.
	waiterStallsWakeUp = 1 << iota
	// waiterIsExpiring is set if the waiter times out as soon as a search finds nothing.
	waiterIsExpiring
)

// The values of keyFlag.flag.
const (
	// keyHasSweep lasts from the start of the timer to the end of the sweep.
	keyHasSweep = iota
	// keyNeedsSweep is set by a change after the start of the last sweep.
	keyNeedsSweep
)

// wakingMessage is a channel message that has yet to be offered to the waiters from nextPosition on.
type wakingMessage struct{ addressHash, message, nextPosition uint64 }

type keyFlag struct{ addressHash, flag uint64 }

// setKeyFlag reports whether the flag was clear.
func (s *State) setKeyFlag(addressHash, flag uint64) bool {
	item := keyFlag{addressHash: addressHash, flag: flag}
	wasClear := !s.keyFlags.Contains(item)
	s.keyFlags.Insert(item)
	return wasClear
}

func (s *State) hasDelayedMatches(addressHash uint64) bool {
	return s.wakingMessages.HasKey(addressHash) || s.blockedReceivers.HasKey(addressHash)
}

// scheduleKeyTurn calls ResumeKey from the backlog.
func (s *State) scheduleKeyTurn(addressHash uint64) {
	if s.hasDelayedMatches(addressHash) {
		s.tasks.Add(tasks.New(tasks.KeyTurn, addressHash, 0))
	}
}

// getVisitLimit returns the number of waiters for one turn of a wake-up. The first turn is part of its command, which covers
// one waiter even without a budget of items. Without one for loads, visitWaiters visits none.
func (s *State) getVisitLimit() int {
	if s.HasWork() {
		return tasks.Quantum
	}
	return 1
}

// ResumeKey visits the waiters and messages of one turn, and returns their number.
func (s *State) ResumeKey(addressHash uint64) (visitCount int) {
	visitLimit := s.getVisitLimit()
	for hasAdvanced := true; hasAdvanced && s.hasDelayedMatches(addressHash); {
		if visitCount >= visitLimit || !s.Loads.HasBudget() {
			s.scheduleKeyTurn(addressHash)
			break
		}
		hasAdvanced = false
		if first, exists := s.wakingMessages.SeekKey(addressHash, 0); exists {
			waiterCount, status := s.advanceWakeUp(first, visitLimit-visitCount)
			visitCount, hasAdvanced = visitCount+waiterCount+1, status != wakeUpStalled
		}
		if first, exists := s.blockedReceivers.SeekKey(addressHash, 0); exists && !hasAdvanced {
			s.retryReceiver(s.holds.FindWaiter(first))
			visitCount, hasAdvanced = visitCount+1, !s.blockedReceivers.Contains(first)
		}
	}
	if s.wakingMessages.HasSeveralRanks(addressHash) || s.blockedReceivers.HasSeveralRanks(addressHash) {
		s.scheduleSweep(addressHash)
	}
	return visitCount
}

func (s *State) scheduleSweep(addressHash uint64) {
	s.setKeyFlag(addressHash, keyNeedsSweep)
	if s.setKeyFlag(addressHash, keyHasSweep) {
		s.timers.Insert(timers.New(s.Root.Time+SweepInterval.Microseconds(), timers.Sweep, 0, addressHash))
	}
}

// StartSweep is called when a timers.Sweep has fired.
func (s *State) StartSweep(addressHash uint64) {
	s.keyFlags.Delete(keyFlag{addressHash: addressHash, flag: keyNeedsSweep})
	s.tasks.Add(tasks.New(tasks.Sweep, addressHash, 1))
}

// ContinueSweep visits wake-ups and blocked waiters from cursor on. Their ranks come from one sequence.
func (s *State) ContinueSweep(addressHash, cursor uint64) (visitCount int) {
	for ; visitCount < tasks.Quantum && s.Loads.HasBudget(); visitCount++ {
		waking, hasWaking := s.wakingMessages.SeekKey(addressHash, cursor)
		switch blocked, hasBlocked := s.blockedReceivers.SeekKey(addressHash, cursor); {
		case hasBlocked && (!hasWaking || blocked.Position < waking.message):
			cursor = blocked.Position + 1
			if result := s.retryReceiver(s.holds.FindWaiter(blocked)); result == receiveGranted || result == receiveNothing {
				s.scheduleKeyTurn(addressHash)
			}
		case hasWaking:
			waiterCount, status := s.advanceWakeUp(waking, tasks.Quantum)
			visitCount, cursor = visitCount+waiterCount, waking.message
			if status != wakeUpUnfinished {
				cursor++
			}
			if !s.wakingMessages.Contains(waking) {
				s.scheduleKeyTurn(addressHash)
			}
		default:
			s.keyFlags.Delete(keyFlag{addressHash: addressHash, flag: keyHasSweep})
			if s.keyFlags.Contains(keyFlag{addressHash: addressHash, flag: keyNeedsSweep}) {
				s.scheduleSweep(addressHash)
			}
			return visitCount
		}
	}
	s.tasks.Add(tasks.New(tasks.Sweep, addressHash, cursor))
	return visitCount
}

// startMatching is startWakeUp for a channel.
func (s *State) startMatching(m *StoredMessage) {
	addressHash := s.HashAddress(m.Content.Address)
	s.dequeueMessage(m)
	s.continueChannelWakeUp(m, 0, s.getVisitLimit())
	// Each message pays for one turn, so that a queue drains however fast messages arrive.
	s.ResumeKey(addressHash)
}

func (s *State) dequeueMessage(m *StoredMessage) {
	if m.Waking {
		queued, _ := s.wakingMessages.SeekKey(s.HashAddress(m.Content.Address), m.Number)
		s.wakingMessages.Delete(queued)
		m.Waking, m.Modified = false, true
	}
}

// advanceWakeUp continues an item of State.wakingMessages.
func (s *State) advanceWakeUp(queued wakingMessage, visitLimit int) (visitCount int, status wakeUpStatus) {
	s.wakingMessages.Delete(queued)
	return s.continueChannelWakeUp(s.messages.ModifyRecord(queued.message), queued.nextPosition, visitLimit)
}

func (s *State) continueChannelWakeUp(m *StoredMessage, position uint64, visitLimit int) (int, wakeUpStatus) {
	position, visitCount, status := s.visitWaiters(m, position, visitLimit)
	if status == wakeUpComplete {
		s.endWakeUp(m)
	} else {
		s.queueMessage(m, position)
	}
	return visitCount, status
}

// offerChannelMessage is offerMessage for a channel.
func (s *State) offerChannelMessage(m *StoredMessage, p *holds.Participation, h *holds.Hold, cases []progress.SelectCase) (isStalled bool) {
	caseIndex := slices.IndexFunc(cases, func(c progress.SelectCase) bool { return s.canReceive(p, h, &c, m) })
	if caseIndex < 0 || p.HasMessage(m.Number) {
		return false
	}
	addressHash := s.HashAddress(m.Content.Address)
	if h.IsScanning() {
		rewindScan(p, h, cases, m)
		isStalled = true
	} else if s.isBehindFence(m) || s.wakingMessages.GetFirstRank(addressHash) < m.Number ||
		s.blockedReceivers.GetFirstRank(addressHash) <= h.Position {
		earliest, _, isComplete := s.findEarliestOnAddress(p, h, cases, m.Content.Address)
		if !isComplete {
			s.StartScan(p, h, cases)
		}
		isStalled = !isComplete || (earliest != nil && earliest.Number < m.Number)
	}
	if isStalled {
		h.BlockingTimestamp, p.Record.Modified = h.BlockingTimestamp|waiterStallsWakeUp, true
	} else {
		s.grantMessage(p, h, cases, caseIndex, m)
	}
	return isStalled
}

func (s *State) findEarliestOnAddress(
	p *holds.Participation, h *holds.Hold, cases []progress.SelectCase, address []byte,
) (earliest *StoredMessage, caseIndex int, isComplete bool) {
	for i := range cases {
		if bytes.Equal(cases[i].Address, address) {
			if m, caseIndex, isComplete := s.findEarliestMessage(p, h, cases, i); m != nil || !isComplete {
				return m, caseIndex, isComplete
			}
		}
	}
	return nil, 0, true
}

// findCompetitor returns zero if no waiter before h can receive the channel message m. Otherwise it returns the position
// from which a wake-up must offer m.
func (s *State) findCompetitor(h *holds.Hold, m *StoredMessage) (position uint64) {
	addressHash, endPosition := s.HashAddress(m.Content.Address), cmp.Or(h.Position, math.MaxUint64)
	if m.Waking {
		queued, _ := s.wakingMessages.SeekKey(addressHash, m.Number)
		position = queued.nextPosition
	} else {
		position = min(s.blockedReceivers.GetFirstRank(addressHash), s.scannedAddresses.GetFirstRank(addressHash))
	}
	for visitCount := 0; position < endPosition; visitCount++ {
		item, exists := s.waiters.seekCandidate(addressHash, m.Content, position)
		if !exists || item.Position >= endPosition {
			break
		}
		other, waiter := s.holds.FindWaiter(item)
		for c := range waiter.VisitCases {
			if visitCount == tasks.Quantum || (s.canReceive(other, waiter, &c, m) && !other.HasMessage(m.Number)) {
				return item.Position
			}
		}
		position = item.Position + 1
	}
	return 0
}

// isFenceFor reports whether a message that findMessage has returned for p is undecided.
func (m *StoredMessage) isFenceFor(p *holds.Participation) bool {
	return m.IsPrepared || (!m.isCopy() && (m.RemainingCount == 0 || p.HasMessage(m.Number)))
}

// tryMatch is the search of tryReceive. It also returns the address hashes on which h is blocked.
func (s *State) tryMatch(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase) (result receiveResult, blockedKeys []uint64) {
	var blockedAddresses [][]byte
	for i := range cases {
		address, addressHash := cases[i].Address, s.GetCaseKey(&cases[i])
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
func (s *State) setBlockedKeys(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase, blockedKeys []uint64) {
	for i := 0; i < len(cases) && s.blockedReceivers.GetCount()+len(blockedKeys) > 0; i++ {
		item := holds.Waiter{Key: s.GetCaseKey(&cases[i]), Position: h.Position, Transaction: p.GetReference()}
		if slices.Contains(blockedKeys, item.Key) {
			s.blockedReceivers.Insert(item)
		} else {
			s.blockedReceivers.Delete(item)
		}
	}
}

// retryReceiver repeats the search of a waiter that is not scanning.
func (s *State) retryReceiver(p *holds.Participation, h *holds.Hold) receiveResult {
	cases := s.DecodeCases(&h.Request)
	result := s.tryReceive(p, h, cases)
	if result == receiveIncomplete {
		s.StartScan(p, h, cases)
	} else if result == receiveNothing && isExpiring(h) && !s.deferTimeout(p, h) {
		s.endWait(p, h)
	}
	return result
}

func isExpiring(h *holds.Hold) bool { return h.BlockingTimestamp&waiterIsExpiring != 0 }

// resumeStalledWakeUps is called when a waiter ends, or its scan has found nothing.
func (s *State) resumeStalledWakeUps(h *holds.Hold, cases []progress.SelectCase) {
	for i := 0; i < len(cases) && h.BlockingTimestamp&waiterStallsWakeUp != 0; i++ {
		s.scheduleKeyTurn(s.GetCaseKey(&cases[i]))
	}
}

// queueMessage makes sure that m is offered to the waiters from position on.
func (s *State) queueMessage(m *StoredMessage, position uint64) {
	addressHash := s.HashAddress(m.Content.Address)
	if queued, exists := s.wakingMessages.SeekKey(addressHash, m.Number); exists && queued.message == m.Number {
		s.wakingMessages.Delete(queued)
		position = min(position, queued.nextPosition)
	}
	s.wakingMessages.Insert(wakingMessage{addressHash: addressHash, message: m.Number, nextPosition: position})
	m.Waking, m.Modified = true, true
	s.setListed(m, true)
}

// startWakeUp offers a channel message or a publication's copy to the waiters of its key, in their order.
func (s *State) startWakeUp(m *StoredMessage) {
	switch {
	case m.isCopy():
		m.Waking = true
		s.runWakeUpTurn(m, 0)
	default:
		s.startMatching(m)
	}
}

// wakeUpStatus is the result of visitWaiters.
type wakeUpStatus uint8

const (
	wakeUpComplete wakeUpStatus = iota
	wakeUpUnfinished
	// wakeUpStalled means that the next waiter can receive the message, but may get an earlier one.
	wakeUpStalled
)

// runWakeUpTurn visits waiters from position on and returns how many. It queues the next turn if needed.
func (s *State) runWakeUpTurn(m *StoredMessage, position uint64) (visitCount int) {
	position, visitCount, status := s.visitWaiters(m, position, s.getVisitLimit())
	if status == wakeUpComplete {
		s.endWakeUp(m)
	} else {
		s.tasks.Add(tasks.New(tasks.WakeUp, m.Number, position))
	}
	return visitCount
}

// ContinueWakeUp is the turn of a tasks.WakeUp.
func (s *State) ContinueWakeUp(sequence, position uint64) (visitCount int) {
	if m := s.messages.FindRecord(sequence); m != nil { // A copy is deleted with its subscription.
		return s.runWakeUpTurn(m, position)
	}
	return 0
}

// visitWaiters offers m to at most visitLimit waiters from position on.
func (s *State) visitWaiters(
	m *StoredMessage, position uint64, visitLimit int,
) (nextPosition uint64, visitCount int, status wakeUpStatus) {
	addressHash := s.HashAddress(m.Content.Address)
	if m.isCopy() {
		s.prefetchWaiters(addressHash, m.Content, position)
	}
	for m.isCopy() || m.RemainingCount > 0 {
		item, exists := s.waiters.seekCandidate(addressHash, m.Content, position)
		// A waiter that came after a copy has already found it in the index.
		if !exists || (m.isCopy() && item.Position > m.Number) {
			break
		}
		if !s.Loads.HasBudget() {
			visitLimit = visitCount
		}
		if visitCount == visitLimit {
			return position, visitCount, wakeUpUnfinished
		}
		s.UsedWork += min(1, visitCount)
		visitCount++
		position = item.Position + 1
		if isStalled := s.offerMessage(m, item); isStalled {
			return item.Position, visitCount, wakeUpStalled
		}
	}
	return position, visitCount, wakeUpComplete
}

func (s *State) endWakeUp(m *StoredMessage) {
	m.Waking, m.Modified = false, true
	s.updateMessageIndex(m)
}

func (s *State) offerMessage(m *StoredMessage, waiter holds.Waiter) (isStalled bool) {
	p, h := s.holds.FindWaiter(waiter)
	cases := s.DecodeCases(&h.Request)
	if !m.isCopy() {
		return s.offerChannelMessage(m, p, h, cases)
	}
	s.offerCopy(m, p, h, cases)
	return false
}

func (s *State) offerCopy(m *StoredMessage, p *holds.Participation, h *holds.Hold, cases []progress.SelectCase) {
	if h.IsScanning() {
		rewindScan(p, h, cases, m)
		return
	}
	if !slices.ContainsFunc(cases, func(c progress.SelectCase) bool { return progress.MatchesCase(m.Content, &c) }) {
		return
	}
	// An earlier publication whose wake-up has not reached this waiter takes precedence.
	switch earliest, caseIndex, isComplete := s.findEarliestOnAddress(p, h, cases, m.Content.Address); {
	case !isComplete:
		s.StartScan(p, h, cases)
	case earliest == nil:
	case earliest.IsPrepared:
		s.blockedReceivers.Insert(holds.Waiter{Key: s.GetCaseKey(&cases[caseIndex]), Position: h.Position, Transaction: p.GetReference()})
	default:
		s.grantMessage(p, h, cases, caseIndex, earliest)
	}
}
