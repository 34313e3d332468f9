package engine

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/keyspace"
	"github.com/gendry-freight/reprise/internal/limits"
	"github.com/gendry-freight/reprise/internal/memory"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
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

func (m *storedMessage) isDormant(*State) bool { return m.Listed && !m.Waking }

func (*storedMessage) writeIndexes(*State) {}

func (m *storedMessage) isCopy() bool { return m.OriginSequence != 0 }

// matchesCase reports whether content has the address, sender and attributes that selectCase asks for.
func matchesCase(content *enginepb.MessageContent, selectCase *programpb.SelectCase) bool {
	if !bytes.Equal(content.Address, selectCase.Address) || (selectCase.Sender != "" && selectCase.Sender != content.Sender) {
		return false
	}
	for _, required := range selectCase.Attributes {
		if !slices.ContainsFunc(content.Attributes, func(attribute *programpb.Attribute) bool {
			return attribute.Name == required.Name && attribute.Value == required.Value
		}) {
			return false
		}
	}
	return true
}

func (s *State) newMessageChoice(content *enginepb.MessageContent, selectCase *programpb.SelectCase) *programpb.Choice {
	choice := s.scratch.choices.allocate()
	choice.CaseIndex, choice.Value, choice.MessageId = selectCase.Index, content.Payload, content.Id
	choice.Sender, choice.Attributes = content.Sender, content.Attributes
	return choice
}

func (s *State) acceptClientMessage(message *enginepb.Message) {
	receipt := s.scratch.receipts.allocate()
	receipt.Digest, receipt.ExpiryTime = message.Digest, s.acceptMessage(message.Content, message.Ttl, message.Consumers)
	s.result.Block.Messages = append(s.result.Block.Messages, receipt)
}

// acceptMessage stores a message for a key that this group owns, and returns its expiry time.
func (s *State) acceptMessage(content *enginepb.MessageContent, ttl int64, consumers uint32) int64 {
	m := s.messages.create(s.takeSequence())
	m.Content, m.ExpiryTime = content, s.root.Time+s.addMargin(getDuration(ttl, limits.DefaultMessageTTL), timerMessage, 0, m.Number)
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
	index, item := orderedIndex(&s.messageIndex), memory.Item{Key: hashAddress(m.Content.Address), Rank: m.Number, Value: m.Number}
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
	isAvailable := s.getExpiryTime() < m.ExpiryTime && (m.RemainingCount > 0 || isTopic(m.Content.Address))
	s.setListed(m, isAvailable)
	if m.deleted = !isAvailable && m.HeldCount == 0; m.deleted {
		s.deleteMonotonicTimer(newTimer(0, timerMessage, 0, m.Number))
	}
}

// scanMessages calls visit for the messages that index lists for address, from minimumRank on, until it
// returns false. visit may unlist the message.
func (s *State) scanMessages(index orderedIndex, address []byte, minimumRank uint64, visit func(*storedMessage) bool) {
	addressHash := hashAddress(address)
	for item, exists := index.SeekKey(addressHash, minimumRank); exists; item, exists = index.SeekKey(addressHash, item.Rank+1) {
		if m := s.messages.find(item.Value); bytes.Equal(m.Content.Address, address) && !visit(m) {
			return
		}
	}
}

// findMessage returns the earliest listed message that one case of hold can receive, or nil.
func (s *State) findMessage(p *participation, hold *enginepb.Hold, selectCase *programpb.SelectCase) (found *storedMessage) {
	index := orderedIndex(&s.messageIndex)
	if isTopic(selectCase.Address) {
		index = &s.copyIndex
	}
	s.scanMessages(index, selectCase.Address, uint64(selectCase.AfterSequence)+1, func(m *storedMessage) bool {
		if s.canReceive(p, hold, selectCase, m) {
			found = m
		}
		return found == nil
	})
	return found
}

func (s *State) canReceive(p *participation, hold *enginepb.Hold, selectCase *programpb.SelectCase, m *storedMessage) bool {
	precededMessage := hold.Position != 0 && hold.Position < m.Number
	return (precededMessage || s.getExpiryTime() < m.ExpiryTime) && matchesCase(m.Content, selectCase) &&
		// A message for several consumers reaches each transaction once.
		!slices.ContainsFunc(p.Holds, func(other *enginepb.Hold) bool { return other.Message == m.Number })
}

func (s *State) requestMessage(p *participation, hold *enginepb.Hold) {
	for _, selectCase := range hold.Operation.Cases {
		if m := s.findMessage(p, hold, selectCase); m != nil {
			s.grantMessage(p, hold, selectCase, m)
			s.settleMessage(m)
			return
		}
	}
	hold.Position = s.takeSequence()
	for _, selectCase := range hold.Operation.Cases {
		s.messageWaiters.Insert(newWaiterItem(p, hold, selectCase.Address))
		if isTopic(selectCase.Address) {
			s.addSubscriptionWaiter(selectCase.Address)
		}
	}
}

func (s *State) removeMessageWaiter(p *participation, hold *enginepb.Hold) {
	for _, selectCase := range hold.Operation.Cases {
		s.messageWaiters.Delete(newWaiterItem(p, hold, selectCase.Address))
		if isTopic(selectCase.Address) {
			s.removeSubscriptionWaiter(selectCase.Address)
		}
	}
}

// grantMessage is the match. A channel message is consumed tentatively, until the outcome.
func (s *State) grantMessage(p *participation, hold *enginepb.Hold, selectCase *programpb.SelectCase, m *storedMessage) {
	s.removeWaiter(p, hold)
	choice := s.newMessageChoice(m.Content, selectCase)
	if m.isCopy() {
		choice.Number = int64(m.OriginSequence)
		p.removeHold(hold)
	} else {
		m.RemainingCount--
		m.HeldCount++
		m.modified = true
		hold.Position, hold.Message, hold.Operation.Cases = 0, m.Number, nil
	}
	s.answer(p, hold, choice)
}

func (s *State) releaseMessage(sequence uint64, consumed bool) {
	m := s.messages.modify(sequence)
	m.HeldCount--
	if !consumed {
		m.RemainingCount++
		if !m.Waking && s.getExpiryTime() < m.ExpiryTime {
			s.setListed(m, false)
			s.startWakeUp(m)
			return
		}
	}
	s.settleMessage(m)
}

// HasWaiter reports whether a transaction waits in this group for a message on address.
func (s *State) HasWaiter(address []byte) bool {
	_, exists := s.messageWaiters.SeekKey(hashAddress(address), 0)
	return exists
}

// PredictMatch returns the suspended transaction of this group that a channel message would resume if it
// were applied now, and the record that would result. It looks at the first waiter only.
func (s *State) PredictMatch(content *enginepb.MessageContent) (*Transaction, []byte) {
	item, exists := s.messageWaiters.SeekKey(hashAddress(content.Address), 0)
	home, number := splitReference(item.Value)
	if !exists || home != s.group || isTopic(content.Address) {
		return nil, nil
	}
	_, hold := s.findWaiter(item)
	for _, selectCase := range hold.Operation.Cases {
		if !matchesCase(content, selectCase) {
			continue
		}
		t := s.transactions.find(number)
		if t == nil || !t.IsSuspended() || t.FindPending(hold.Operation.Id) == nil {
			break
		}
		choice := s.newMessageChoice(content, selectCase)
		choice.Operation = hold.Operation.Id
		return t, t.ExtendRecord(t.FindPending(choice.Operation), choice)
	}
	return nil, nil
}
