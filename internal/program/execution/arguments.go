package execution

import (
	"fmt"
	"reflect"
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
	if !utf8.ValidString(text) {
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

// BuildAddress checks keyParts and returns their address.
func BuildAddress(kind keyspace.Kind, name string, keyParts ...string) ([]byte, error) {
	if err := CheckLimit("number of key parts", len(keyParts), "MaxKeyParts", limits.MaxKeyParts); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	for _, part := range keyParts {
		if err := CheckText("key", part); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return keyspace.NewAddress(kind, name, keyParts...), nil
}

// ConvertDuration returns duration in microseconds, rounded up to at least 1, because the protocol
// gives 0 a special meaning.
func ConvertDuration(field string, duration time.Duration) (int64, error) {
	if duration > limits.MaxDuration {
		return 0, Errorf(abortcode.LimitExceeded, "%s is %v, above the limit MaxDuration = %v", field, duration, limits.MaxDuration)
	}
	return max(1, (duration + time.Microsecond - 1).Microseconds()), nil
}

// EncodePayload returns the payload for value, or aborts the execution.
func (e *Execution) EncodePayload(field string, value any) []byte {
	data, err := payload.Marshal(value)
	if err != nil {
		e.RequireNoError(Errorf(abortcode.InvalidArgument, "cannot encode the %s: %w", field, err))
	}
	e.RequireNoError(CheckPayloadSize(field, data))
	return data
}

// EncodeDecodablePayload is like EncodePayload, for a value that programs will decode as T. It also aborts the
// execution if they could not.
func EncodeDecodablePayload[T any](e *Execution, field string, value T) []byte {
	data := e.EncodePayload(field, value)
	if err := payload.Unmarshal(data, new(T)); err != nil {
		e.RequireNoError(Errorf(abortcode.InvalidArgument, "the %s does not decode from its own encoding: %w", field, err))
	}
	return data
}

// Decode decodes data with unmarshal, then calls the value's Validate method if it has one.
// Empty data stands for the zero value.
func Decode[T any](data []byte, unmarshal func([]byte, any) error) (T, error) {
	var value T
	if len(data) > 0 {
		if err := unmarshal(data, &value); err != nil {
			return value, err
		}
	}
	type validator interface{ Validate() error }
	target, hasValidator := any(&value).(validator)
	if !hasValidator && reflect.TypeFor[T]().Kind() == reflect.Pointer {
		target, hasValidator = any(value).(validator)
	}
	if !hasValidator {
		return value, nil
	}
	err := target.Validate()
	return value, err
}

// DecodeMessage decodes and validates a message payload. A panic of user code becomes an error,
// because no message may abort its receiver.
func DecodeMessage[T any](data []byte) (value T, err error) {
	defer func() {
		if panicValue := recover(); panicValue != nil {
			err = fmt.Errorf(decodingPanicFormat, panicValue)
		}
	}()
	return Decode[T](data, payload.Unmarshal)
}

const decodingPanicFormat = "decoding or Validate panicked: %v"
