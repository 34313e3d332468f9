package engine

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The answer to another operation can make a program cancel a wait that has already been granted a channel message.
// The grant to such a wait is withdrawable until the home group confirms that the program receives it.
//
// Unlike a fence, it stays unlisted and delays no other grant. It only defers the timeouts of the waiters that could
// receive the message, and only for maxTimeoutDeferral, because the grantee's group or step may be delayed without limit.
// During that time State.withdrawableGrants holds (address hash or term, message sequence, reference).

const (
	// withdrawableAmount is the amount of a SELECT that a step may cancel, until the confirmation of its grant. While the
	// grant defers timeouts, the amount is the due time of its timerDeferral instead.
	withdrawableAmount = 1
	// withdrawableAnswer is the flag in the operation ID of an ANSWER whose owner awaits CONFIRM_RECEIPT.
	withdrawableAnswer = 2
	// postponedReceiptTimestamp marks a CONFIRM_RECEIPT that only ends the deferral. The next step sends the confirmation.
	postponedReceiptTimestamp = 1
	// maxWithdrawableSeeks limits the search for one case. A case that exceeds it counts as a match.
	maxWithdrawableSeeks = 128
	// maxTimeoutDeferral counts both from the grant and from the timeout.
	maxTimeoutDeferral = time.Second
)

// markWithdrawableWaits precedes the operations of a step. No step can cancel the sole operation of a transaction.
func (s *State) markWithdrawableWaits(t *Transaction, operations []operation) {
	for i := range operations {
		if operations[i].kind == operationSelect && len(t.Pending)+len(operations) > 1 {
			operations[i].amount = withdrawableAmount
		}
	}
}

func (r *request) isWithdrawable() bool {
	return r.kind == operationSelect && r.amount >= withdrawableAmount
}

func (h *hold) defersTimeouts() bool { return h.isWithdrawable() && h.amount != withdrawableAmount }

// updateWithdrawableGrant inserts or deletes the items for the grant of m to holder.
func (s *State) updateWithdrawableGrant(holder reference, m *storedMessage, update func(*memory.Set, memory.Item)) {
	var storage termStorage
	addressHash := s.hashAddress(m.Content.Address)
	for _, key := range s.appendMessageTerms(append(storage[:0], addressHash), addressHash, m.Content) {
		update(&s.withdrawableGrants, memory.Item{Key: key, Rank: m.Number, Value: holder})
	}
}

// addWithdrawableGrant is called for each grant of a channel message.
func (s *State) addWithdrawableGrant(p *participation, h *hold, m *storedMessage) {
	if h.isWithdrawable() {
		h.amount = s.root.Time + maxTimeoutDeferral.Microseconds() + 1
		s.timers.Insert(newTimer(h.amount, timerDeferral, h.id, p.getReference()))
		s.updateWithdrawableGrant(p.getReference(), m, (*memory.Set).Insert)
	} else if h.isWithdrawable() {
		h.amount = 0
	}
}

// removeWithdrawableGrant returns the message of h if its grant was withdrawable, and otherwise nil. h may be nil.
func (s *State) removeWithdrawableGrant(p *participation, h *hold) *storedMessage {
	if h == nil || !h.isWithdrawable() || h.message == 0 {
		return nil
	}
	s.endDeferral(p, h)
	h.amount, p.record.modified = 0, true
	return s.messages.modifyRecord(h.message)
}

// endDeferral leaves the grant of h withdrawable, so that the remaining waiters can still get its message after the TTL.
func (s *State) endDeferral(p *participation, h *hold) {
	if h != nil && h.defersTimeouts() {
		s.timers.Delete(newTimer(h.amount, timerDeferral, h.id, p.getReference()))
		s.updateWithdrawableGrant(p.getReference(), s.messages.findRecord(h.message), (*memory.Set).Delete)
		h.amount, p.record.modified = withdrawableAmount, true
	}
}

// confirmReceipt handles CONFIRM_RECEIPT. p may be nil.
func (s *State) confirmReceipt(p *participation, message *groupMessage) {
	h := p.findHold(message.operationID)
	if message.timestamp == postponedReceiptTimestamp {
		s.endDeferral(p, h)
	} else if m := s.removeWithdrawableGrant(p, h); m != nil && !m.Listed {
		s.holdConfirmedMessage(p, h, m)
	}
}

// scheduleReceipt follows the recording of a withdrawable grant from owner. A program always receives the first choice
// since its last step, but that may make it cancel the waits of the later ones. No timeout is deferred for the step of a
// held transaction or of a paused deployment.
func (s *State) scheduleReceipt(t *Transaction, owner int, operationID uint32, isFirstChoice bool) {
	if isFirstChoice {
		s.sendOperationMessage(owner, kindConfirmReceipt, t.Number, operationID)
		return
	}
	t.UnconfirmedReceipts = append(t.UnconfirmedReceipts, &enginepb.UnconfirmedReceipt{Operation: operationID, Owner: uint32(owner)})
	if t.IsHeld() || s.IsPaused(t.Deployment) {
		message := s.newGroupMessage(kindConfirmReceipt, t.Number)
		message.operationID, message.timestamp = operationID, postponedReceiptTimestamp
		s.sendMessage(owner, message)
	}
}

// sendReceipts follows the cancellations and rejections of a step, whose grants have thus ended before their confirmation.
func (s *State) sendReceipts(t *Transaction) {
	for _, receipt := range t.UnconfirmedReceipts {
		s.sendOperationMessage(int(receipt.Owner), kindConfirmReceipt, t.Number, receipt.Operation)
	}
	t.UnconfirmedReceipts = nil
}

// getReturnTime returns the time from which the message of h counts as available if h returns it now.
func (s *State) getReturnTime(h *hold) int64 {
	if h.defersTimeouts() && s.root.Time < h.amount {
		return s.getTimerTime() - maxTimeoutDeferral.Microseconds()
	}
	return s.getTimerTime()
}

// deferTimeout reports whether a withdrawal could still give the expired waiter h a message, and then schedules the next
// call of confirmTimeout. The intervals double, so a waiter has at most eight such calls.
func (s *State) deferTimeout(p *participation, h *hold) bool {
	delay := s.getTimerTime() - h.timeoutTime
	if s.withdrawableGrants.GetCount() == 0 || delay >= maxTimeoutDeferral.Microseconds() {
		return false
	}
	for c := range h.visitCases {
		if !isTopic(c.address) && s.matchesWithdrawableGrant(p, h, &c) {
			interval := min(max(confirmationRetryInterval.Microseconds(), delay), maxTimeoutDeferral.Microseconds()-delay)
			s.timers.Insert(newTimer(s.root.Time+interval, timerConfirmation, h.id, p.getReference()))
			h.blockingTimestamp, p.record.modified = h.blockingTimestamp&^waiterIsExpiring, true
			return true
		}
	}
	return false
}

func (s *State) matchesWithdrawableGrant(p *participation, h *hold, c *selectCase) bool {
	var storage termStorage
	addressHash := s.getCaseKey(c)
	keys := s.appendCaseTerms(append(storage[:0], addressHash), addressHash, c)
	// Each seek skips what one key lacks. agreedCount successive keys have sequence.
	sequence, agreedCount := uint64(0), 0
	for seekCount := range maxWithdrawableSeeks {
		item, exists := s.withdrawableGrants.SeekKey(keys[seekCount%len(keys)], sequence)
		if !exists {
			return false
		}
		s.usedWork++
		if item.Rank != sequence {
			sequence, agreedCount = item.Rank, 0
		}
		m := s.messages.findRecord(sequence)
		if h.isTooLate(m.AcceptTime) {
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
