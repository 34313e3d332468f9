package channel

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// StoredMessage is a channel message, a retained publication or a subscriber's copy of one. Its Number
// comes from the same sequence as the positions of waiters, which tells which of them came first.
type StoredMessage struct {
	tables.RecordHeader
	enginepb.StoredMessage
	// storedHeldBytes is getHeldBytes of the message's cell.
	storedHeldBytes int
}

// IsCold lets a tables.RecordTable store the record.
func (m *StoredMessage) IsCold() bool { return m.Listed && !m.Waking }

// ClearFields lets a tables.RecordTable store the record.
func (m *StoredMessage) ClearFields() {
	m.StoredMessage, m.storedHeldBytes = enginepb.StoredMessage{}, 0
}

// InitializeFields lets a tables.RecordTable store the record.
func (*StoredMessage) InitializeFields() {}

// AppendCell lets a tables.RecordTable store the record.
func (m *StoredMessage) AppendCell(buffer []byte) []byte { return wire.Append(buffer, m) }

// DecodeCell lets a tables.RecordTable store the record.
func (m *StoredMessage) DecodeCell(content []byte) {
	tables.DecodeMessage(content, m)
	m.storedHeldBytes = m.getHeldBytes()
}

// GetRowBytes lets a tables.RecordTable store the record.
func (m *StoredMessage) GetRowBytes() int { return m.Content.SizeVT() }

// FindBodies locates the payload in a cell.
func (*StoredMessage) FindBodies(content []byte) tables.Bodies {
	const contentTag, payloadTag = 1*wire.TagStride + wire.BytesTag, 4*wire.TagStride + wire.BytesTag
	start, end := 0, len(content)
	for _, tag := range [...]uint64{contentTag, payloadTag} {
		reader := wire.NewReader(content[start:end])
		for reader.Tag != tag {
			if !reader.Next() {
				return tables.Bodies{}
			}
		}
		start, end = start+reader.End-len(reader.Bytes), start+reader.End
	}
	return tables.Bodies{{Start: start, End: end}}
}

func (m *StoredMessage) isCopy() bool { return m.OriginSequence != 0 }

// getSequence returns the position of m among the messages of its owner. The choice of a publication records it.
func (m *StoredMessage) getSequence() uint64 {
	return cmp.Or(m.OriginSequence, m.Number+m.SequenceOffset)
}

func (s *State) hasExpired(m *StoredMessage) bool {
	return !m.HasDefaultTtl && !m.IsPrepared && !m.AwaitsOwner &&
		(s.GetTimerTime() >= m.ExpiryTime || s.timers.IsMonotonicTimerDue(timers.Message, m.Number))
}

// AcceptClientMessage adds the receipt of message to the history, and offers it to the waiters.
func (s *State) AcceptClientMessage(message *enginepb.Message) {
	m := s.createMessage(s.takeMessagePosition(message.Content.Address, message.PublicationSequence))
	s.History.AddReceipt(message.Content.Address, message.Digest, message.ContentDigest, s.acceptMessage(message.Content, message.Ttl, 0, message.Consumers, m))
}

func (s *State) createMessage(position messagePosition) *StoredMessage {
	m := s.messages.CreateRecord(position.number)
	m.AcceptTime, m.SequenceOffset = position.acceptTime, position.rank-m.Number
	return m
}

// acceptMessage completes the unlisted message m for a key that this group owns, and returns its expiry time.
// age is the part of the TTL that has passed.
func (s *State) acceptMessage(content *enginepb.MessageContent, ttl, age int64, consumers uint32, m *StoredMessage) int64 {
	m.ExpiryTime = s.timers.StartDuration(core.GetDuration(ttl, limits.DefaultMessageTTL)-age, timers.Message, m.Number)
	m.Content, m.HasDefaultTtl = content, ttl <= 0 || content.HasRecipient
	if consumers > 1 && m.HasDefaultTtl {
		m.ConsumerCount = consumers
	}
	if progress.IsTopic(content.Address) {
		s.setListed(m, true)
		s.forwardPublication(m)
	} else {
		m.RemainingCount = max(1, consumers)
		s.startWakeUp(m)
	}
	return m.ExpiryTime
}

func (s *State) setListed(m *StoredMessage, listed bool) {
	if m.Listed == listed {
		return
	}
	m.Listed, m.Modified = listed, true
	if timer := timers.New(m.ExpiryTime, timers.Message, 0, m.Number); listed {
		s.listed.addMessage(m)
		s.scans.invalidateRanges(m.getSequence())
		if !m.IsPrepared {
			s.timers.Insert(timer)
		}
	} else {
		s.listed.removeMessage(m)
		s.timers.Delete(timer)
	}
}

func (s *State) setExpiryTime(m *StoredMessage, expiryTime int64) {
	isListed := m.Listed
	s.setListed(m, false)
	m.ExpiryTime = expiryTime
	s.setListed(m, isListed)
}

// updateMessageIndex lists, unlists or deletes a message according to its expiry and its consumers. While a
// wake-up runs, the message stays as it is, so that it remains available to the waiters that preceded it.
func (s *State) updateMessageIndex(m *StoredMessage) {
	if m.Waking {
		return
	}
	isUnconsumed := m.RemainingCount > 0 || progress.IsTopic(m.Content.Address)
	isAvailable := s.isUndecided(m) || isUnconsumed && (!s.hasExpired(m) || s.retainMessage(m))
	s.setListed(m, isAvailable)
	if s.hasExpired(m) {
		s.takeExpiredMessage(m.Number)
		if isUnconsumed && !isAvailable && !m.isCopy() && s.GroupCount > 1 {
			s.keepExpiredMessage(m)
		}
	}
	if !isAvailable && m.HeldCount == 0 {
		s.deleteMessage(m)
	}
}

// ExpireMessage is called when the timer of a message has fired.
func (s *State) ExpireMessage(sequence uint64) {
	if m := s.messages.ModifyRecord(sequence); m.AwaitsOwner {
		s.expireCopy(m)
	} else {
		if m.HasDefaultTtl && s.isRenewalOverdue(m.ExpiryTime) {
			s.renewReceipt(m)
		}
		s.queryRecipient(m, 0)
	}
}

func (s *State) deleteMessage(m *StoredMessage) {
	s.setListed(m, false)
	s.timers.DeleteMonotonicTimer(timers.New(0, timers.Message, 0, m.Number))
	s.messages.DeleteRecord(m)
}

// AcceptUnpreparedMessage accepts the message of a committed effect that has reserved no position.
func (s *State) AcceptUnpreparedMessage(e *progress.Effect) {
	s.acceptEffectMessage(e, s.createMessage(s.takeMessagePosition(e.Address, 0)), 0)
}

func (s *State) acceptEffectMessage(e *progress.Effect, m *StoredMessage, age int64) {
	details := e.DecodeDetails()
	s.acceptMessage(&enginepb.MessageContent{
		Address: e.Address, Id: details.Id, Sender: details.Sender, Payload: details.Value,
		Attributes: details.Attributes, IsFromProgram: true,
	}, details.Duration, age, details.Consumers, m)
}

func (s *State) hasMonotonicTimer(m *StoredMessage) bool {
	_, exists := s.timers.FindMonotonicTimer(timers.New(0, timers.Message, 0, m.Number))
	return exists
}

// RemoveExpiryMargin ends the TTL of a message now, and returns its previous expiry time.
func (s *State) RemoveExpiryMargin(sequence uint64) (previousTime int64) {
	m := s.messages.ModifyRecord(sequence)
	// The timer may be late, and a wait that has begun meanwhile must not get the message.
	lateness := max(0, s.Root.MonotonicTime-s.timers.GetMonotonicTime(timers.Message, 0, sequence))
	previousTime, m.ExpiryTime = m.ExpiryTime, min(m.ExpiryTime, max(1, s.GetTimerTime()-lateness))
	return previousTime
}
