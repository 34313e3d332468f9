package client

import (
	"context"
	"errors"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// Code classifies an Error. Each Code is itself an error, for use with errors.Is.
type Code string

// The codes of errors. A write has no effect unless its error is ErrOutcomeUnknown.
const (
	// ErrInvalidArgument means that the request is malformed or exceeds a limit.
	ErrInvalidArgument Code = "invalid_argument"
	// ErrNotFound means that no transaction has the ID.
	ErrNotFound Code = "not_found"
	// ErrFailedPrecondition means that the state does not allow the request.
	ErrFailedPrecondition Code = "failed_precondition"
	// ErrConflict means that the ID belongs to a start or message with other content.
	ErrConflict Code = "conflict"
	// ErrAlreadyUsed means that the ID belongs to a write of an earlier release, whose content is unknown.
	ErrAlreadyUsed Code = "already_used"
	// ErrDataLoss means that a counter or map entry is quarantined. Only a bridge returns it; see docs/upgrade.md.
	ErrDataLoss Code = "data_loss"
	// ErrUnavailable means that no leader accepted the request before the context ended.
	ErrUnavailable Code = "unavailable"
	// ErrArchiveUnavailable means that an outcome waits for the archive, which is unreachable or slow. The error of a write has the
	// Code ErrOutcomeUnknown, and matches both.
	ErrArchiveUnavailable Code = "archive_unavailable"
	// ErrOverloaded means that a queue or a capacity limit was reached.
	ErrOverloaded Code = "overloaded"
	// ErrOutcomeUnknown means that a write may or may not take effect. Retry it with the same ID.
	ErrOutcomeUnknown Code = "outcome_unknown"
	// ErrUnauthenticated means that the CA or the token is missing or wrong, or that the token has expired or is revoked.
	ErrUnauthenticated Code = "unauthenticated"
	// ErrPermissionDenied means that no scope of the token allows the request.
	ErrPermissionDenied Code = "permission_denied"
	// ErrInternal means that a node failed unexpectedly.
	ErrInternal Code = "internal"
)

// Error implements the error interface.
func (c Code) Error() string { return string(c) }

// ErrClosed is matched, in addition to a Code, by the errors of calls that Client.Close ended.
var ErrClosed = errors.New("the client is closed")

// ErrCancellationPending is matched, in addition to ErrOutcomeUnknown, by the error of a cancellation that is durable
// and was undecided at its last answer.
var ErrCancellationPending = errors.New("the cancellation is pending")

// ErrExpired is the error of decoding a result whose retention period has passed.
var ErrExpired = errors.New("the result is past the retention period")

// ErrNoValue is the error of decoding an empty Value, such as the result of an open or aborted transaction.
var ErrNoValue = errors.New("the value is absent: the transaction has not committed, or the map entry does not exist")

var codes = map[reprisev1.ErrorCode]Code{
	rpc.InvalidArgument:    ErrInvalidArgument,
	rpc.NotFound:           ErrNotFound,
	rpc.FailedPrecondition: ErrFailedPrecondition,
	rpc.Conflict:           ErrConflict,
	rpc.AlreadyUsed:        ErrAlreadyUsed,
	rpc.DataLoss:           ErrDataLoss,
	rpc.NotLeader:          ErrUnavailable,
	rpc.Unavailable:        ErrUnavailable,
	rpc.ArchiveUnavailable: ErrArchiveUnavailable,
	rpc.Overloaded:         ErrOverloaded,
	rpc.OutcomeUnknown:     ErrOutcomeUnknown,
	rpc.Unauthenticated:    ErrUnauthenticated,
	rpc.PermissionDenied:   ErrPermissionDenied,
}

// Error is the error of a call. It matches its Code and, if the call's context or Close ended the
// retries, also the context's error or ErrClosed.
type Error struct {
	Code    Code
	Message string
	cause   error

	isCancellationPending, awaitsArchive bool
}

// Error implements the error interface.
func (e *Error) Error() string {
	if e.cause != nil {
		return string(e.Code) + ": " + e.Message + " (" + e.cause.Error() + ")"
	}
	return string(e.Code) + ": " + e.Message
}

// Is reports whether target is the error's Code, ErrCancellationPending for a pending cancellation, or ErrArchiveUnavailable for a
// write that waits for the archive.
func (e *Error) Is(target error) bool {
	return target == e.Code || target == ErrCancellationPending && e.isCancellationPending || target == ErrArchiveUnavailable && e.awaitsArchive
}

// Unwrap returns the reason why retries ended, or nil.
func (e *Error) Unwrap() error { return e.cause }

func newError(err *reprisev1.Error, cause error) error {
	code, isKnown := codes[err.Code]
	if !isKnown {
		code = ErrInternal
	}
	return &Error{Code: code, Message: err.Message, cause: cause, isCancellationPending: err.GetCancellationPending()}
}

// newWriteError is newError for the final error of a write.
func newWriteError(err *reprisev1.Error, cause error) error {
	if err.Code == rpc.ArchiveUnavailable {
		return &Error{Code: ErrOutcomeUnknown, Message: err.Message, cause: cause, awaitsArchive: true}
	}
	return newError(err, cause)
}

// convertError converts an error of the router, for a context from bindContext.
func convertError(ctx context.Context, err error) error {
	cause := ctx.Err()
	if context.Cause(ctx) == ErrClosed {
		cause = ErrClosed
	}
	if decoded, isDecoded := errors.AsType[*reprisev1.Error](err); isDecoded {
		return newError(decoded, cause)
	}
	return &Error{Code: ErrUnavailable, Message: "the call ended before its answer", cause: cause}
}

// convertWriteError returns the error of a call with side effects. A refusal says nothing about its earlier attempts.
func convertWriteError(err error, attempts *routing.WriteAttempts) error {
	if err != nil && attempts.MayHaveApplied() {
		return newUnknownOutcomeError(err)
	}
	return err
}

// newUnknownOutcomeError keeps the text and the cause of lastErr, but not its Code.
func newUnknownOutcomeError(lastErr error) error {
	unknown := &Error{Code: ErrOutcomeUnknown, Message: lastErr.Error()}
	if last, isError := lastErr.(*Error); isError {
		unknown.Message, unknown.cause = last.Message, last.cause
	}
	unknown.Message = routing.UnknownOutcomePrefix + unknown.Message
	return unknown
}
