package reprise

import (
	"fmt"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// The errors that this package returns. Test for them with [errors.Is], which compares codes.
var (
	// ErrInsufficientFunds means that a counter's unreserved value is below the requested amount.
	ErrInsufficientFunds = Errorf(abortcode.InsufficientFunds, "insufficient funds")
	// ErrReservationExceeded means that an amount is above what remains of a reservation.
	ErrReservationExceeded = Errorf("reservation_exceeded", "the amount exceeds the reservation")
	// ErrNegativeAmount means that an amount is below zero.
	ErrNegativeAmount = Errorf("negative_amount", "the amount is negative")
	// ErrOverflow means that the changes to one counter key do not fit into an int64.
	ErrOverflow = Errorf(abortcode.Overflow, "the counter overflows")

	// ErrLockTimeout means that a map entry was not granted within the lock timeout.
	ErrLockTimeout = Errorf("lock_timeout", "the lock timeout expired")
	// ErrUndecodableValue means that a stored map value does not decode as the map's type.
	ErrUndecodableValue = Errorf("undecodable_value", "the stored value does not decode")

	// ErrOutcomeUnknown means that the service may have processed a request, and no reply says whether it did.
	// If a later attempt got a final 4xx status, the error also contains a [*StatusError].
	ErrOutcomeUnknown = Errorf("outcome_unknown", "the request may have been sent, and its reply is lost")
	// ErrInvalidSignature means that the service has processed a request, but no configured key verified
	// its reply before the timeout of the fetch.
	ErrInvalidSignature = Errorf("invalid_signature", "the reply has no valid signature")
	// ErrFetchFailed means that a request has failed and had no effect. A read-only endpoint also gives it for a lost
	// reply. If the endpoint replied, the error also contains a [*StatusError].
	ErrFetchFailed = Errorf("fetch_failed", "the request failed")
	// ErrUndecodableReply means that a successful reply does not decode as the endpoint's reply type,
	// or fails its Validate method. That includes an empty body, and null for a number or a type that cannot be nil.
	ErrUndecodableReply = Errorf("undecodable_reply", "the reply does not decode")
)

// Errorf returns an error with a code, and a message formatted as by [fmt.Errorf]. Clients see the
// code when a program returns the error or one that wraps it. Errors with equal codes match in
// [errors.Is].
func Errorf(code, format string, arguments ...any) error {
	return execution.Errorf(code, format, arguments...)
}

// GetErrorCode returns the code with which err would abort a transaction: the outermost code in its
// chain, or "program_error" if it has none. It returns "" for nil.
func GetErrorCode(err error) string { return execution.GetErrorCode(err) }

// StatusError is a final reply of an endpoint with a 4xx status. It describes the last attempt: only together with
// [ErrFetchFailed] does it mean that the request had no effect. The secrets of the endpoint are masked in its body.
type StatusError struct {
	StatusCode int
	Body       []byte
}

// Error returns a message with the status code.
func (e *StatusError) Error() string { return fmt.Sprintf("HTTP status %d", e.StatusCode) }
