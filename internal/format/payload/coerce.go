package payload

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// maxExactFloat is the magnitude from which a float64 may be a rounded integer.
const maxExactFloat = 1 << 53

var errUnknownField = errors.New("unknown field")

// coercer is the slow path of unmarshalCBOR. It walks an item together with the Go type that failed to decode
// from it, rewrites what JSON cannot express (base64 text to bytes, text keys to integers, integral
// floats to integers), and otherwise reports the path and the cause of the first mismatch.
type coercer struct {
	mode   cbor.DecMode
	strict bool
}

func (c coercer) appendItem(output []byte, value item, target reflect.Type) ([]byte, error) {
	target = removePointers(target)
	if hasCustomDecoding(target) {
		err := c.mode.Unmarshal(value.encoded, reflect.New(target).Interface())
		if err != nil {
			return nil, newInvalidValueError(value, target, err)
		}
		return append(output, value.encoded...), nil
	}
	switch kind := target.Kind(); {
	case value.major == majorMap && (kind == reflect.Struct || kind == reflect.Map || kind == reflect.Interface):
		return c.appendMap(output, value, target)
	case value.major == majorArray && (kind == reflect.Slice || kind == reflect.Array):
		return c.appendArray(output, value, target.Elem())
	case value.major == majorArray && kind == reflect.Interface:
		return c.appendArray(output, value, target)
	case c.mode.Unmarshal(value.encoded, reflect.New(target).Interface()) == nil:
		return append(output, value.encoded...), nil
	}
	return appendScalar(output, value, target)
}

func (c coercer) appendArray(output []byte, array item, elementType reflect.Type) (_ []byte, err error) {
	output = appendHead(output, majorArray, uint64(len(array.children)))
	for index, element := range array.children {
		output, err = c.appendItem(output, element, elementType)
		if err != nil {
			return nil, WithIndex(err, index)
		}
	}
	return output, nil
}

func (c coercer) appendMap(output []byte, object item, target reflect.Type) ([]byte, error) {
	output = appendHead(output, majorMap, uint64(len(object.children)/2))
	seenKeys := map[string]bool{}
	for index := 0; index < len(object.children); index += 2 {
		key, value := object.children[index], object.children[index+1]
		encodedKey, valueType, err := c.resolveKey(key, target)
		if err == nil && seenKeys[string(encodedKey)] {
			err = errDuplicate
		}
		if err == nil {
			seenKeys[string(encodedKey)] = true
			output, err = c.appendItem(append(output, encodedKey...), value, valueType)
		}
		if err != nil {
			return nil, WithField(err, formatKey(key))
		}
	}
	return output, nil
}

// resolveKey returns the encoding of key that target accepts, and the type of the value under it.
func (c coercer) resolveKey(key item, target reflect.Type) (encodedKey []byte, valueType reflect.Type, err error) {
	name := formatKey(key)
	switch target.Kind() {
	case reflect.Interface:
		return appendString(nil, majorText, name), target, nil
	case reflect.Struct:
		if fieldName, field := findField(target, name, "cbor"); field.Type != nil && key.major == majorText {
			return appendString(nil, majorText, fieldName), field.Type, nil
		}
		if c.strict {
			return nil, nil, errUnknownField
		}
		return key.encoded, reflect.TypeFor[cbor.RawMessage](), nil
	}
	if target.Key().Kind() == reflect.String {
		key, _ = parseItem(appendString(nil, majorText, name))
	} else if isInteger(target.Key()) && !hasCustomDecoding(target.Key()) && len(name) <= maxIntegerDigits {
		if integer, isNumeric := new(big.Int).SetString(name, 10); isNumeric {
			key, _ = parseItem(appendInteger(nil, integer))
		}
	}
	encodedKey, err = c.appendItem(nil, key, target.Key())
	return encodedKey, target.Elem(), err
}

// findField returns the encoded name and the field that decodes name, or a field with a nil type. The tag
// with the key tagKey takes precedence over a json tag.
// An exact match takes precedence over a case-insensitive one, and an outer field over an embedded one.
func findField(structure reflect.Type, name, tagKey string) (fieldName string, found reflect.StructField) {
	bestRank := math.MaxInt
	for _, field := range reflect.VisibleFields(structure) {
		tag := field.Tag.Get(tagKey)
		if tag == "" {
			tag = field.Tag.Get("json")
		}
		candidate, _, _ := strings.Cut(tag, ",")
		if !field.IsExported() || tag == "-" || candidate == "" && isEmbeddedStruct(field) {
			continue
		}
		if candidate == "" {
			candidate = field.Name
		}
		rank := len(field.Index)
		if candidate != name {
			rank += math.MaxInt16
		}
		if strings.EqualFold(candidate, name) && rank < bestRank {
			bestRank, fieldName, found = rank, candidate, field
		}
	}
	return fieldName, found
}

func isEmbeddedStruct(field reflect.StructField) bool {
	return field.Anonymous && (field.Type.Kind() == reflect.Struct ||
		field.Type.Kind() == reflect.Pointer && field.Type.Elem().Kind() == reflect.Struct)
}

func isInteger(target reflect.Type) bool {
	zero := reflect.Zero(target)
	return zero.CanInt() || zero.CanUint()
}

// appendScalar handles a value that the CBOR library does not decode into target.
func appendScalar(output []byte, value item, target reflect.Type) ([]byte, error) {
	switch kind := target.Kind(); {
	case isInteger(target) || kind == reflect.Float32 || kind == reflect.Float64:
		return appendNumber(output, value, target)
	case (kind == reflect.Slice || kind == reflect.Array) && target.Elem().Kind() == reflect.Uint8:
		content, err := base64.StdEncoding.AppendDecode(nil, value.content)
		if value.major != majorText || err != nil {
			return nil, newMismatchError(value, "base64 text")
		}
		if kind == reflect.Array && len(content) != target.Len() {
			return nil, fmt.Errorf("expected %d bytes, got %d", target.Len(), len(content))
		}
		return appendString(output, majorBytes, content), nil
	}
	return nil, newKindError(value, target)
}

func newKindError(value item, target reflect.Type) error {
	switch target.Kind() {
	case reflect.Slice, reflect.Array:
		return newMismatchError(value, "an array")
	case reflect.Struct, reflect.Map:
		return newMismatchError(value, "an object")
	case reflect.String:
		return newMismatchError(value, "a string")
	case reflect.Bool:
		return newMismatchError(value, "true or false")
	}
	return newMismatchError(value, "a value of type "+target.String())
}

func newInvalidValueError(value item, target reflect.Type, cause error) error {
	if target == reflect.TypeFor[time.Time]() {
		return newMismatchError(value, "an RFC 3339 time")
	}
	return fmt.Errorf("%s is not a valid %s: %w", describeItem(value), target, trimLibraryPrefix(cause))
}

func appendNumber(output []byte, value item, target reflect.Type) ([]byte, error) {
	zero := reflect.Zero(target)
	number, isFloat := value.getFloat()
	if integer := value.getInteger(); integer != nil {
		number, _ = integer.Float64()
	} else if !isFloat && zero.CanFloat() {
		return nil, newMismatchError(value, "a number")
	} else if !isFloat || !zero.CanFloat() && number != math.Trunc(number) {
		return nil, newMismatchError(value, "an integer")
	}
	fits := false
	switch {
	case zero.CanFloat():
		if !math.IsInf(number, 0) && !zero.OverflowFloat(number) {
			return appendFloat(output, number), nil
		}
	case isFloat && zero.CanInt():
		fits = math.Abs(number) < 1<<63 && !zero.OverflowInt(int64(number))
	case isFloat:
		fits = number >= 0 && number < 1<<64 && !zero.OverflowUint(uint64(number))
	}
	if !fits {
		return nil, fmt.Errorf("%s does not fit in %s", describeItem(value), target.Kind())
	}
	if math.Abs(number) >= maxExactFloat {
		return nil, fmt.Errorf("%s may be rounded; write the integer without a fraction or exponent", describeItem(value))
	}
	return appendInteger(output, big.NewInt(int64(number))), nil
}

func newMismatchError(value item, expected string) error {
	return fmt.Errorf("expected %s, got %s", expected, describeItem(value))
}

func describeItem(value item) string {
	switch value.major {
	case majorArray:
		return "an array"
	case majorMap:
		return "an object"
	case majorBytes:
		return "a byte string"
	}
	return Abbreviate(string(appendJSON(nil, value)))
}
