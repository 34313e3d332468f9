package payload

import (
	"encoding/json"
	"reflect"
)

// Codec gives the results of the package's functions for values of type T. It inspects the type once, and does not
// move a flat struct to the heap. The zero value is valid, but has neither advantage.
type Codec[T any] struct {
	// This field forbids a conversion to the Codec of another type.
	_ [0]*T
	// flat is nil unless it describes T.
	flat *flatStruct
}

// NewCodec returns the codec of T.
func NewCodec[T any]() Codec[T] { return Codec[T]{flat: getFlatStruct(reflect.TypeFor[T]())} }

// Marshal is like the function Marshal for *value. The result may use the capacity of buffer.
func (c Codec[T]) Marshal(buffer []byte, value *T) ([]byte, error) {
	if c.flat != nil {
		if data, ok := c.flat.appendPayload(buffer[:0], newStructPointer(value)); ok {
			return data, nil
		}
	}
	return Marshal(*value)
}

// EncodeJSON is like json.Marshal(value). The result may use the capacity of buffer.
func (c Codec[T]) EncodeJSON(buffer []byte, value *T) ([]byte, error) {
	if c.flat != nil {
		if data, ok := c.flat.appendJSON(buffer[:0], newStructPointer(value)); ok {
			return data, nil
		}
	}
	return marshalJSON(new(*value)) // The copy keeps value on the caller's stack.
}

// EncodeLegacyJSON returns json.Marshal(*value), which skips methods with pointer receivers, and which the SDKs of
// earlier releases send as a request. It returns nil if that fails, or cannot differ from the result of EncodeJSON.
func (c Codec[T]) EncodeLegacyJSON(value *T) (text []byte) {
	if c.flat != nil || !getTraits(reflect.TypeFor[T]()).hasPointerEncoder {
		return nil
	}
	defer func() { _ = recover() }() // This calls methods of fields that EncodeJSON never reaches.
	text, _ = json.Marshal(*value)
	return text
}

// Syntax selects a decoding function.
type Syntax uint8

// The syntaxes stand for Unmarshal, UnmarshalStrict and json.Unmarshal.
const (
	LenientPayload Syntax = iota
	StrictPayload
	JSONText
)

// DecodeFlat decodes data into *target if T is a flat struct and data has no unusual form. Decoded strings may be in
// arena, and never alias data. After false, *target may be partly modified, and the caller uses syntax.Unmarshal.
// Empty data leaves *target unchanged.
func (c Codec[T]) DecodeFlat(data []byte, syntax Syntax, target *T, arena *StringArena) bool {
	return c.flat != nil && (len(data) == 0 || c.flat.decodeData(data, syntax, newStructPointer(target), arena))
}

// Unmarshal calls the decoding function of s.
func (s Syntax) Unmarshal(data []byte, target any) error {
	if s == JSONText {
		return json.Unmarshal(data, target)
	}
	return unmarshalValue(data, target, s == StrictPayload)
}
