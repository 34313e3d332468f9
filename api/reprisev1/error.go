// Package reprisev1 holds the messages of the client API.
package reprisev1

import "fmt"

// NewError returns an Error with the given code and a formatted message.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface.
func (e *Error) Error() string { return e.GetMessage() }
