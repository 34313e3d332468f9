package channel

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// isWithinTTL reports whether the wait of h began before m expired.
func (s *State) isWithinTTL(h *holds.Hold, m *StoredMessage) bool {
	precededMessage := h.Position != 0 && h.Position < m.Number
	return precededMessage || !s.hasExpired(m) || s.precedesExpiry(h.StartTime, m)
}

func (s *State) precedesExpiry(startTime int64, m *StoredMessage) bool {
	return startTime < m.ExpiryTime && !s.timers.IsMonotonicTimerDue(timers.Message, m.Number)
}

// isInTime reports whether m was available before the end of the wait of h.
func (s *State) isInTime(h *holds.Hold, m *StoredMessage) bool {
	if m.isCopy() {
		return s.isCopyInTime(h, m)
	}
	if m.ReturnTime <= h.StartTime {
		return !h.IsTooLate(m.AcceptTime) // An Until can begin after its cutoff.
	}
	return !h.IsTooLate(max(m.AcceptTime, m.ReturnTime))
}

func (s *State) canReceive(p *holds.Participation, h *holds.Hold, c *progress.SelectCase, m *StoredMessage) bool {
	return s.isWithinTTL(h, m) && progress.MatchesCase(m.Content, c) && s.isInTime(h, m) && isPermittedReceiver(p, m.Content) &&
		// A message for several consumers reaches each transaction once.
		!s.hasFinalGrant(p, m.Number)
}

// isPermittedReceiver relies on the key of a message with a recipient being in the shard of that transaction.
func isPermittedReceiver(p *holds.Participation, content *enginepb.MessageContent) bool {
	if !content.HasRecipient {
		return true
	}
	_, keyParts := keyspace.SplitAddress(content.Address)
	return p.Transaction.GetId() == keyParts[0]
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
func (s *State) tryReceive(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase) (result receiveResult) {
	result, s.blockedKeys = s.tryMatch(p, h, cases)
	if result != receiveGranted && h.Position != 0 {
		s.setBlockedKeys(p, h, cases, s.blockedKeys)
	}
	return result
}

// RequestMessage grants the new hold h a message, or makes it a waiter.
func (s *State) RequestMessage(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase, issueTime int64) {
	h.StartTime = s.ConvertIssueTime(issueTime)
	for i := 0; i < len(cases) && issueTime != 0; i++ {
		s.listExpiredMessages(cases[i].Address, h.StartTime)
	}
	result := receiveIncomplete
	if !s.hasScanningWaiter(cases) && !s.mustDeferSearch(cases) {
		result = s.tryReceive(p, h, cases)
	}
	if result == receiveGranted {
		return
	}
	h.Position = s.TakeSequence()
	p.InsertHold(h)
	s.waiters.addWaiter(p.GetReference(), h, cases)
	if result == receiveIncomplete {
		s.StartScan(p, h, cases)
	} else if result == receiveBlocked {
		s.setBlockedKeys(p, h, cases, s.blockedKeys)
	}
	for i := range cases {
		if c := &cases[i]; progress.IsTopic(c.Address) {
			s.startTopicWait(p, h, c.Address)
		}
	}
}

func (s *State) removeMessageWaiter(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase) {
	// The command has prefetched only the case that it has matched.
	for i := 0; i < len(cases) && len(cases) > 1; i++ {
		s.waiters.addPrefetch(&s.Prefetches, &cases[i])
	}
	s.Prefetches.Flush()
	s.waiters.removeWaiter(p.GetReference(), h, cases)
	s.endScan(p, h, cases)
	s.setBlockedKeys(p, h, cases, nil)
	s.resumeStalledWakeUps(h, cases)
	s.holds.StopWaitTimers(p, h)
	for i := range cases {
		if c := &cases[i]; progress.IsTopic(c.Address) {
			s.removeSubscriptionWaiter(c.Address)
		}
	}
}

func (s *State) newMessageChoice(content *enginepb.MessageContent, c *progress.SelectCase) *programpb.Choice {
	choice := s.NewChoice()
	choice.CaseIndex, choice.Value, choice.MessageId = c.Index, content.Payload, content.Id
	choice.Sender, choice.Attributes = content.Sender, content.Attributes
	return choice
}

// grantMessage is the match. A channel message is consumed tentatively, until the outcome.
func (s *State) grantMessage(p *holds.Participation, h *holds.Hold, cases []progress.SelectCase, caseIndex int, m *StoredMessage) {
	if h.Position != 0 {
		s.removeMessageWaiter(p, h, cases)
	}
	choice := s.newMessageChoice(m.Content, &cases[caseIndex])
	if m.isCopy() {
		choice.Number = int64(m.OriginSequence)
		p.DropHold(h)
	} else {
		if m.RemainingCount == 0 {
			s.FailAssertion("message %d on %s is granted, but has no remaining consumer", m.Number,
				core.DescribeAddress(m.Content.Address))
		}
		p.GrantHold(h, m.Number)
		h.SetMessageAddress(m.Content.Address)
		s.addTentativeGrant(p, h, m)
		s.addWithdrawableGrant(p, h, m)
		if m.HasDefaultTtl {
			s.setRenewalTime(p, h, m.ExpiryTime)
		}
		s.holdMessage(h, m)
	}
	s.holds.AnswerHold(p, h, choice, s.getAnswerSequence(p, m))
}

// getAnswerSequence returns GroupMessage.sequence for the grant of m to p.
func (s *State) getAnswerSequence(p *holds.Participation, m *StoredMessage) uint64 {
	switch {
	case !m.isCopy():
		return s.getOrigin(m)
	case isLatePublication(p.Transaction.Cancellation, m):
		return exchange.LatePublication
	}
	return exchange.EarlyPublication
}

// maxOwnedMessageBytes keeps the record of a transaction small that is granted thousands of messages.
const maxOwnedMessageBytes = 1 << 10

// holdMessage counts h as a consumer of m. If h is the only one, it takes the message over, and the caller's
// updateMessageIndex deletes the record. A monotonic timer, a fence, a withdrawable grant, ConsumerCount and a large
// message need the record.
func (s *State) holdMessage(h *holds.Hold, m *StoredMessage) {
	m.RemainingCount, m.Modified = m.RemainingCount-1, true
	if m.RemainingCount == 0 && m.HeldCount == 0 && !s.hasMonotonicTimer(m) && !s.tentativeGrants.HasKey(m.Number) &&
		!h.IsWithdrawable() && m.ConsumerCount == 0 && m.GetRowBytes() <= maxOwnedMessageBytes {
		h.Owned = holds.OwnedMessage{Content: m.Content, ExpiryTime: m.ExpiryTime, AcceptTime: m.AcceptTime, HasDefaultTTL: m.HasDefaultTtl}
	} else {
		m.HeldCount++
	}
}

// releaseMessage ends the grant of h. An unconfirmed grant must not cost the waiters their message, even if it has expired.
func (s *State) releaseMessage(p *holds.Participation, h *holds.Hold, consumed bool) {
	s.setRenewalTime(p, h, 0)
	returnTime := s.getReturnTime(h)
	tentative := s.removeTentativeGrant(p, h)
	if tentative != nil {
		defer s.ResumeKey(s.HashAddress(tentative.Content.Address))
	}
	isUnconfirmed := s.removeWithdrawableGrant(p, h) != nil || tentative != nil
	if owned := h.Owned; owned.Content != nil {
		if consumed {
			return
		}
		m := s.messages.RecreateRecord(h.Message)
		m.Content, m.ExpiryTime, m.AcceptTime = owned.Content, owned.ExpiryTime, owned.AcceptTime
		m.HasDefaultTtl, m.HeldCount, h.Owned = owned.HasDefaultTTL, 1, holds.OwnedMessage{}
	}
	m := s.messages.ModifyRecord(h.Message)
	if m == nil || m.HeldCount == 0 {
		s.FailAssertion("message %d is released with consumed=%t, but is not held", h.Message, consumed)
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

// RemoveWaiter takes h out of its queues if it is waiting.
func (s *State) RemoveWaiter(p *holds.Participation, h *holds.Hold) {
	if h.Position != 0 {
		s.removeMessageWaiter(p, h, s.DecodeCases(&h.Request))
	}
}

// ReleaseHold consumes or returns the message of h, which is in no queue.
func (s *State) ReleaseHold(p *holds.Participation, h *holds.Hold, committed bool) {
	if h.Position == 0 && !h.IsRejected {
		s.releaseMessage(p, h, committed)
	}
}

// LoadHeldMessages precedes the abort of p, and reports whether the budget covers the messages that this returns.
// Otherwise it returns those that it has loaded, as a RELEASE would, so that a later entry can continue.
func (s *State) LoadHeldMessages(p *holds.Participation) (isComplete bool) {
	var loaded []*holds.Hold
	for i := 0; i < len(p.Holds) && s.Loads.HasBudget(); i++ {
		if h := p.Holds[i]; h.Message != 0 && h.Owned.Content == nil && !h.IsRejected {
			s.messages.FindRecord(h.Message)
			loaded = append(loaded, h)
		}
	}
	if s.Loads.HasBudget() {
		return true
	}
	for _, h := range loaded {
		s.RemoveHold(p, h)
	}
	return false
}

// RemoveHold gives up h before the outcome of its transaction.
func (s *State) RemoveHold(p *holds.Participation, h *holds.Hold) {
	p.RemoveHold(h)
	s.RemoveWaiter(p, h)
	s.ReleaseHold(p, h, false)
	if h.Message == 0 {
		return
	}
	s.scans.invalidateRanges(h.Message)
	// The hold has kept the transaction's other waiters from the message, so a wake-up may have passed them.
	if m := s.messages.ModifyRecord(h.Message); m != nil && m.Listed && (h.IsRejected || m.Waking) {
		s.startWakeUp(m)
	}
}

func (s *State) endWait(p *holds.Participation, h *holds.Hold) {
	s.holds.AnswerEndedWait(p, h)
	s.RemoveHold(p, h)
}

// ConfirmTimeout ends the wait of h, whose timeout has passed, as soon as a search finds nothing for it.
func (s *State) ConfirmTimeout(p *holds.Participation, h *holds.Hold) {
	h.BlockingTimestamp |= waiterIsExpiring
	if !h.IsScanning() {
		// The wake-up of an earlier message may not have reached the waiter yet.
		s.retryReceiver(p, h)
	}
}

// MayGrantMessage grants h a message whose wake-up has not reached it yet. Otherwise it reports whether a scan, a fence or
// an earlier waiter delays a message before cut.
func (s *State) MayGrantMessage(p *holds.Participation, h *holds.Hold, cut *enginepb.GroupCut) bool {
	if h.IsScanning() {
		return true
	}
	cases := s.DecodeCases(&h.Request)
	result := s.tryReceive(p, h, cases)
	if result == receiveIncomplete {
		s.StartScan(p, h, cases)
		return true
	}
	for i := 0; i < len(cases) && result == receiveBlocked; i++ {
		m, _, isComplete := s.findEarliestMessage(p, h, cases, i)
		if !isComplete || m != nil && s.mayPrecedeCut(p.Transaction, m, cut) {
			return true
		}
	}
	return false
}

// holdPruningInterval is the number of new holds after which those of vanished messages are dropped.
const holdPruningInterval = 64

// RejectMessage makes the message of a request available again. The hold stays, so that p is not granted it in a loop.
func (s *State) RejectMessage(p *holds.Participation, requestID uint32) {
	if p != nil && requestID == progress.AllRejections {
		s.releaseRejectedHolds(p, func(h *holds.Hold) bool { return h.ID != progress.ConsumedMessageID })
	}
	if h := p.FindHold(requestID); h != nil && h.Message != 0 && !h.IsRejected {
		h.IsRejected = true
		s.releaseMessage(p, h, false)
		if len(p.Holds)%holdPruningInterval == 0 {
			s.releaseRejectedHolds(p, func(h *holds.Hold) bool { return s.messages.PeekRecord(h.Message, nil) == nil })
		}
	}
}

func (s *State) releaseRejectedHolds(p *holds.Participation, isSelected func(*holds.Hold) bool) {
	for _, h := range slices.Clone(p.Holds) {
		if h.IsRejected && isSelected(h) {
			s.RemoveHold(p, h)
		}
	}
}
