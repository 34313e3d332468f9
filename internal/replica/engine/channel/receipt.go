package channel

import (
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A message with the default TTL can be received after its ExpiryTime, so its receipt must not lapse before the message ends.
//
// Invariant: such a message has a timer in the queue of TTLs that is due before its receipt lapses, and that renews the
// receipt or ends the message. The history lets no receipt lapse behind an overdue timer of that queue.

// maxRenewalDelay is how long after its ExpiryTime a message may stay without a renewal.
const maxRenewalDelay = limits.DeduplicationMargin / 4

// renewReceipt extends the deduplication of the ID of m if a client has sent it, and returns the new expiry time.
func (s *State) renewReceipt(m *StoredMessage) (expiryTime int64) {
	expiryTime = s.Root.Time + RecipientQueryInterval.Microseconds()
	if !m.isCopy() && !m.Content.IsFromProgram {
		s.ChargePayloadHash(len(m.Content.Payload))
		digest, contentDigest := deduplication.HashMessageID(m.Content), deduplication.HashMessage(&enginepb.Message{Content: m.Content, Consumers: m.ConsumerCount})
		s.History.AddReceipt(m.Content.Address, digest[:], contentDigest, expiryTime)
	}
	return expiryTime
}

// isRenewalOverdue reports whether a timer that was due at dueTime may be all that keeps a receipt.
func (s *State) isRenewalOverdue(dueTime int64) bool {
	return s.GetTimerTime()-dueTime > maxRenewalDelay.Microseconds()
}

// newReceiptTimer returns the timer for the case that a query about a message stays unanswered. Its time is rounded, so that the
// answer finds it.
func (s *State) newReceiptTimer(messageNumber uint64) timers.Timer {
	interval := maxRenewalDelay.Microseconds()
	return timers.New((s.GetTimerTime()/interval+1)*interval, timers.Retention, 0, messageNumber)
}

// renewQueriedReceipt keeps the receipt of m for as long as a query about it is unanswered.
func (s *State) renewQueriedReceipt(m *StoredMessage) {
	if m.HasDefaultTtl && m.Retention.GetCause() == retainedByQuery {
		s.timers.Insert(timers.New(s.renewReceipt(m), timers.Retention, 0, m.Number))
	}
}

// setRenewalTime replaces the timer that renews the receipt of the message of h. dueTime is zero for none.
func (s *State) setRenewalTime(p *holds.Participation, h *holds.Hold, dueTime int64) {
	if h.StartTime != 0 {
		timer := timers.New(h.StartTime, timers.HeldMessage, h.ID, p.GetReference())
		if dueTime == 0 && s.isRenewalOverdue(h.StartTime) && s.timers.Contains(timer) {
			s.renewHeldReceipt(h)
		}
		s.timers.Delete(timer)
	}
	h.StartTime = dueTime
	if dueTime != 0 {
		s.timers.Insert(timers.New(dueTime, timers.HeldMessage, h.ID, p.GetReference()))
	}
}

// RenewHeldMessage is called beyond the default TTL of a granted message, which an abort would make available again.
func (s *State) RenewHeldMessage(p *holds.Participation, operationID uint32) {
	if h := p.FindHold(operationID); h != nil && h.Message != 0 && !h.IsRejected {
		s.setRenewalTime(p, h, s.renewHeldReceipt(h))
	}
}

func (s *State) renewHeldReceipt(h *holds.Hold) (expiryTime int64) {
	var renewed StoredMessage
	renewed.Content = h.Owned.Content
	if renewed.Content == nil {
		m := s.messages.FindRecord(h.Message)
		renewed.Content, renewed.ConsumerCount = m.Content, m.ConsumerCount
	}
	return s.renewReceipt(&renewed)
}
