package engine

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// From format version 4 on, a fence marks a position in the order of a key's messages whose content another group has
// not yet decided:
//
//   - A prepared message. Its commit may already be reported, so it counts as accepted at the prepare.
//   - A tentative grant, to a SELECT with cases in several groups. The message returns if another case has won.
//
// No later message of that key is delivered, and no later timeout is confirmed, until the fence is removed.
// State.fences holds (fence key, rank of the message, accept time). latentfence.go has those that delay nothing yet.

// getFenceKey is a cryptographic hash, so that the users of a fence need not compare addresses.
func getFenceKey(address []byte) uint64 {
	digest := sha256.Sum256(address)
	return binary.LittleEndian.Uint64(digest[:])
}

func (s *State) findFirstFence(address []byte) (fence memory.Item, exists bool) {
	if s.fences.GetCount() == 0 {
		return fence, false
	}
	return s.fences.SeekKey(getFenceKey(address), 0)
}

func (s *State) hasFence(cases []selectCase) bool {
	for i := range cases {
		if _, exists := s.findFirstFence(cases[i].address); exists {
			return true
		}
	}
	return false
}

func (s *State) isBehindFence(m *storedMessage) bool {
	fence, exists := s.findFirstFence(m.Content.Address)
	return exists && !m.isCopy() && fence.Rank < m.getSequence()
}

// messagePosition places a message among those of its group. rank is its sequence if it is a publication, and
// otherwise equals number.
type messagePosition struct {
	number, rank uint64
	acceptTime   int64
}

// takeMessagePosition returns the position of a message that is accepted now. A publication gets at least minSequence.
func (s *State) takeMessagePosition(address []byte, minSequence uint64) messagePosition {
	number := s.takeSequence()
	if !isTopic(address) {
		return messagePosition{number, number, s.getAcceptTime()}
	}
	s.root.PublicationSequence = max(s.root.PublicationSequence+1, number, minSequence)
	return messagePosition{number, s.root.PublicationSequence, s.getAcceptTime()}
}

func (position messagePosition) newFence(address []byte) memory.Item {
	return memory.Item{Key: getFenceKey(address), Rank: position.rank, Value: uint64(position.acceptTime)}
}

// decodeFilterFields returns the fields of a message effect that matchesCase compares.
func (e *effect) decodeFilterFields() *enginepb.MessageContent {
	details := e.decodeDetails()
	return &enginepb.MessageContent{Address: e.address, Sender: details.Sender, Attributes: details.Attributes}
}

// prepareMessages reserves a position for each message among the effects of p.
func (s *State) prepareMessages(p *participation) {
	var encoded []byte
	for i := range p.effects {
		if e := &p.effects[i]; e.kind == effectMessage && s.HasVersion4() {
			position := s.takeMessagePosition(e.address, 0)
			s.addFence(position, e.decodeFilterFields())
			encoded = appendWord(appendNumber(appendNumber(encoded, position.number), position.rank), position.acceptTime)
		}
	}
	if encoded != nil {
		var key numberKey
		s.preparedMessages.Put(key.encodeKey(p.getReference()), encoded)
	}
}

// endPreparedMessages accepts or discards the messages of p, and reports whether it had reserved positions for them.
func (s *State) endPreparedMessages(p *participation, committed bool) bool {
	if p.prepareTimestamp == 0 || s.preparedMessages.GetCount() == 0 {
		return false
	}
	var key numberKey
	encoded, exists := s.preparedMessages.Get(key.encodeKey(p.getReference()))
	if !exists {
		return false
	}
	s.preparedMessages.Delete(key.encodeKey(p.getReference()))
	positions := cellReader{content: encoded}
	for i := range p.effects {
		if e := &p.effects[i]; e.kind == effectMessage {
			position := messagePosition{positions.readNumber(), positions.readNumber(), int64(positions.readWord())}
			s.removeFence(position, e.decodeFilterFields())
			if committed {
				s.acceptEffectMessage(e, position)
			}
			s.resumeKey(e.address)
		}
	}
	return true
}

// needsConfirmation reports whether the home group may refuse the grant of a SELECT.
func (r *request) needsConfirmation() bool { return r.exclusive }

func newTentativeItem(p *participation, h *hold) memory.Item {
	return memory.Item{Key: h.message, Rank: p.getReference(), Value: uint64(h.id)}
}

// addTentativeGrant is called for each grant of a channel message.
func (s *State) addTentativeGrant(p *participation, h *hold, m *storedMessage) {
	if h.needsConfirmation() && s.HasVersion4() {
		s.tentativeGrants.Insert(newTentativeItem(p, h))
		s.addFence(messagePosition{m.Number, m.Number, m.AcceptTime}, m.Content)
	}
}

// removeTentativeGrant returns nil unless the grant of h was tentative. Otherwise it returns the address for resumeKey.
func (s *State) removeTentativeGrant(p *participation, h *hold) (address []byte) {
	if !h.needsConfirmation() || h.message == 0 {
		return nil
	}
	item := newTentativeItem(p, h)
	if found, _ := s.tentativeGrants.Seek(item); found != item {
		return nil
	}
	s.tentativeGrants.Delete(item)
	content, acceptTime := h.owned.content, h.owned.acceptTime
	if content == nil {
		m := s.messages.findRecord(h.message)
		content, acceptTime = m.Content, m.AcceptTime
	}
	if !hasKey(&s.tentativeGrants, h.message) {
		s.removeFence(messagePosition{h.message, h.message, acceptTime}, content)
	}
	return content.Address
}

// confirmGrant makes the grant of an operation final. p may be nil.
func (s *State) confirmGrant(p *participation, operationID uint32) {
	if h := p.findHold(operationID); h != nil {
		s.resumeKey(s.removeTentativeGrant(p, h))
	}
}

// resumeKey continues what a removed fence has delayed. address may be nil.
func (s *State) resumeKey(address []byte) {
	switch {
	case address == nil:
		return
	case isTopic(address):
		s.resumeSubscribers(address)
	default:
		s.runChannelTurn(s.hashAddress(address))
	}
	if _, exists := s.findResumableExpiry(address); exists {
		s.deferContinuation(s.newContinuation(timerExpiries, address))
	}
}

// suspendExpiry reports whether a fence on one of the cases of waited precedes timeoutTime. The EXPIRE is then handled
// again after its removal. waited may be nil.
func (s *State) suspendExpiry(transaction reference, waited *request, timeoutTime int64) bool {
	if waited == nil || s.fences.GetCount() == 0 {
		return false
	}
	for c := range waited.visitCases {
		if fence, exists := s.findFirstFence(c.address); exists && int64(fence.Value) < timeoutTime {
			var key numberKey
			sequence, expiry := s.takeSequence(),
				groupMessage{transaction: transaction, operationID: waited.id, request: waited, timestamp: timeoutTime}
			s.suspendedExpiries.Put(key.encodeKey(sequence), expiry.encodeStored())
			s.fenceWaiters.Insert(memory.Item{Key: fence.Key, Rank: uint64(timeoutTime), Value: sequence})
			return true
		}
	}
	return false
}

// findResumableExpiry returns the first item of fenceWaiters for address, unless a fence precedes its timeout.
func (s *State) findResumableExpiry(address []byte) (waiter memory.Item, exists bool) {
	if s.fenceWaiters.GetCount() == 0 {
		return waiter, false
	}
	waiter, exists = s.fenceWaiters.SeekKey(getFenceKey(address), 0)
	fence, hasFence := s.findFirstFence(address)
	return waiter, exists && (!hasFence || fence.Value >= waiter.Rank)
}

func (s *State) resumeExpiries(c continuation) {
	for waiter, exists := s.findResumableExpiry(c.address); exists; waiter, exists = s.findResumableExpiry(c.address) {
		if !s.takeWork(1) {
			s.deferContinuation(c)
			return
		}
		var key numberKey
		encoded, _ := s.suspendedExpiries.Get(key.encodeKey(waiter.Value))
		s.suspendedExpiries.Delete(key.encodeKey(waiter.Value))
		s.fenceWaiters.Delete(waiter)
		expiry := s.decodeStoredGroupMessage(encoded)
		s.handleExpire(expiry.transaction, expiry)
		s.finishCommand()
	}
}
