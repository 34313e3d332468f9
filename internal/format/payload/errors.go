package payload

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// maxQuotedRunes limits each piece of user data that an error message repeats.
const maxQuotedRunes = 64

var (
	errTooDeep     = fmt.Errorf("nesting exceeds the limit of %d levels", limits.MaxPayloadDepth)
	errInvalidText = errors.New("text is not valid UTF-8")
	errDuplicate   = errors.New("occurs more than once")
)

// fieldError is an error at a path, such as ".legs[2].carrier", inside a value.
type fieldError struct {
	path  string
	cause error
}

func (e *fieldError) Error() string {
	return fmt.Sprintf("field %q: %v", strings.TrimPrefix(e.path, "."), e.cause)
}

func (e *fieldError) Unwrap() error { return e.cause }

// WithField prepends the field name to the path that err reports.
func WithField(err error, name string) error { return prependPath(err, "."+Abbreviate(name)) }

// WithIndex prepends an array index to the path that err reports.
func WithIndex(err error, index int) error { return prependPath(err, "["+strconv.Itoa(index)+"]") }

func prependPath(err error, element string) error {
	if inner, hasPath := err.(*fieldError); hasPath {
		return &fieldError{path: element + inner.path, cause: inner.cause}
	}
	return &fieldError{path: element, cause: err}
}

// Abbreviate truncates text to a length that suits an error message.
func Abbreviate(text string) string {
	runeCount := 0
	for offset := range text {
		runeCount++
		if runeCount > maxQuotedRunes {
			return text[:offset] + "..."
		}
	}
	return text
}
