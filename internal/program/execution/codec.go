package execution

import (
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

const (
	decodingPanicFormat = "decoding or Validate panicked: %v"
	// typicalPayloadBytes is the initial capacity for an encoded value.
	typicalPayloadBytes = 128
)

type validator interface{ Validate() error }

// Codec encodes, decodes and validates the values of one declaration. The zero value is valid, but slower.
type Codec[T any] struct {
	payload.Codec[T]
	// validation is nil if *T has no Validate method, and in the zero value, for which DecodeFlat always fails.
	validation *flatValidation[T]
}

// flatValidation calls the Validate method of a flat struct. A call through an interface needs a copy on the heap.
type flatValidation[T any] struct {
	// hasValueReceiver means that Validate can neither modify nor retain that copy, so it returns to the pool.
	hasValueReceiver bool
	copies           sync.Pool
}

// validationsByType maps a reflect.Type to its *flatValidation, so that equal declarations compare as equal.
var validationsByType sync.Map

// NewCodec returns the codec of T.
func NewCodec[T any]() Codec[T] {
	codec := Codec[T]{Codec: payload.NewCodec[T]()}
	if _, hasValidator := any((*T)(nil)).(validator); hasValidator {
		validation, _ := validationsByType.LoadOrStore(reflect.TypeFor[T](), &flatValidation[T]{
			hasValueReceiver: reflect.TypeFor[T]().Implements(reflect.TypeFor[validator]()),
			copies:           sync.Pool{New: func() any { return new(T) }},
		})
		codec.validation = validation.(*flatValidation[T])
	}
	return codec
}

func (v *flatValidation[T]) validateValue(value *T) error {
	pooled := v.copies.Get()
	heapValue := pooled.(*T)
	*heapValue = *value
	err := pooled.(validator).Validate()
	if v.hasValueReceiver {
		v.copies.Put(pooled)
	} else {
		*value = *heapValue
	}
	return err
}

// Decode decodes data into *target, which must be zero, and calls its Validate method if it has one.
// Empty data stands for the zero value.
func (c Codec[T]) Decode(data []byte, syntax payload.Syntax, target *T, arena *payload.StringArena) error {
	switch {
	case !c.DecodeFlat(data, syntax, target, arena):
		heapValue := new(T) // Passing target itself would move the caller's variable to the heap for flat types too.
		err := decodeAndValidate(data, syntax, heapValue)
		*target = *heapValue
		return err
	case c.validation != nil:
		return c.validation.validateValue(target)
	}
	return nil
}

func decodeAndValidate[T any](data []byte, syntax payload.Syntax, value *T) error {
	if len(data) > 0 {
		if err := syntax.Unmarshal(data, value); err != nil {
			return err
		}
	}
	target, hasValidator := any(value).(validator)
	if !hasValidator && reflect.TypeFor[T]().Kind() == reflect.Pointer {
		target, hasValidator = any(*value).(validator)
		if hasValidator && reflect.ValueOf(*value).IsNil() {
			return validateNil(target)
		}
	}
	if !hasValidator {
		return nil
	}
	return target.Validate()
}

// validateNil calls Validate on a nil pointer, for which most methods panic.
func validateNil(target validator) (err error) {
	defer func() {
		if recover() != nil {
			err = errors.New("the value is null or absent, which its Validate method does not accept")
		}
	}()
	return target.Validate()
}

// DecodeMessage decodes and validates a message payload. A panic of user code becomes an error,
// because no message may abort its receiver.
func (c Codec[T]) DecodeMessage(data []byte, arena *payload.StringArena) (value T, err error) {
	defer func() {
		if panicValue := recover(); panicValue != nil {
			err = fmt.Errorf(decodingPanicFormat, panicValue)
		}
	}()
	err = c.Decode(data, payload.LenientPayload, &value, arena)
	return value, err
}

// DecodeUnvalidated decodes a payload as a map value: with its unknown fields, and without calling Validate.
func (c Codec[T]) DecodeUnvalidated(data []byte, arena *payload.StringArena) (value T, err error) {
	if c.DecodeFlat(data, payload.LenientPayload, &value, arena) {
		return value, nil
	}
	heapValue := new(T)
	err = payload.Unmarshal(data, heapValue)
	if err == nil {
		payload.AttachUnknownFields(data, heapValue)
	}
	return *heapValue, err
}

// EncodePayload returns the payload for *value, or aborts the execution. The result is valid until the end of e.
func (c Codec[T]) EncodePayload(e *Execution, field string, value *T) []byte {
	data, err := c.Marshal(e.allocateBuffer(typicalPayloadBytes), value)
	if err != nil {
		e.RequireNoError(Errorf(abortcode.InvalidArgument, "cannot encode the %s: %w", field, err))
	}
	e.RequireNoError(CheckPayloadSize(field, data))
	return data
}

// EncodeMessage is like EncodePayload, but also aborts the execution if a receiver of T would reject the message.
func (c Codec[T]) EncodeMessage(e *Execution, value *T) []byte {
	data := c.EncodeDecodablePayload(e, "message", value)
	if _, err := c.DecodeMessage(data, e.strings); err != nil {
		e.RequireNoError(Errorf(abortcode.InvalidArgument, "the message is invalid: %v", err))
	}
	return data
}

// EncodeDecodablePayload is like EncodePayload, for a value that programs will decode as T. It also aborts the
// execution if they could not.
func (c Codec[T]) EncodeDecodablePayload(e *Execution, field string, value *T) []byte {
	data := c.EncodePayload(e, field, value)
	if _, err := c.DecodeUnvalidated(data, e.strings); err != nil {
		e.RequireNoError(Errorf(abortcode.InvalidArgument,
			"the %s does not decode from its own encoding: %w", field, err))
	}
	return data
}

// EncodeMapValue is like EncodeDecodablePayload, but includes the unknown fields that DecodeUnvalidated has kept.
func (c Codec[T]) EncodeMapValue(e *Execution, value *T) []byte {
	data, err := payload.InsertUnknownFields(c.EncodeDecodablePayload(e, "map value", value), value)
	if err == payload.ErrMixedEncodings {
		e.HoldForMigration(fmt.Sprintf("a Set that cannot store its %T: %v; declare the unknown fields, and migrate", *value, err))
	}
	if err != nil {
		e.RequireNoError(Errorf(abortcode.InvalidArgument, "cannot encode the map value: %w", err))
	}
	e.RequireNoError(CheckPayloadSize("map value", data))
	return data
}
