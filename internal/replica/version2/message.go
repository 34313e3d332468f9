package version2

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// storedMessage is a channel message, a retained publication or a subscriber's copy of one. Its Number
// comes from the same sequence as the positions of waiters, which tells which of them came first.
type storedMessage struct {
	recordHeader
	version2pb.StoredMessage
}

func isTopic(address []byte) bool { return keyspace.GetKind(address) == keyspace.Topic }

func (m *storedMessage) appendEncoding(buffer []byte) []byte { return wire.Append(buffer, m) }

func (m *storedMessage) decodeFields(encoded []byte) { decodeMessage(encoded, m) }

func (m *storedMessage) isCopy() bool { return m.OriginSequence != 0 }

func (s *State) hasExpired(m *storedMessage) bool {
	return s.getExpiryTime() >= m.ExpiryTime || s.isMonotonicTimerDue(timerMessage, m.Number)
}

// matchesCase reports whether content has the address, sender and attributes that c asks for.
func matchesCase(content *version2pb.MessageContent, c *selectCase) bool {
	if !bytes.Equal(content.Address, c.address) || (len(c.sender) > 0 && string(c.sender) != content.Sender) {
		return false
	}
	return !c.hasAttributes || hasAttributes(content, *c)
}

func hasAttributes(content *version2pb.MessageContent, c selectCase) bool {
	for required := range c.visitAttributes {
		if !slices.ContainsFunc(content.Attributes, func(attribute *programpb.Attribute) bool {
			return attribute.Name == required.Name && attribute.Value == required.Value
		}) {
			return false
		}
	}
	return true
}

func newMessageChoice(content *version2pb.MessageContent, c *selectCase) *programpb.Choice {
	choice := &programpb.Choice{}
	choice.CaseIndex, choice.Value, choice.MessageId = c.index, content.Payload, content.Id
	choice.Sender, choice.Attributes = content.Sender, content.Attributes
	return choice
}

func (s *State) acceptClientMessage(message *version2pb.Message) {
	receipt := &historypb.MessageReceipt{Digest: message.Digest}
	receipt.ExpiryTime = s.acceptMessage(message.Content, message.Ttl, message.Consumers)
	s.block.Messages = append(s.block.Messages, receipt)
}

// acceptMessage stores a message for a key that this group owns, and returns its expiry time.
func (s *State) acceptMessage(content *version2pb.MessageContent, ttl int64, consumers uint32) int64 {
	m := s.messages.createRecord(s.takeSequence())
	m.Content = content
	m.ExpiryTime = s.root.Time + s.addMargin(getDuration(ttl, defaultMessageTTL), timerMessage, 0, m.Number)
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
	m.Listed = listed
	index := orderedIndex(&s.messageIndex)
	item := memory.Item{Key: hashAddress(m.Content.Address), Rank: m.Number, Value: m.Number}
	if m.isCopy() {
		index, item.Rank = &s.copyIndex, m.OriginSequence
	}
	if timer := newTimer(m.ExpiryTime, timerMessage, 0, m.Number); listed {
		index.Insert(item)
		s.timers.Insert(timer)
	} else {
		index.Delete(item)
		s.timers.Delete(timer)
	}
}

// settleMessage lists, unlists or deletes a message according to its expiry and its consumers. While a
// wake-up runs, the message stays as it is, so that it remains available to the waiters that preceded it.
func (s *State) settleMessage(m *storedMessage) {
	if m.Waking {
		return
	}
	isAvailable := !s.hasExpired(m) && (m.RemainingCount > 0 || isTopic(m.Content.Address))
	s.setListed(m, isAvailable)
	m.deleted = !isAvailable && m.HeldCount == 0
	if m.deleted {
		s.deleteMonotonicTimer(newTimer(0, timerMessage, 0, m.Number))
	}
}

// scanMessages calls visit for the messages that index lists for address, from minimumRank on, until it
// returns false. visit may unlist the message.
func (s *State) scanMessages(index orderedIndex, address []byte, minimumRank uint64, visit func(*storedMessage) bool) {
	for item := range visitKey(index, hashAddress(address), minimumRank) {
		if m := s.messages.findRecord(item.Value); bytes.Equal(m.Content.Address, address) && !visit(m) {
			return
		}
	}
}

// findMessage returns the earliest listed message that one case of hold can receive, or nil.
func (s *State) findMessage(p *participation, h *hold, c *selectCase) (found *storedMessage) {
	index := orderedIndex(&s.messageIndex)
	if isTopic(c.address) {
		index = &s.copyIndex
	}
	s.scanMessages(index, c.address, uint64(c.afterSequence)+1, func(m *storedMessage) bool {
		if s.canReceive(p, h, c, m) {
			found = m
		}
		return found == nil
	})
	return found
}

func (s *State) canReceive(p *participation, h *hold, c *selectCase, m *storedMessage) bool {
	precededMessage := h.position != 0 && h.position < m.Number
	return (precededMessage || !s.hasExpired(m)) && matchesCase(m.Content, c) &&
		// A message for several consumers reaches each transaction once.
		!slices.ContainsFunc(p.holds, func(other *hold) bool { return other.message == m.Number })
}

func (s *State) requestMessage(p *participation, h *hold) {
	for c := range h.visitCases {
		if m := s.findMessage(p, h, &c); m != nil {
			s.grantMessage(p, h, &c, m)
			s.settleMessage(m)
			return
		}
	}
	h.position = s.takeSequence()
	for c := range h.visitCases {
		s.messageWaiters.Insert(newWaiterItem(p, h, c.address))
		if isTopic(c.address) {
			s.addSubscriptionWaiter(c.address)
		}
	}
}

func (s *State) removeMessageWaiter(p *participation, h *hold) {
	for c := range h.visitCases {
		s.messageWaiters.Delete(newWaiterItem(p, h, c.address))
		if isTopic(c.address) {
			s.removeSubscriptionWaiter(c.address)
		}
	}
}

// grantMessage is the match. A channel message is consumed tentatively, until the outcome.
func (s *State) grantMessage(p *participation, h *hold, c *selectCase, m *storedMessage) {
	s.removeWaiter(p, h)
	choice := newMessageChoice(m.Content, c)
	if m.isCopy() {
		choice.Number = int64(m.OriginSequence)
		p.removeHold(h)
	} else {
		m.RemainingCount--
		m.HeldCount++
		h.position, h.message, h.cases = 0, m.Number, nil
	}
	s.answerHold(p, h, choice)
}

func (s *State) releaseMessage(sequence uint64, consumed bool) {
	m := s.messages.findRecord(sequence)
	m.HeldCount--
	if !consumed {
		m.RemainingCount++
		if !m.Waking && !s.hasExpired(m) {
			s.setListed(m, false)
			s.startWakeUp(m)
			return
		}
	}
	s.settleMessage(m)
}
