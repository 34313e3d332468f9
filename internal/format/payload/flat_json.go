package payload

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strconv"
)

const typicalJSONBytes = 64

// marshalJSON returns what json.Marshal returns, faster for a flat struct.
func marshalJSON(value any) ([]byte, error) {
	if source, flat := findFlatStruct(value); flat != nil {
		if data, ok := flat.appendJSON(make([]byte, 0, typicalJSONBytes), source); ok {
			return data, nil
		}
	}
	return json.Marshal(value)
}

// isPlainByte is true for printable ASCII that encoding/json does not escape.
var isPlainByte = func() (table [256]bool) {
	for c := ' '; c <= '~'; c++ {
		table[c] = c != '"' && c != '\\' && c != '<' && c != '>' && c != '&'
	}
	return table
}()

func isPlainText[Text string | []byte](text Text) bool {
	for index := range len(text) {
		if !isPlainByte[text[index]] {
			return false
		}
	}
	return true
}

func (f *flatStruct) appendJSON(data []byte, source structPointer) ([]byte, bool) {
	data = append(data, '{')
	membersOffset := len(data)
	for index := range f.fields {
		field := &f.fields[index]
		if field.omitEmpty && field.isZero(source) {
			continue
		}
		if len(data) > membersOffset {
			data = append(data, ',')
		}
		data = append(data, field.jsonKey...)
		switch {
		case field.kind == reflect.Int:
			data = strconv.AppendInt(data, field.getSigned(source), 10)
		case field.kind == reflect.Uint:
			data = strconv.AppendUint(data, field.getBits(source), 10)
		case field.kind == reflect.Bool:
			data = strconv.AppendBool(data, field.getBits(source) != 0)
		case isPlainText(field.getString(source)):
			data = append(append(append(data, '"'), field.getString(source)...), '"')
		default:
			return nil, false
		}
	}
	return append(data, '}'), true
}

// decodeJSON accepts only text without spaces or escapes.
func (f *flatStruct) decodeJSON(text []byte, target structPointer, arena *StringArena) bool {
	for separator := byte('{'); ; separator = ',' {
		if len(text) == 0 || text[0] != separator {
			return separator == ',' && (string(text) == "}" || string(text) == "}\n")
		}
		field := f.findJSONKey(text[1:])
		if field == nil {
			return false
		}
		text = text[1+len(field.jsonKey):]
		valueBytes := field.decodeJSONValue(text, target, arena)
		if valueBytes == 0 {
			return false
		}
		text = text[valueBytes:]
	}
}

// findJSONKey returns the field whose key is at the start of text, or nil.
func (f *flatStruct) findJSONKey(text []byte) *flatField {
	for index := range f.fields {
		if hasPrefix(text, f.fields[index].jsonKey) {
			return &f.fields[index]
		}
	}
	return nil
}

// decodeJSONValue stores the value at the start of text in the field. It returns the value's size, or 0 on failure.
func (f *flatField) decodeJSONValue(text []byte, target structPointer, arena *StringArena) int {
	if f.kind == reflect.String {
		if !hasPrefix(text, `"`) {
			return 0
		}
		length := bytes.IndexByte(text[1:], '"')
		if length < 0 || !isPlainText(text[1:][:length]) {
			return 0
		}
		f.setString(target, arena.CopyBytes(text[1:][:length]))
		return length + len(`""`)
	}
	length := 0
	for length < len(text) && text[length] != ',' && text[length] != '}' {
		length++
	}
	switch literal := text[:length]; {
	case f.kind == reflect.Bool && string(literal) == "true":
		f.setBits(target, 1)
	case f.kind == reflect.Bool && string(literal) == "false":
		f.setBits(target, 0)
	case !f.decodeJSONInteger(literal, target):
		return 0
	}
	return length
}

func (f *flatField) decodeJSONInteger(literal []byte, target structPointer) bool {
	digits, isNegative := bytes.CutPrefix(literal, []byte("-"))
	argument, err := strconv.ParseUint(string(digits), 10, 64)
	// Unlike JSON, strconv accepts leading zeros.
	if err != nil || digits[0] == '0' && len(literal) > 1 {
		return false
	}
	if isNegative {
		argument--
	}
	return f.setInteger(target, argument, isNegative)
}
