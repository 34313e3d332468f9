package payload

import (
	"bytes"
	"reflect"
	"unicode/utf8"
)

// hasReplacedText reports whether text, the JSON of value, has U+FFFD in place of invalid UTF-8, as when a method
// MarshalJSON passes such a string to encoding/json. That library escapes U+FFFD only as a replacement. Other encoders
// may also escape the valid character, so value must contain invalid UTF-8 too.
func hasReplacedText(text []byte, value reflect.Value) bool {
	return hasReplacementEscape(text) && referenceSet{}.findInvalidText(value, false)
}

func hasReplacementEscape(text []byte) bool {
	escape := []byte(`\ufffd`)
	return bytes.Contains(text, escape) && bytes.Contains(bytes.ReplaceAll(text, []byte(`\\`), nil), escape)
}

// CheckText returns an error if text, the result of EncodeJSON for value, has kept or replaced invalid UTF-8.
func (Codec[T]) CheckText(text []byte, value *T) error {
	if !utf8.Valid(text) || hasReplacementEscape(text) && (referenceSet{}).findInvalidText(reflect.ValueOf(*value), false) {
		return errInvalidText
	}
	return nil
}

// reference identifies a pointer, a map or a slice.
type reference struct {
	valueType reflect.Type
	address   uintptr
	length    int
	isCustom  bool
}

// referenceSet holds what a search has visited, because unexported fields may form a cycle.
type referenceSet map[reference]bool

// findInvalidText reports whether any string in value is not valid UTF-8. Byte slices count only within a type that
// encodes itself, for which isCustom is set, since they are otherwise encoded as base64.
func (visited referenceSet) findInvalidText(value reflect.Value, isCustom bool) (isFound bool) {
	kind := value.Kind()
	isCustom = isCustom || value.IsValid() && hasCustomEncoding(value.Type())
	if kind == reflect.Pointer || kind == reflect.Map || kind == reflect.Slice {
		key := reference{valueType: value.Type(), address: value.Pointer(), isCustom: isCustom}
		if kind == reflect.Slice {
			key.length = value.Len()
		}
		if visited[key] {
			return false
		}
		visited[key] = true
	}
	switch kind {
	case reflect.String:
		return !utf8.ValidString(value.String())
	case reflect.Pointer, reflect.Interface:
		return visited.findInvalidText(value.Elem(), isCustom)
	case reflect.Struct:
		for _, field := range value.Fields() {
			isFound = isFound || visited.findInvalidText(field, isCustom)
		}
	case reflect.Map, reflect.Slice, reflect.Array:
		if kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8 {
			return isCustom && !utf8.Valid(value.Bytes())
		}
		for key, element := range value.Seq2() {
			isFound = isFound || visited.findInvalidText(key, isCustom) || visited.findInvalidText(element, isCustom)
		}
	}
	return isFound
}
