// Package payload encodes the values of programs: inputs, results, messages and map entries.
//
// A value means what encoding/json says. It is stored as a header and deterministic CBOR, which workers and clients
// of protocol 1 can read, and also as JSON text if that CBOR would change it. Neither keeps the order of an object's
// members, white space or the escapes in a string. journal/payload-encoding.md has the reasons.
package payload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
)

// typicalCBORBytes is the initial capacity for the encoding of a plain type.
const typicalCBORBytes = 128 - headerBytes

// Marshal encodes value as json.Marshal encodes a pointer to it, but refuses invalid UTF-8. Equal values have equal
// encodings, and the result passes Validate. The caller checks GetSize of the result.
func Marshal(value any) ([]byte, error) {
	if source, flat := findFlatStruct(value); flat != nil {
		var storage [256]byte
		if data, ok := flat.appendPayload(storage[:0], source); ok {
			return bytes.Clone(data), nil
		}
	}
	if value == nil || getTraits(reflect.TypeOf(value)).isPlain {
		return appendCBOR(newHeader(EncodingJSON, typicalCBORBytes), value)
	}
	parts, err := marshalParts(value)
	if err == nil {
		err = parts.checkJSONSize()
	}
	if err != nil {
		return nil, err
	}
	return parts.Join(), nil
}

func marshalParts(value any) (Parts, error) {
	if text, isText := value.(json.RawMessage); isText && text != nil {
		return splitJSON(text)
	}
	// Without a pointer, encoding/json would skip methods with pointer receivers, and encode a big.Int as {}.
	valueType := reflect.TypeOf(value)
	pointer := reflect.New(valueType)
	pointer.Elem().Set(reflect.ValueOf(value))
	text, err := json.Marshal(pointer.Interface())
	if err != nil {
		return Parts{}, trimLibraryPrefix(err)
	}
	converted, err := splitJSON(text)
	if errors.Is(err, errTooDeep) {
		err = errTooDeep // The path would have 32 elements.
	}
	if err != nil {
		return Parts{}, err
	}
	// Readers of protocol 1 get that protocol's encoding, unless they cannot decode it.
	compatible, err := appendCBOR(nil, value)
	switch {
	case errors.Is(err, errInvalidText):
		return Parts{}, err
	case hasReplacedText(text, pointer.Elem):
		return Parts{}, errInvalidText
	case err != nil || bytes.Equal(compatible, converted.CBOR):
		return converted, nil
	case !canDecodeCBOR(compatible, valueType):
		return converted, nil
	}
	text, err = converted.formatJSON()
	return newParts(text, compatible), err
}

// canDecodeCBOR is false after a panic, as of a method that is promoted from an embedded nil pointer.
func canDecodeCBOR(data []byte, valueType reflect.Type) bool {
	defer func() { _ = recover() }()
	return unmarshalCBOR(data, reflect.New(valueType).Interface(), false) == nil
}

// newParts omits text if data converts to it.
func newParts(text, data []byte) Parts {
	if converted, err := convertToJSON(data); err == nil && bytes.Equal(converted, text) {
		text = nil
	}
	return Parts{Encoding: EncodingJSON, CBOR: data, JSON: text}
}

// Unmarshal decodes data into target, which must be a non-nil pointer. It ignores unknown fields.
// Empty data sets target to its zero value. After an error, target may be partly modified.
func Unmarshal(data []byte, target any) error { return unmarshalValue(data, target, false) }

// UnmarshalStrict is like Unmarshal, but refuses unknown fields.
func UnmarshalStrict(data []byte, target any) error { return unmarshalValue(data, target, true) }

func unmarshalValue(data []byte, target any, strict bool) error {
	pointer := reflect.ValueOf(target)
	if pointer.Kind() != reflect.Pointer || pointer.IsNil() {
		return fmt.Errorf("target of type %T is not a non-nil pointer", target)
	}
	if len(data) == 0 {
		pointer.Elem().SetZero()
		return nil
	}
	value, flat := findFlatStruct(target)
	if flat != nil && flat.decodeData(data, LenientPayload, value, &StringArena{}) {
		return nil
	}
	parts := Split(data)
	traits := getTraits(pointer.Type().Elem())
	if parts.Encoding == EncodingProtocol1 || parts.Encoding == EncodingCBOR && traits.customizesCBOR {
		return unmarshalCBOR(parts.CBOR, target, strict)
	}
	if traits.isPlain && len(parts.JSON) == 0 && (!traits.hasReferences || pointer.Elem().IsZero()) {
		if plainDecodeMode.Unmarshal(parts.CBOR, target) == nil {
			return nil
		}
		if traits.hasReferences {
			pointer.Elem().SetZero()
		}
	}
	root, err := parts.parseValue()
	if err != nil {
		return err
	}
	err = unmarshalItem(root, target, strict)
	if err != nil && parts.Encoding == EncodingCBOR && isProtocol1Form(root, pointer.Type().Elem(), strict) {
		pointer.Elem().SetZero()
		return unmarshalCBOR(parts.CBOR, target, strict)
	}
	return err
}

// Validate checks the parts of data.
func Validate(data []byte) error { return Split(data).Validate() }

// GetSize returns the size to which limits.MaxPayloadBytes applies.
func GetSize(data []byte) int { return len(Split(data).CBOR) }
