package exchange

import (
	"cmp"
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// The flags in the operation ID of an ANSWER.
const (
	// TentativeAnswer means that the owner awaits CONFIRM_GRANT.
	TentativeAnswer = 1
	// WithdrawableAnswer means that the owner awaits CONFIRM_RECEIPT.
	WithdrawableAnswer = 2
)

// The waiters of a topic are in the home group, which compares a publication with the cut of a cancellation at the grant.
// These values of the sequence of an ANSWER carry the result.
const (
	EarlyPublication = 0
	LatePublication  = math.MaxUint64
)

// These operation IDs name no operation.
const (
	// PositionsOperation makes a RELEASE withdraw the positions of prepared messages, and an EXPIRE renew them.
	PositionsOperation = math.MaxUint32
	// CopyOperation makes an EXPIRE ask for the end of the TTL of a copy, whose sequence replaces the transaction.
	CopyOperation = PositionsOperation - 1
	// WriteLeaseOperation makes an EXPIRE extend the WriteLease of its stream to its timestamp.
	WriteLeaseOperation = PositionsOperation - 2
)

// PostponedReceiptTimestamp marks a CONFIRM_RECEIPT that only ends the deferral. The next step sends the confirmation.
const PostponedReceiptTimestamp = 1

// WriteTimeout gives a REQUEST or a START what remains of the timeout of pending.
func (s *State) WriteTimeout(message *Message, pending *enginepb.PendingOperation) {
	if pending.HasFixedTimeout || pending.TimeoutTime >= core.UnconvertedCutoff {
		message.Timestamp = core.RemoveCutoffMark(pending.TimeoutTime)
		if pending.MonotonicTimeoutTime != 0 {
			message.Timeout = max(1, pending.MonotonicTimeoutTime-s.Root.MonotonicTime)
		}
	} else if pending.TimeoutTime != 0 {
		message.Timeout = cmp.Or(s.GetDelay(core.GetTimeout(pending)), 1)
	}
}

// ReadTimeout returns the timeout of a REQUEST or a START that arrives now.
func (s *State) ReadTimeout(message *Message) core.DueTime {
	if message.Timeout == 0 {
		return core.DueTime{Time: s.ConvertCutoff(message.Timestamp)}
	}
	if message.Timestamp != 0 {
		return core.DueTime{Time: s.ConvertCutoff(message.Timestamp), MonotonicTime: s.Root.MonotonicTime + message.Timeout}
	}
	return s.NewDueTime(message.Timeout)
}

// ReadDeadline returns hold.DeadlineTime for a REQUEST or an UPDATE_WAIT that arrives now.
func (s *State) ReadDeadline(message *Message) int64 {
	if message.TimeToDeadline == 0 {
		return 0
	}
	return s.NewDueTime(message.TimeToDeadline).Time
}

// DeferredAbort is the operation ID of an ABORTED which only reports that an abort with a follow-up is queued. Another one follows.
const DeferredAbort = 1

// HasConsumedMessages is the operation ID of a PREPARED whose group belongs in Ending.consumed_message_owners.
const HasConsumedMessages = 1

// MinTimeAfterWait is the least time that a default deadline leaves between the timeout of a wait and the abort.
const MinTimeAfterWait = time.Hour
