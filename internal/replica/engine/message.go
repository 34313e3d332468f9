package engine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// storedMessage is a channel message, a retained publication or a subscriber's copy of one. Its Number
// comes from the same sequence as the positions of waiters, which tells which of them came first.
type storedMessage struct {
	recordHeader
	enginepb.StoredMessage
}

// orderedIndex is a memory.Set or a memory.Multimap.
type orderedIndex interface {
	Insert(memory.Item)
	Delete(memory.Item)
	SeekKey(key, minimumRank uint64) (memory.Item, bool)
}

func isTopic(address []byte) bool { return keyspace.GetKind(address) == keyspace.Topic }

func (m *storedMessage) isCold(*State) bool { return m.Listed && !m.Waking }

func (*storedMessage) writeIndexes(*State) {}

func (*storedMessage) initializeFields() {}

func (m *storedMessage) appendEncoding(buffer []byte) []byte { return wire.Append(buffer, m) }

func (m *storedMessage) decodeFields(encoded []byte) { decodeMessage(encoded, m) }

func (m *storedMessage) isCopy() bool { return m.OriginSequence != 0 }

func (s *State) hasExpired(m *storedMessage) bool {
	return !m.HasDefaultTtl && (s.getExpiryTime() >= m.ExpiryTime || s.isMonotonicTimerDue(timerMessage, m.Number))
}

// matchesCase reports whether content has the address, sender and attributes that c asks for.
func matchesCase(content *enginepb.MessageContent, c *selectCase) bool {
	if !bytes.Equal(content.Address, c.address) || (len(c.sender) > 0 && string(c.sender) != content.Sender) {
		return false
	}
	return !c.hasAttributes || hasAttributes(content, *c)
}

func hasAttributes(content *enginepb.MessageContent, c selectCase) bool {
	for required := range c.visitAttributes {
		if !slices.ContainsFunc(content.Attributes, func(attribute *programpb.Attribute) bool {
			return attribute.Name == required.Name && attribute.Value == required.Value
		}) {
			return false
		}
	}
	return true
}

func (s *State) newMessageChoice(content *enginepb.MessageContent, c *selectCase) *programpb.Choice {
	choice := s.scratch.choices.allocateElement()
	choice.CaseIndex, choice.Value, choice.MessageId = c.index, content.Payload, content.Id
	choice.Sender, choice.Attributes = content.Sender, content.Attributes
	return choice
}

func (s *State) acceptClientMessage(message *enginepb.Message) {
	receipt := s.scratch.receipts.allocateElement()
	receipt.Digest, receipt.ExpiryTime = message.Digest, s.acceptMessage(message.Content, message.Ttl, message.Consumers)
	receipt.ContentDigest = message.ContentDigest
	s.result.Block.Messages = append(s.result.Block.Messages, receipt)
}

// acceptMessage stores a message for a key that this group owns, and returns its expiry time.
func (s *State) acceptMessage(content *enginepb.MessageContent, ttl int64, consumers uint32) int64 {
	m := s.messages.createRecord(s.takeSequence())
	m.Content, m.ExpiryTime = content, s.root.Time+s.addMargin(getDuration(ttl, limits.DefaultMessageTTL), timerMessage, 0, m.Number)
	if s.hasOrdering() {
		m.AcceptTime, m.HasDefaultTtl = s.getAcceptTime(), ttl <= 0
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

func (s *State) getMessageIndex(m *storedMessage) orderedIndex {
	if m.isCopy() {
		return &s.copyIndex
	}
	return &s.messageIndex
}

func (s *State) newMessageItem(m *storedMessage) memory.Item {
	return memory.Item{Key: s.hashAddress(m.Content.Address), Rank: cmp.Or(m.OriginSequence, m.Number), Value: m.Number}
}

func (s *State) setListed(m *storedMessage, listed bool) {
	if m.Listed == listed {
		return
	}
	m.Listed, m.modified = listed, true
	index, item := s.getMessageIndex(m), s.newMessageItem(m)
	if timer := newTimer(m.ExpiryTime, timerMessage, 0, m.Number); listed {
		index.Insert(item)
		s.timers.Insert(timer)
	} else {
		index.Delete(item)
		s.timers.Delete(timer)
	}
}

// updateMessageIndex lists, unlists or deletes a message according to its expiry and its consumers. While a
// wake-up runs, the message stays as it is, so that it remains available to the waiters that preceded it.
func (s *State) updateMessageIndex(m *storedMessage) {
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
	addressHash := s.hashAddress(address)
	for item, exists := index.SeekKey(addressHash, minimumRank); exists; item, exists = s.seekNextMessage(index, item) {
		if m := s.messages.findRecord(item.Value); bytes.Equal(m.Content.Address, address) && !visit(m) {
			return
		}
	}
}

// seekNextMessage returns the item of index that follows previous under the same address hash. The copies from two
// owners can have equal ranks, which format version 2 overlooks.
func (s *State) seekNextMessage(index orderedIndex, previous memory.Item) (next memory.Item, exists bool) {
	if index != orderedIndex(&s.copyIndex) || !s.hasOrdering() {
		return index.SeekKey(previous.Key, previous.Rank+1)
	}
	previous.Value++
	next, exists = s.copyIndex.Seek(previous)
	return next, exists && next.Key == previous.Key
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
	return (precededMessage || !s.hasExpired(m)) && !h.isTooLate(m.AcceptTime) && matchesCase(m.Content, c) &&
		// A message for several consumers reaches each transaction once.
		!slices.ContainsFunc(p.holds, func(other *hold) bool { return other.message == m.Number })
}

// tryReceive grants a hold the earliest message of its first case that has one. It leaves out a message that earlier
// waiters must be offered first, and reports that as isDeferred. A wake-up then reaches the hold.
func (s *State) tryReceive(p *participation, h *hold) (isGranted, isDeferred bool) {
	for c := range h.visitCases {
		m := s.findMessage(p, h, &c)
		if m == nil {
			continue
		}
		if waking := s.findPrecedingWakeUp(m); waking != nil {
			waking.deferWaiter(cmp.Or(h.position, s.root.Sequence+1))
			isDeferred = true
			continue
		}
		s.grantMessage(p, h, &c, m)
		s.updateMessageIndex(m)
		return true, false
	}
	return false, isDeferred
}

func (s *State) requestMessage(p *participation, h *hold) {
	isGranted, _ := s.tryReceive(p, h)
	if isGranted {
		return
	}
	h.position = s.takeSequence()
	for c := range h.visitCases {
		s.messageWaiters.Insert(s.newWaiterItem(p, h, c.address))
		if isTopic(c.address) {
			s.addSubscriptionWaiter(c.address)
		}
	}
}

func (s *State) removeMessageWaiter(p *participation, h *hold) {
	for c := range h.visitCases {
		s.messageWaiters.Delete(s.newWaiterItem(p, h, c.address))
		if isTopic(c.address) {
			s.removeSubscriptionWaiter(c.address)
		}
	}
}

// grantMessage is the match. A channel message is consumed tentatively, until the outcome.
func (s *State) grantMessage(p *participation, h *hold, c *selectCase, m *storedMessage) {
	answerTime := s.getAnswerTime(h, m.AcceptTime)
	s.removeWaiter(p, h)
	choice := s.newMessageChoice(m.Content, c)
	if m.isCopy() {
		choice.Number = int64(m.OriginSequence)
		p.removeHold(h)
	} else {
		if m.RemainingCount == 0 {
			s.failAssertion("message %d on %s is granted, but has no remaining consumer", m.Number, describeAddress(m.Content.Address))
		}
		m.RemainingCount--
		m.HeldCount++
		m.modified = true
		h.position, h.timeoutTime, h.message, h.cases = 0, 0, m.Number, nil
	}
	s.answerHold(p, h, choice, answerTime)
}

func (s *State) releaseMessage(sequence uint64, consumed bool) {
	m := s.messages.modifyRecord(sequence)
	if m == nil || m.HeldCount == 0 {
		s.failAssertion("message %d is released with consumed=%t, but is not held", sequence, consumed)
		return
	}
	m.HeldCount--
	if !consumed {
		m.RemainingCount++
		if !m.Waking && !s.hasExpired(m) {
			s.setListed(m, false)
			s.startWakeUp(m)
			return
		}
	}
	s.updateMessageIndex(m)
}

// HasWaiter reports whether a transaction waits for a message on address, or a group subscribes to it.
func (s *State) HasWaiter(address []byte) bool {
	_, hasWaiter := s.messageWaiters.SeekKey(s.hashAddress(address), 0)
	_, hasSubscriber := s.subscribers.Get(address)
	return hasWaiter || hasSubscriber
}
