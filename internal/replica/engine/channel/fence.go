package channel

import (
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// A fence is a listed message whose availability another group has not yet decided:
//
//   - A prepared message. Its commit may already be reported, so it counts as accepted at the prepare.
//   - A message with a tentative grant. It returns if another case has won, or if the wait has been cancelled.
//
// matching.go describes whom a fence delays.

func (s *State) newFence(m *StoredMessage) fence {
	return fence{s.HashAddress(m.Content.Address), m.Number}
}

type fence struct{ addressHash, message uint64 }

// tentativeGrant is one that the home group may still refuse.
type tentativeGrant struct {
	message     uint64
	transaction core.Reference
	operationID uint64
}

func (s *State) isBehindFence(m *StoredMessage) bool {
	return s.fences.GetFirstRank(s.HashAddress(m.Content.Address)) < m.Number
}

func (s *State) isUndecided(m *StoredMessage) bool {
	return m.IsPrepared || (m.HeldCount > 0 && s.tentativeGrants.HasKey(m.Number))
}

// hasFinalGrant is p.HasMessage, except for a tentative grant that the home group may not have recorded.
func (s *State) hasFinalGrant(p *holds.Participation, sequence uint64) bool {
	if !p.HasMessage(sequence) {
		return false
	}
	grant, exists := s.tentativeGrants.SeekKey(sequence, p.GetReference())
	return !exists || grant.transaction != p.GetReference() ||
		(p.Transaction != nil && p.FindPending(uint32(grant.operationID)) == nil)
}

// messagePosition places a message among those of its group. rank is its sequence if it is a publication, and
// otherwise equals number.
type messagePosition struct {
	number, rank uint64
	acceptTime   int64
}

// takeMessagePosition returns the position of a message that is accepted now. A publication gets at least minSequence.
func (s *State) takeMessagePosition(address []byte, minSequence uint64) messagePosition {
	number := s.TakeSequence()
	if !progress.IsTopic(address) {
		return messagePosition{number, number, s.GetTimerTime()}
	}
	s.Root.PublicationSequence = max(s.Root.PublicationSequence+1, number, minSequence)
	return messagePosition{number, s.Root.PublicationSequence, s.GetTimerTime()}
}

// PrepareMessages reserves a position for each message among the effects of p.
func (s *State) PrepareMessages(p *holds.Participation) {
	var encoded []byte
	for i := range p.Effects {
		if e := &p.Effects[i]; e.Kind == progress.EffectMessage {
			position := s.takeMessagePosition(e.Address, 0)
			m := s.createMessage(position)
			m.Content, m.IsPrepared = e.DecodeFilterFields(), true
			s.setListed(m, true)
			s.fences.Insert(s.newFence(m))
			if progress.IsTopic(e.Address) {
				s.forwardPublication(m)
			}
			encoded = tables.AppendNumber(encoded, m.Number)
		}
	}
	if encoded != nil {
		s.preparedMessages.Put(p.GetReference(), encoded)
	}
}

// EndPreparedMessages accepts or discards the messages of p, and reports whether it had reserved positions for them.
// commit is nil for a discard.
func (s *State) EndPreparedMessages(p *holds.Participation, commit *exchange.Message) bool {
	if p.PrepareTimestamp == 0 || s.preparedMessages.GetCount() == 0 {
		return false
	}
	encoded, exists := s.preparedMessages.Get(p.GetReference())
	if !exists {
		return false
	}
	s.preparedMessages.Delete(p.GetReference())
	sequences := tables.CellReader{Content: encoded}
	for i := range p.Effects {
		if e := &p.Effects[i]; e.Kind == progress.EffectMessage {
			m := s.messages.ModifyRecord(sequences.ReadNumber())
			s.fences.Delete(s.newFence(m))
			if commit != nil {
				s.setListed(m, false)
				m.IsPrepared = false
				s.acceptEffectMessage(e, m, s.getCommitAge(commit, m))
			} else {
				s.forwardDiscard(m)
				s.deleteMessage(m)
			}
			if !progress.IsTopic(e.Address) {
				s.ResumeKey(s.HashAddress(e.Address))
			}
		}
	}
	return true
}

// getCommitAge returns the time since the commit of the prepared message m. The commit has followed the prepare, however
// slow the home group's clock is.
func (s *State) getCommitAge(commit *exchange.Message, m *StoredMessage) int64 {
	if commit.StartTime == 0 {
		return 0
	}
	return max(0, s.Root.Time-max(commit.StartTime, m.AcceptTime))
}

func newTentativeItem(p *holds.Participation, h *holds.Hold) tentativeGrant {
	return tentativeGrant{message: h.Message, transaction: p.GetReference(), operationID: uint64(h.ID)}
}

// addTentativeGrant is called for each grant of a channel message.
func (s *State) addTentativeGrant(p *holds.Participation, h *holds.Hold, m *StoredMessage) {
	if h.NeedsConfirmation() {
		s.tentativeGrants.Insert(newTentativeItem(p, h))
		s.fences.Insert(s.newFence(m))
	}
}

// removeTentativeGrant returns the message of h if its grant was tentative, and otherwise nil.
func (s *State) removeTentativeGrant(p *holds.Participation, h *holds.Hold) *StoredMessage {
	if !h.NeedsConfirmation() || h.Message == 0 || !s.tentativeGrants.Contains(newTentativeItem(p, h)) {
		return nil
	}
	s.tentativeGrants.Delete(newTentativeItem(p, h))
	m := s.messages.ModifyRecord(h.Message)
	if !s.isUndecided(m) {
		s.fences.Delete(s.newFence(m))
	}
	return m
}

// ConfirmGrant makes the grant of an operation final. p may be nil.
func (s *State) ConfirmGrant(p *holds.Participation, operationID uint32) {
	h := p.FindHold(operationID)
	if h == nil {
		return
	}
	m := s.removeTentativeGrant(p, h)
	if m == nil {
		return
	}
	addressHash := s.HashAddress(m.Content.Address)
	s.holdConfirmedMessage(p, h, m)
	s.ResumeKey(addressHash)
}

// holdConfirmedMessage repeats holdMessage after a confirmation, which may let h take m over.
func (s *State) holdConfirmedMessage(p *holds.Participation, h *holds.Hold, m *StoredMessage) {
	if !m.Waking {
		m.RemainingCount, m.HeldCount, p.Record.Modified = m.RemainingCount+1, m.HeldCount-1, true
		s.holdMessage(h, m)
		s.updateMessageIndex(m)
	}
}

// HasFences reports whether the availability of any message is undecided.
func (s *State) HasFences() bool { return s.fences.GetCount() > 0 }
