package engine

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// storedMessage is a channel message, a retained publication or a subscriber's copy of one. Its Number
// comes from the same sequence as the positions of waiters, which tells which of them came first.
type storedMessage struct {
	recordHeader
	enginepb.StoredMessage
}

func isTopic(address []byte) bool { return keyspace.GetKind(address) == keyspace.Topic }

func (m *storedMessage) isCold() bool { return m.Listed && !m.Waking }

func (m *storedMessage) clearFields() { m.StoredMessage = enginepb.StoredMessage{} }

func (*storedMessage) initializeFields() {}

func (m *storedMessage) appendCell(buffer []byte) []byte { return wire.Append(buffer, m) }

func (m *storedMessage) decodeCell(content []byte) { decodeMessage(content, m) }

func (m *storedMessage) isCopy() bool { return m.OriginSequence != 0 }

// getSequence returns the position of m among the messages of its owner. The choice of a publication records it.
func (m *storedMessage) getSequence() uint64 {
	return cmp.Or(m.OriginSequence, m.Number+m.SequenceOffset)
}

func (s *State) hasExpired(m *storedMessage) bool {
	return !m.HasDefaultTtl && !m.IsPrepared && !m.AwaitsOwner &&
		(s.getTimerTime() >= m.ExpiryTime || s.isMonotonicTimerDue(timerMessage, m.Number))
}

func (s *State) newMessageChoice(content *enginepb.MessageContent, c *selectCase) *programpb.Choice {
	choice := s.scratch.choices.allocateElement()
	choice.CaseIndex, choice.Value, choice.MessageId = c.index, content.Payload, content.Id
	choice.Sender, choice.Attributes = content.Sender, content.Attributes
	return choice
}

func (s *State) acceptClientMessage(message *enginepb.Message) {
	receipt := s.scratch.receipts.allocateElement()
	position := s.takeMessagePosition(message.Content.Address, message.PublicationSequence)
	receipt.Digest, receipt.ExpiryTime = message.Digest,
		s.acceptMessage(message.Content, message.Ttl, 0, message.Consumers, s.createMessage(position))
	receipt.ContentDigest = message.ContentDigest
	s.result.Block.Messages = append(s.result.Block.Messages, receipt)
	s.blockBuilder.addReceipt(receipt)
}

func (s *State) createMessage(position messagePosition) *storedMessage {
	m := s.messages.createRecord(position.number)
	m.AcceptTime, m.SequenceOffset = position.acceptTime, position.rank-m.Number
	return m
}

// acceptMessage completes the unlisted message m for a key that this group owns, and returns its expiry time.
// age is the part of the TTL that has passed.
func (s *State) acceptMessage(content *enginepb.MessageContent, ttl, age int64, consumers uint32, m *storedMessage) int64 {
	m.ExpiryTime = s.startDuration(getDuration(ttl, limits.DefaultMessageTTL)-age, timerMessage, m.Number)
	m.Content, m.HasDefaultTtl = content, ttl <= 0
	if consumers > 1 && m.HasDefaultTtl {
		m.ConsumerCount = consumers
	}
	if isTopic(content.Address) {
		s.setListed(m, true)
		s.forwardPublication(m)
	} else {
		m.RemainingCount = max(1, consumers)
		s.startWakeUp(m)
	}
	return m.ExpiryTime
}

func (s *State) setListed(m *storedMessage, listed bool) {
	if m.Listed == listed {
		return
	}
	m.Listed, m.modified = listed, true
	if timer := newTimer(m.ExpiryTime, timerMessage, 0, m.Number); listed {
		s.indexes.messages.addMessage(m)
		s.scans.invalidateRanges(m.getSequence())
		if !m.IsPrepared {
			s.timers.Insert(timer)
		}
	} else {
		s.indexes.messages.removeMessage(m)
		s.timers.Delete(timer)
	}
}

func (s *State) setExpiryTime(m *storedMessage, expiryTime int64) {
	isListed := m.Listed
	s.setListed(m, false)
	m.ExpiryTime = expiryTime
	s.setListed(m, isListed)
}

// updateMessageIndex lists, unlists or deletes a message according to its expiry and its consumers. While a
// wake-up runs, the message stays as it is, so that it remains available to the waiters that preceded it.
func (s *State) updateMessageIndex(m *storedMessage) {
	if m.Waking {
		return
	}
	isAvailable := s.isUndecided(m) ||
		((m.RemainingCount > 0 || isTopic(m.Content.Address)) && (!s.hasExpired(m) || s.retainMessage(m)))
	s.setListed(m, isAvailable)
	if !isAvailable && m.HeldCount == 0 {
		s.deleteMessage(m)
	}
}

// expireMessage is called when the timer of m has fired.
func (s *State) expireMessage(m *storedMessage) {
	if m.AwaitsOwner {
		s.expireCopy(m)
	} else {
		s.queryRecipient(m, 0)
	}
}

func (s *State) deleteMessage(m *storedMessage) {
	s.setListed(m, false)
	s.deleteMonotonicTimer(newTimer(0, timerMessage, 0, m.Number))
	s.messages.deleteRecord(m)
}

// isWithinTTL reports whether the wait of h began before m expired.
func (s *State) isWithinTTL(h *hold, m *storedMessage) bool {
	precededMessage := h.position != 0 && h.position < m.Number
	return precededMessage || !s.hasExpired(m) || s.precedesExpiry(h.startTime, m)
}

func (s *State) precedesExpiry(startTime int64, m *storedMessage) bool {
	return startTime < m.ExpiryTime && !s.isMonotonicTimerDue(timerMessage, m.Number)
}

// isInTime reports whether m was available before the end of the wait of h.
func (s *State) isInTime(h *hold, m *storedMessage) bool {
	if m.isCopy() {
		return s.isCopyInTime(h, m)
	}
	if m.ReturnTime <= h.startTime {
		return !h.isTooLate(m.AcceptTime) // An Until can begin after its cutoff.
	}
	return !h.isTooLate(max(m.AcceptTime, m.ReturnTime))
}

func (s *State) canReceive(p *participation, h *hold, c *selectCase, m *storedMessage) bool {
	return s.isWithinTTL(h, m) && matchesCase(m.Content, c) && s.isInTime(h, m) &&
		// A message for several consumers reaches each transaction once.
		!s.hasFinalGrant(p, m.Number)
}

// receiveResult is the result of tryReceive.
type receiveResult uint8

const (
	receiveNothing receiveResult = iota
	receiveGranted
	// receiveBlocked means that a fence or an earlier waiter delays the answer; see matching.go.
	receiveBlocked
	// receiveIncomplete means that the search has exceeded its budget.
	receiveIncomplete
)

// tryReceive grants a hold the earliest message on the address of its first case that has one.
func (s *State) tryReceive(p *participation, h *hold, cases []selectCase) (result receiveResult) {
	result, s.scratch.blockedKeys = s.tryMatch(p, h, cases)
	if result != receiveGranted && h.position != 0 {
		s.setBlockedKeys(p, h, cases, s.scratch.blockedKeys)
	}
	return result
}

func (s *State) requestMessage(p *participation, h *hold, cases []selectCase) {
	h.startTime = s.getTimerTime()
	result := receiveIncomplete
	if !s.hasScanningWaiter(cases) {
		result = s.tryReceive(p, h, cases)
	}
	if result == receiveGranted {
		return
	}
	h.position = s.takeSequence()
	p.insertHold(h)
	s.indexes.waiters.addWaiter(p.getReference(), h, cases)
	if result == receiveIncomplete {
		s.startScan(p, h, cases)
	} else if result == receiveBlocked {
		s.setBlockedKeys(p, h, cases, s.scratch.blockedKeys)
	}
	for i := range cases {
		if c := &cases[i]; isTopic(c.address) {
			s.startTopicWait(p.transaction, h, c.address)
		}
	}
}

func (s *State) removeMessageWaiter(p *participation, h *hold, cases []selectCase) {
	// The command has prefetched only the case that it has matched.
	for i := 0; i < len(cases) && len(cases) > 1; i++ {
		s.indexes.waiters.addPrefetch(&s.prefetches, &cases[i])
	}
	s.prefetches.Flush()
	s.indexes.waiters.removeWaiter(p.getReference(), h, cases)
	s.endScan(p, h, cases)
	s.setBlockedKeys(p, h, cases, nil)
	s.resumeStalledWakeUps(h, cases)
	s.stopWaitTimers(p, h)
	for i := range cases {
		if c := &cases[i]; isTopic(c.address) {
			s.removeSubscriptionWaiter(c.address)
		}
	}
}

// grantMessage is the match. A channel message is consumed tentatively, until the outcome.
func (s *State) grantMessage(p *participation, h *hold, cases []selectCase, caseIndex int, m *storedMessage) {
	if h.position != 0 {
		s.removeMessageWaiter(p, h, cases)
	}
	choice := s.newMessageChoice(m.Content, &cases[caseIndex])
	if m.isCopy() {
		choice.Number = int64(m.OriginSequence)
		p.dropHold(h)
	} else {
		if m.RemainingCount == 0 {
			s.failAssertion("message %d on %s is granted, but has no remaining consumer", m.Number,
				describeAddress(m.Content.Address))
		}
		p.grantHold(h, m.Number)
		s.addTentativeGrant(p, h, m)
		s.addWithdrawableGrant(p, h, m)
		if m.HasDefaultTtl {
			s.setRenewalTime(p, h, m.ExpiryTime)
		}
		s.holdMessage(h, m)
	}
	s.answerHold(p, h, choice, s.getAnswerSequence(p, m))
}

// holdMessage counts h as a consumer of m. If h is the only one, it takes the message over, and the caller's
// updateMessageIndex deletes the record. A monotonic timer, a fence, a withdrawable grant and ConsumerCount need the record.
func (s *State) holdMessage(h *hold, m *storedMessage) {
	m.RemainingCount, m.modified = m.RemainingCount-1, true
	if m.RemainingCount == 0 && m.HeldCount == 0 && !s.hasMonotonicTimer(m) && !hasKey(&s.tentativeGrants, m.Number) &&
		!h.isWithdrawable() && m.ConsumerCount == 0 {
		h.owned = ownedMessage{m.Content, m.ExpiryTime, m.AcceptTime, m.HasDefaultTtl}
	} else {
		m.HeldCount++
	}
}

// releaseMessage ends the grant of h. An unconfirmed grant must not cost the waiters their message, even if it has expired.
func (s *State) releaseMessage(p *participation, h *hold, consumed bool) {
	s.setRenewalTime(p, h, 0)
	returnTime := s.getReturnTime(h)
	tentative := s.removeTentativeGrant(p, h)
	if tentative != nil {
		defer s.resumeKey(s.hashAddress(tentative.Content.Address))
	}
	isUnconfirmed := s.removeWithdrawableGrant(p, h) != nil || tentative != nil
	if owned := h.owned; owned.content != nil {
		if consumed {
			return
		}
		m := s.messages.recreateRecord(h.message)
		m.Content, m.ExpiryTime, m.AcceptTime = owned.content, owned.expiryTime, owned.acceptTime
		m.HasDefaultTtl, m.HeldCount, h.owned = owned.hasDefaultTTL, 1, ownedMessage{}
	}
	m := s.messages.modifyRecord(h.message)
	if m == nil || m.HeldCount == 0 {
		s.failAssertion("message %d is released with consumed=%t, but is not held", h.message, consumed)
		return
	}
	m.HeldCount--
	if !consumed && (!s.hasExpired(m) || isUnconfirmed) {
		// A free consumer or a fence has kept the message available.
		if m.RemainingCount == 0 && tentative == nil && !s.isUndecided(m) {
			m.ReturnTime = max(m.ReturnTime, returnTime)
		}
		m.RemainingCount++
		s.scans.invalidateRanges(m.Number)
		if !m.Waking && (!s.hasExpired(m) || isUnconfirmed) {
			s.setListed(m, false)
			s.startWakeUp(m)
			return
		}
	}
	s.updateMessageIndex(m)
}
