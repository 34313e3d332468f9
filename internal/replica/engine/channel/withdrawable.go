package channel

import (
	"time"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// The answer to another operation can make a program cancel a wait that has already been granted a channel message.
// The grant to such a wait is withdrawable until the home group confirms that the program receives it.
//
// Unlike a fence, it stays unlisted and delays no other grant. It only defers the timeouts of the waiters that could
// receive the message, and only for maxTimeoutDeferral, because the grantee's group or step may be delayed without limit.

// withdrawableGrant exists during that time for the address hash and for each term of the message.
type withdrawableGrant struct {
	key, message uint64
	transaction  core.Reference
}

const (
	// maxWithdrawableSeeks limits the search for one case. A case that exceeds it counts as a match.
	maxWithdrawableSeeks = 128
	// maxTimeoutDeferral counts both from the grant and from the timeout.
	maxTimeoutDeferral = time.Second
)

// updateWithdrawableGrant inserts or deletes the items for the grant of m to holder.
func (s *State) updateWithdrawableGrant(holder core.Reference, m *StoredMessage, action tables.Action) {
	var storage progress.TermStorage
	addressHash := s.HashAddress(m.Content.Address)
	for _, key := range s.AppendMessageTerms(append(storage[:0], addressHash), addressHash, m.Content) {
		s.withdrawableGrants.Update(action, withdrawableGrant{key: key, message: m.Number, transaction: holder})
	}
}

// addWithdrawableGrant is called for each grant of a channel message.
func (s *State) addWithdrawableGrant(p *holds.Participation, h *holds.Hold, m *StoredMessage) {
	if h.IsWithdrawable() {
		h.Amount = s.Root.Time + maxTimeoutDeferral.Microseconds() + 1
		s.timers.Insert(timers.New(h.Amount, timers.Deferral, h.ID, p.GetReference()))
		s.updateWithdrawableGrant(p.GetReference(), m, tables.Insert)
	}
}

// removeWithdrawableGrant returns the message of h if its grant was withdrawable, and otherwise nil. h may be nil.
func (s *State) removeWithdrawableGrant(p *holds.Participation, h *holds.Hold) *StoredMessage {
	if h == nil || !h.IsWithdrawable() || h.Message == 0 {
		return nil
	}
	s.EndDeferral(p, h)
	h.Amount, p.Record.Modified = 0, true
	return s.messages.ModifyRecord(h.Message)
}

// EndDeferral leaves the grant of h withdrawable, so that the remaining waiters can still get its message after the TTL.
func (s *State) EndDeferral(p *holds.Participation, h *holds.Hold) {
	if h != nil && h.DefersTimeouts() {
		s.timers.Delete(timers.New(h.Amount, timers.Deferral, h.ID, p.GetReference()))
		s.updateWithdrawableGrant(p.GetReference(), s.messages.FindRecord(h.Message), tables.Delete)
		h.Amount, p.Record.Modified = progress.WithdrawableAmount, true
	}
}

// ConfirmReceipt handles CONFIRM_RECEIPT. p may be nil.
func (s *State) ConfirmReceipt(p *holds.Participation, message *exchange.Message) {
	h := p.FindHold(message.OperationID)
	if message.Timestamp == exchange.PostponedReceiptTimestamp {
		s.EndDeferral(p, h)
	} else if m := s.removeWithdrawableGrant(p, h); m != nil && !m.Listed {
		s.holdConfirmedMessage(p, h, m)
	}
}

// getReturnTime returns the time from which the message of h counts as available if h returns it now.
func (s *State) getReturnTime(h *holds.Hold) int64 {
	if h.DefersTimeouts() && s.Root.Time < h.Amount {
		return s.GetTimerTime() - maxTimeoutDeferral.Microseconds()
	}
	return s.GetTimerTime()
}

// deferTimeout reports whether a withdrawal could still give the expired waiter h a message, and then schedules the next
// call of ConfirmTimeout. The intervals double, so a waiter has at most eight such calls.
func (s *State) deferTimeout(p *holds.Participation, h *holds.Hold) bool {
	if s.holds.PostponeIfListed(p, timers.Confirmation, h.ID) {
		h.BlockingTimestamp, p.Record.Modified = h.BlockingTimestamp&^waiterIsExpiring, true
		return true
	}
	delay := -s.GetTimerDistance(h.TimeoutTime)
	if s.withdrawableGrants.GetCount() == 0 || delay >= maxTimeoutDeferral.Microseconds() {
		return false
	}
	for c := range h.VisitCases {
		if !progress.IsTopic(c.Address) && s.matchesWithdrawableGrant(p, h, &c) {
			interval := min(max(confirmationRetryInterval.Microseconds(), delay), maxTimeoutDeferral.Microseconds()-delay)
			s.timers.Insert(timers.New(s.Root.Time+interval, timers.Confirmation, h.ID, p.GetReference()))
			h.BlockingTimestamp, p.Record.Modified = h.BlockingTimestamp&^waiterIsExpiring, true
			return true
		}
	}
	return false
}

func (s *State) matchesWithdrawableGrant(p *holds.Participation, h *holds.Hold, c *progress.SelectCase) bool {
	var storage progress.TermStorage
	addressHash := s.GetCaseKey(c)
	keys := s.AppendCaseTerms(append(storage[:0], addressHash), addressHash, c)
	// Each seek skips what one key lacks. agreedCount successive keys have sequence.
	sequence, agreedCount := uint64(0), 0
	for seekCount := range maxWithdrawableSeeks {
		item, exists := s.withdrawableGrants.SeekKey(keys[seekCount%len(keys)], sequence)
		if !exists {
			return false
		}
		s.UsedWork++
		if item.message != sequence {
			sequence, agreedCount = item.message, 0
		}
		m := s.messages.FindRecord(sequence)
		if h.IsTooLate(m.AcceptTime) {
			return false
		}
		agreedCount++
		if agreedCount == len(keys) {
			if s.canReceive(p, h, c, m) {
				return true
			}
			sequence, agreedCount = sequence+1, 0
		}
	}
	return true
}

// confirmationRetryInterval is the least time between two attempts to confirm a timeout.
const confirmationRetryInterval = 10 * time.Millisecond
