package routing

import (
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// WriteFailures summarizes the failed attempts of one write. The zero value has none.
//
// Invariant: once an attempt may have taken effect, the write ends in success, CONFLICT, OUTCOME_UNKNOWN or ARCHIVE_UNAVAILABLE. A conflict
// proves that the ID belongs to another write; a cancellation may also end in FAILED_PRECONDITION, if the transaction has
// committed or every attempt was answered. Any other refusal says nothing about the earlier attempt.
type WriteFailures struct {
	mayHaveApplied bool
	// mayArriveLater is set once an attempt got no answer from a leader.
	mayArriveLater    bool
	causedAbort       bool
	beganCancellation bool
	lastErr           *request.Error
	// pendingErr is the latest answer that the cancellation is pending. Later failures do not change that fact.
	pendingErr *request.Error
}

// RecordFailure records that an attempt failed with err.
func (f *WriteFailures) RecordFailure(err *request.Error) {
	f.mayHaveApplied = f.mayHaveApplied || !err.Code.IsRefusal()
	f.mayArriveLater = f.mayArriveLater || !err.Code.IsRefusal() && (!err.IsCancellationPending || err.MayCancelLater)
	f.causedAbort = f.causedAbort || err.CausedAbort
	if err.IsCancellationPending {
		f.pendingErr = err
	}
	f.beganCancellation = f.beganCancellation || err.BeganCancellation
	f.lastErr = err
}

// IsDuplicate returns result.Duplicate, unless an earlier attempt of this cancellation has caused the abort, at once
// or after it was pending.
func (f *WriteFailures) IsDuplicate(result request.WriteResult) bool {
	return result.Duplicate && !f.causedAbort && !(f.beganCancellation && result.WasCancelled)
}

// GetFinalError returns the error to report when no further attempt on group will be made.
func (f *WriteFailures) GetFinalError(kind request.WriteKind, group int) *request.Error {
	switch code := f.lastErr.GetCode(); {
	case code == request.Conflict, code == request.AlreadyUsed, code == request.ArchiveUnavailable:
		return f.lastErr
	case code == request.FailedPrecondition && kind.IsAbort():
		if !f.mayArriveLater || !f.lastErr.MayCancelLater {
			return f.lastErr
		}
		return request.NewError(request.OutcomeUnknown,
			"an unanswered attempt may still cancel a later stage; the last attempt was refused: %s", f.lastErr.Message)
	case f.mayHaveApplied:
		err := request.NewError(request.OutcomeUnknown,
			"the write may have taken effect in group %d; retry with the same ID: %s", group, f.lastErr.Message)
		err.CausedAbort, err.IsCancellationPending = f.causedAbort, f.pendingErr != nil && !f.causedAbort
		if err.IsCancellationPending {
			err.Message, err.BeganCancellation, err.MayCancelLater = f.pendingErr.Message, f.beganCancellation, f.mayArriveLater
		}
		return err
	case f.lastErr == nil:
		return request.NewError(request.Unavailable, "the write was not sent to group %d", group)
	case code.IsRetryable() && code != request.Overloaded:
		return rpc.FromAPIError(newUnavailableError(group, rpc.ToAPIError(f.lastErr)))
	}
	return f.lastErr
}
