package payload

import (
	"bytes"
	"reflect"
	"strings"
	"unicode/utf8"
)

const replacementCharacter = string(utf8.RuneError)

// hasReplacedText reports whether text, the JSON of value, has U+FFFD in place of invalid UTF-8, as when a method
// MarshalJSON passes such a string to a library. value must then contain invalid UTF-8. One implementation of
// encoding/json escapes only such replacements. The other does not, so text has the character more often than value.
func hasReplacedText(text []byte, getValue func() reflect.Value) bool {
	escape := []byte(`\ufffd`)
	hasEscape := bytes.Contains(text, escape) && bytes.Contains(bytes.ReplaceAll(text, []byte(`\\`), nil), escape)
	characterCount := bytes.Count(text, []byte(replacementCharacter))
	if !hasEscape && characterCount == 0 {
		return false
	}
	search := textSearch{isVisited: map[reference]bool{}}
	search.visitValue(getValue(), false)
	return search.hasInvalidText && (hasEscape || characterCount > search.characterCount)
}

// CheckText returns an error if text, the result of EncodeJSON for value, has kept or replaced invalid UTF-8.
func (Codec[T]) CheckText(text []byte, value *T) error {
	if !utf8.Valid(text) || hasReplacedText(text, func() reflect.Value { return reflect.ValueOf(*value) }) {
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

// textSearch examines the strings of a value.
type textSearch struct {
	// isVisited is needed because unexported fields may form a cycle.
	isVisited      map[reference]bool
	hasInvalidText bool
	// characterCount counts the valid occurrences of U+FFFD.
	characterCount int
}

func (s *textSearch) addText(text string) {
	s.hasInvalidText = s.hasInvalidText || !utf8.ValidString(text)
	s.characterCount += strings.Count(text, replacementCharacter)
}

// visitValue takes byte slices for text only within a type that encodes itself, for which isCustom is set, since they
// are otherwise encoded as base64.
func (s *textSearch) visitValue(value reflect.Value, isCustom bool) {
	kind := value.Kind()
	isCustom = isCustom || value.IsValid() && hasCustomEncoding(value.Type())
	if kind == reflect.Pointer || kind == reflect.Map || kind == reflect.Slice {
		key := reference{valueType: value.Type(), address: value.Pointer(), isCustom: isCustom}
		if kind == reflect.Slice {
			key.length = value.Len()
		}
		if s.isVisited[key] {
			return
		}
		s.isVisited[key] = true
	}
	switch kind {
	case reflect.String:
		s.addText(value.String())
	case reflect.Pointer, reflect.Interface:
		s.visitValue(value.Elem(), isCustom)
	case reflect.Struct:
		for _, field := range value.Fields() {
			s.visitValue(field, isCustom)
		}
	case reflect.Map, reflect.Slice, reflect.Array:
		if kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8 {
			if isCustom {
				s.addText(string(value.Bytes()))
			}
			return
		}
		for key, element := range value.Seq2() {
			s.visitValue(key, isCustom)
			s.visitValue(element, isCustom)
		}
	}
}
