// Package request defines the writes, results and errors that a replica exchanges with its callers. They are
// independent of the API's messages; package rpc converts between the two.
package request

import (
	"fmt"
	"time"
)

// Code classifies an Error. The values are those of ErrorCode in proto/reprise/v1/api.proto, which documents them.
type Code int32

// The error codes.
const (
	InvalidArgument Code = iota + 1
	NotFound
	NotLeader
	Unavailable
	Overloaded
	OutcomeUnknown
	FailedPrecondition
	Internal
	Unauthenticated
	PermissionDenied
	Conflict
	AlreadyUsed
	DataLoss
	ArchiveUnavailable
)

// IsRetryable reports whether repeating a request that failed with c can succeed.
func (c Code) IsRetryable() bool {
	return c == NotLeader || c == Unavailable || c == Overloaded || c == OutcomeUnknown
}

// IsRefusal reports whether c proves that the request had no effect. A code of a later release does not.
func (c Code) IsRefusal() bool {
	return c >= InvalidArgument && c <= DataLoss && c != OutcomeUnknown && c != Internal
}

// Scope is the set of writes to which an Overloaded refusal applies. The values are those of OverloadScope in
// proto/reprise/v1/api.proto.
type Scope int32

// The scopes of a refusal. Each is limited to one group, and to one class: starts, messages or aborts.
const (
	// ScopeWrite means that the cause is specific to the write, such as its ID, key or sender.
	ScopeWrite Scope = iota
	// ScopeClass is the whole class.
	ScopeClass
	// ScopeProgram is the writes with the same Write.Name.
	ScopeProgram
	// ScopeDestination is the writes that need Error.DestinationGroup.
	ScopeDestination
)

// Error is the failure of a request. Several writes may share one, so it is immutable once it has been returned.
type Error struct {
	Code    Code
	Message string
	// LeaderSlot, with NotLeader, is the slot of the presumed leader, or nil if none is known.
	LeaderSlot *uint32
	// CausedAbort, with OutcomeUnknown, means that this cancellation has aborted its transaction.
	CausedAbort bool
	// IsCancellationPending, with OutcomeUnknown, means that this cancellation is durable and undecided.
	IsCancellationPending bool
	// BeganCancellation, with IsCancellationPending, means that no earlier attempt had requested it.
	BeganCancellation bool
	// MayCancelLater means that the error does not cover an unanswered attempt of this cancellation, which may abort a later stage.
	MayCancelLater bool
	// RetryAfter, with Overloaded, is the minimum delay of a retry. The API rounds it up to milliseconds.
	RetryAfter time.Duration
	// Scope, with Overloaded, identifies the other writes that would be refused too.
	Scope Scope
	// DestinationGroup, with ScopeDestination, is the congested group.
	DestinationGroup int
	// RefusingGroup is set by a forwarding node, unless Scope is ScopeWrite.
	RefusingGroup *uint32
	// ShardMapEpoch, unless zero, makes Unavailable a redirect: the shard is moving, or belongs to another group in that
	// epoch of the shard map. It is no failure of the node.
	ShardMapEpoch uint64
}

// NewError returns an Error with the given code and a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewOverloadError returns an Overloaded refusal of the writes in scope, with a formatted message.
func NewOverloadError(scope Scope, retryAfter time.Duration, format string, arguments ...any) *Error {
	return &Error{Code: Overloaded, Message: fmt.Sprintf(format, arguments...), Scope: scope, RetryAfter: retryAfter}
}

// Error implements the error interface.
func (e *Error) Error() string { return e.Message }

// GetCode returns e.Code, or 0 if e is nil.
func (e *Error) GetCode() Code {
	if e == nil {
		return 0
	}
	return e.Code
}

// NewRedirect returns the refusal of a request whose shard is moving, or belongs to another group in shardMapEpoch.
func NewRedirect(shardMapEpoch uint64, format string, arguments ...any) *Error {
	err := NewError(Unavailable, format, arguments...)
	err.ShardMapEpoch = shardMapEpoch
	return err
}

// NewArchiveError returns the error of a call whose answer the archive delays. It does not say that the transaction has aborted.
func NewArchiveError(transactionID string) *Error {
	return NewError(ArchiveUnavailable, "transaction %q has no outcome until the archive has its latest change, and the archive is unreachable "+
		"or slow; do not replace the transaction, see 'reprise cluster status', and retry", transactionID)
}
