package execution

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
)

// Error is an error with an abort code.
type Error struct {
	code  string
	cause error
}

// Errorf returns an error with the given abort code. It formats the message as fmt.Errorf does.
func Errorf(code, format string, arguments ...any) error {
	return &Error{code: code, cause: fmt.Errorf(format, arguments...)}
}

// Error returns the message without the code.
func (e *Error) Error() string { return e.cause.Error() }

// Unwrap exposes the errors that the message wraps with %w.
func (e *Error) Unwrap() error { return e.cause }

// Is reports whether target is an *Error with the same code.
func (e *Error) Is(target error) bool {
	other, isCoded := target.(*Error)
	return isCoded && other.code == e.code
}

// GetErrorCode returns the code of the outermost *Error in err's chain. It returns
// abortcode.ProgramError if there is none or its code is empty, and "" if err is nil.
func GetErrorCode(err error) string {
	if err == nil {
		return ""
	}
	if coded, found := errors.AsType[*Error](err); found && coded.code != "" {
		return truncateText(coded.code, limits.MaxNameBytes)
	}
	return abortcode.ProgramError
}

// CheckLimit returns a limit_exceeded error if value exceeds limit. The subject names the quantity,
// and limitName the constant in package limits.
func CheckLimit(subject string, value int, limitName string, limit int) error {
	if value <= limit {
		return nil
	}
	return newLimitError(subject, value, limitName, limit)
}

// newLimitError is separate so that the compiler inlines CheckLimit.
func newLimitError(subject string, value int, limitName string, limit int) error {
	return Errorf(abortcode.LimitExceeded, "%s is %d, above the limit %s = %d", subject, value, limitName, limit)
}

// truncateMessage makes text fit for an error message or a diagnostic.
func truncateMessage(text string) string { return truncateText(text, limits.MaxErrorMessageBytes) }

// truncateText returns at most maxBytes bytes of text as valid UTF-8.
func truncateText(text string, maxBytes int) string {
	text = strings.ToValidUTF8(text, string(utf8.RuneError))
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes], "")
}
