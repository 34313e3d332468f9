package execution

import (
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// CheckName checks the name of a program, counter, map, channel, topic or endpoint.
func CheckName(name string) error {
	if name == "" || !utf8.ValidString(name) {
		return Errorf(abortcode.InvalidArgument, "name %q is empty or not valid UTF-8", name)
	}
	return CheckLimit("size of the name in bytes", len(name), "MaxNameBytes", limits.MaxNameBytes)
}

// CheckText checks an ID, a sender, a key part, or the name or value of an attribute.
func CheckText(field, text string) error {
	if len(text) > limits.MaxIDBytes {
		return CheckLimit("size of the "+field+" in bytes", len(text), "MaxIDBytes", limits.MaxIDBytes)
	}
	if !payload.IsValidText(text) {
		return Errorf(abortcode.InvalidArgument, "%s %q is not valid UTF-8", field, text)
	}
	return nil
}

// CheckRequiredText is like CheckText, but also refuses the empty string.
func CheckRequiredText(field, text string) error {
	if text == "" {
		return Errorf(abortcode.InvalidArgument, "%s is empty", field)
	}
	return CheckText(field, text)
}

// CheckPayloadSize checks the size of an encoded value.
func CheckPayloadSize(field string, data []byte) error {
	if len(data) <= limits.MaxPayloadBytes {
		return nil
	}
	size := payload.GetSize(data)
	return CheckLimit("size of the "+field+" in bytes", size, "MaxPayloadBytes", limits.MaxPayloadBytes)
}

// CheckKey checks the parts of a key of the counter, map, channel or topic with that name.
func CheckKey(name string, keyParts ...string) error {
	if err := CheckLimit("number of key parts", len(keyParts), "MaxKeyParts", limits.MaxKeyParts); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	for _, part := range keyParts {
		if err := CheckText("key", part); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// BuildAddress returns the address of a key that has passed CheckKey. It is valid until the end of e.
func (e *Execution) BuildAddress(kind keyspace.Kind, name string, keyParts ...string) []byte {
	buffer := e.allocateBuffer(keyspace.GetAddressSize(name, keyParts...))
	return keyspace.AppendAddress(buffer, kind, name, keyParts...)
}

// ConvertDuration returns duration in microseconds, rounded up to at least 1, because the protocol
// gives 0 a special meaning.
func ConvertDuration(field string, duration time.Duration) (int64, error) {
	if duration > limits.MaxDuration {
		return 0, Errorf(abortcode.LimitExceeded, "%s is %v, above the limit MaxDuration = %v", field, duration, limits.MaxDuration)
	}
	return max(1, (duration + time.Microsecond - 1).Microseconds()), nil
}

// ConvertTime returns a positive number of microseconds since the Unix epoch. It rounds up, and saturates.
func ConvertTime(value time.Time) int64 {
	sinceEpoch := max(1, value.Sub(time.Unix(0, 0)))
	return (sinceEpoch - 1).Microseconds() + 1
}
