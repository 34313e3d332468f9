package routing

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// WriteKind selects one of the lists of a SubmitRequest.
type WriteKind uint8

// The kinds of writes, with the type of Write.Request.
const (
	Start        WriteKind = iota // *reprisev1.StartRequest
	Send                          // *reprisev1.MessageRequest
	Publication                   // *reprisev1.MessageRequest
	Cancellation                  // *reprisev1.CancelRequest
	writeKindCount
)

// maxFramingBytes bounds the tag and the length that precede a write in a SubmitRequest.
const maxFramingBytes = 5

// WriteRequest is the message of a write.
type WriteRequest interface{ SizeVT() int }

// Write is one write and what its attempts have shown. It is not safe for concurrent use, except that
// an attempt reads only Kind and Request.
//
// Invariant: once an attempt may have taken effect, the write ends in success, CONFLICT or OUTCOME_UNKNOWN. A conflict
// proves that the ID belongs to another write; any other refusal says nothing about the earlier attempt.
type Write struct {
	Request WriteRequest
	Kind    WriteKind

	mayHaveApplied bool
	lastErr        *reprisev1.Error
}

// Route validates the write and returns its group in a cluster of groupCount groups.
func (w *Write) Route(groupCount int) (group int, err *reprisev1.Error) {
	switch request := w.Request.(type) {
	case *reprisev1.StartRequest:
		return keyspace.GetHome(request.GetId(), groupCount), validation.CheckStart(request)
	case *reprisev1.CancelRequest:
		return keyspace.GetHome(request.GetId(), groupCount), validation.CheckID(request.GetId())
	}
	message, kind, check := w.Request.(*reprisev1.MessageRequest), keyspace.Channel, validation.CheckSend
	if w.Kind == Publication {
		kind, check = keyspace.Topic, validation.CheckPublication
	}
	if err := check(message); err != nil {
		return 0, err
	}
	return keyspace.GetOwner(keyspace.NewAddress(kind, message.Name, message.Key...), groupCount), nil
}

// GetSize returns an upper bound of the bytes that the write adds to a SubmitRequest.
func (w *Write) GetSize() int { return w.Request.SizeVT() + maxFramingBytes }

// RecordFailure records that an attempt failed with err.
func (w *Write) RecordFailure(err *reprisev1.Error) {
	w.mayHaveApplied = w.mayHaveApplied || !rpc.IsRefusal(err)
	w.lastErr = err
}

// GetFinalError returns the error to report when no further attempt on group will be made.
func (w *Write) GetFinalError(group int) *reprisev1.Error {
	switch {
	case w.lastErr.GetCode() == rpc.Conflict:
		return w.lastErr
	case w.mayHaveApplied:
		return reprisev1.NewError(rpc.OutcomeUnknown,
			"the write may have taken effect in group %d; retry with the same ID: %s", group, w.lastErr.Message)
	case w.lastErr == nil:
		return reprisev1.NewError(rpc.Unavailable, "the write was not sent to group %d", group)
	case rpc.IsRetryable(w.lastErr):
		return newUnavailableError(group, w.lastErr)
	}
	return w.lastErr
}
