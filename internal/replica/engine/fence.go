package engine

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A fence is a listed message whose availability another group has not yet decided:
//
//   - A prepared message. Its commit may already be reported, so it counts as accepted at the prepare.
//   - A message with a tentative grant. It returns if another case has won, or if the wait has been cancelled.
//
// matching.go describes whom a fence delays. State.fences holds (address hash, message sequence, 0).

// getFenceKey is a cryptographic hash, so that its users need not compare addresses.
func getFenceKey(address []byte) uint64 {
	digest := sha256.Sum256(address)
	return binary.LittleEndian.Uint64(digest[:])
}

func (s *State) newFence(m *storedMessage) memory.Item {
	return memory.Item{Key: s.hashAddress(m.Content.Address), Rank: m.Number}
}

func (s *State) isBehindFence(m *storedMessage) bool {
	return getFirstRank(&s.fences, s.hashAddress(m.Content.Address)) < m.Number
}

func (s *State) isUndecided(m *storedMessage) bool {
	return m.IsPrepared || (m.HeldCount > 0 && hasKey(&s.tentativeGrants, m.Number))
}

// hasFinalGrant is p.hasMessage, except for a tentative grant that the home group may not have recorded.
func (s *State) hasFinalGrant(p *participation, sequence uint64) bool {
	if !p.hasMessage(sequence) {
		return false
	}
	grant, exists := s.tentativeGrants.SeekKey(sequence, p.getReference())
	return !exists || grant.Rank != p.getReference() ||
		(p.transaction != nil && p.transaction.FindPending(uint32(grant.Value)) == nil)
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
		return messagePosition{number, number, s.getTimerTime()}
	}
	s.root.PublicationSequence = max(s.root.PublicationSequence+1, number, minSequence)
	return messagePosition{number, s.root.PublicationSequence, s.getTimerTime()}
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
		if e := &p.effects[i]; e.kind == effectMessage {
			position := s.takeMessagePosition(e.address, 0)
			m := s.createMessage(position)
			m.Content, m.IsPrepared = e.decodeFilterFields(), true
			s.setListed(m, true)
			s.fences.Insert(s.newFence(m))
			if isTopic(e.address) {
				s.forwardPublication(m)
			}
			encoded = appendNumber(encoded, m.Number)
		}
	}
	if encoded != nil {
		var key numberKey
		s.preparedMessages.Put(key.encodeKey(p.getReference()), encoded)
	}
}

// endPreparedMessages accepts or discards the messages of p, and reports whether it had reserved positions for them.
// commit is nil for a discard.
func (s *State) endPreparedMessages(p *participation, commit *groupMessage) bool {
	if p.prepareTimestamp == 0 || s.preparedMessages.GetCount() == 0 {
		return false
	}
	var key numberKey
	encoded, exists := s.preparedMessages.Get(key.encodeKey(p.getReference()))
	if !exists {
		return false
	}
	s.preparedMessages.Delete(key.encodeKey(p.getReference()))
	sequences := cellReader{content: encoded}
	for i := range p.effects {
		if e := &p.effects[i]; e.kind == effectMessage {
			m := s.messages.modifyRecord(sequences.readNumber())
			s.fences.Delete(s.newFence(m))
			if commit != nil {
				s.setListed(m, false)
				m.IsPrepared = false
				s.acceptEffectMessage(e, m, s.getCommitAge(commit, m))
			} else {
				s.forwardDiscard(m)
				s.deleteMessage(m)
			}
			if !isTopic(e.address) {
				s.resumeKey(s.hashAddress(e.address))
			}
		}
	}
	return true
}

// getCommitAge returns the time since the commit of the prepared message m. The commit has followed the prepare, however
// slow the home group's clock is.
func (s *State) getCommitAge(commit *groupMessage, m *storedMessage) int64 {
	if commit.startTime == 0 {
		return 0
	}
	return max(0, s.root.Time-max(commit.startTime, m.AcceptTime))
}

// needsConfirmation reports whether the home group may refuse the grant of a SELECT.
func (r *request) needsConfirmation() bool { return r.exclusive }

func newTentativeItem(p *participation, h *hold) memory.Item {
	return memory.Item{Key: h.message, Rank: p.getReference(), Value: uint64(h.id)}
}

// addTentativeGrant is called for each grant of a channel message.
func (s *State) addTentativeGrant(p *participation, h *hold, m *storedMessage) {
	if h.needsConfirmation() {
		s.tentativeGrants.Insert(newTentativeItem(p, h))
		s.fences.Insert(s.newFence(m))
	}
}

// removeTentativeGrant returns the message of h if its grant was tentative, and otherwise nil.
func (s *State) removeTentativeGrant(p *participation, h *hold) *storedMessage {
	if !h.needsConfirmation() || h.message == 0 || !containsItem(&s.tentativeGrants, newTentativeItem(p, h)) {
		return nil
	}
	s.tentativeGrants.Delete(newTentativeItem(p, h))
	m := s.messages.modifyRecord(h.message)
	if !s.isUndecided(m) {
		s.fences.Delete(s.newFence(m))
	}
	return m
}

// confirmGrant makes the grant of an operation final. p may be nil.
func (s *State) confirmGrant(p *participation, operationID uint32) {
	h := p.findHold(operationID)
	if h == nil {
		return
	}
	m := s.removeTentativeGrant(p, h)
	if m == nil {
		return
	}
	addressHash := s.hashAddress(m.Content.Address)
	s.holdConfirmedMessage(p, h, m)
	s.resumeKey(addressHash)
}

// holdConfirmedMessage repeats holdMessage after a confirmation, which may let h take m over.
func (s *State) holdConfirmedMessage(p *participation, h *hold, m *storedMessage) {
	if !m.Waking {
		m.RemainingCount, m.HeldCount, p.record.modified = m.RemainingCount+1, m.HeldCount-1, true
		s.holdMessage(h, m)
		s.updateMessageIndex(m)
	}
}

// tentativeAnswer is the flag in the operation ID of an ANSWER whose owner awaits CONFIRM_GRANT.
const tentativeAnswer = 1
