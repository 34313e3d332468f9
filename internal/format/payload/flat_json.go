package payload

import (
	"encoding/json"
	"reflect"
	"strconv"
	"strings"
)

// MarshalJSON returns what json.Marshal returns, faster for a flat struct.
func MarshalJSON(value any) ([]byte, error) {
	if source, flat := findFlatStruct(value); flat != nil {
		if data, ok := flat.encodeJSON(source); ok {
			return data, nil
		}
	}
	return json.Marshal(value)
}

// UnmarshalJSON does what json.Unmarshal does, faster for a flat struct without spaces or escapes. After
// an error, target may be partly modified.
func UnmarshalJSON(data []byte, target any) error {
	if value, flat := findFlatStruct(target); flat != nil && value.CanSet() && flat.decodeJSON(string(data), value) {
		return nil
	}
	return json.Unmarshal(data, target)
}

// isPlainText reports whether text is printable ASCII that encoding/json does not escape.
func isPlainText(text string) bool {
	for index := range len(text) {
		if c := text[index]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			return false
		}
	}
	return true
}

func (f *flatStruct) encodeJSON(source reflect.Value) ([]byte, bool) {
	const typicalBytes = 64
	data := append(make([]byte, 0, typicalBytes), '{')
	for index := range f.fields {
		field, value := &f.fields[index], source.Field(index)
		if field.omitEmpty && value.IsZero() {
			continue
		}
		if len(data) > 1 {
			data = append(data, ',')
		}
		data = append(append(append(data, '"'), field.name...), `":`...)
		switch {
		case field.kind == reflect.Int:
			data = strconv.AppendInt(data, value.Int(), 10)
		case field.kind == reflect.Uint:
			data = strconv.AppendUint(data, value.Uint(), 10)
		case field.kind == reflect.Bool:
			data = strconv.AppendBool(data, value.Bool())
		case isPlainText(value.String()):
			data = append(append(append(data, '"'), value.String()...), '"')
		default:
			return nil, false
		}
	}
	return append(data, '}'), true
}

func (f *flatStruct) decodeJSON(text string, target reflect.Value) bool {
	for separator := `{"`; ; separator = `,"` {
		rest, hasSeparator := strings.CutPrefix(text, separator)
		if !hasSeparator {
			return separator == `,"` && (text == "}" || text == "}\n")
		}
		name, rest, _ := strings.Cut(rest, `":`)
		field := f.findField(name)
		if field == nil {
			return false
		}
		var ok bool
		text, ok = field.cutJSONValue(rest, target.Field(field.index))
		if !ok {
			return false
		}
	}
}

// cutJSONValue stores the value at the start of text in target, and returns the remainder.
func (f *flatField) cutJSONValue(text string, target reflect.Value) (rest string, ok bool) {
	if f.kind == reflect.String {
		text, isOpened := strings.CutPrefix(text, `"`)
		content, rest, isClosed := strings.Cut(text, `"`)
		ok = isOpened && isClosed && isPlainText(content)
		if ok {
			target.SetString(content)
		}
		return rest, ok
	}
	end := strings.IndexAny(text, ",}")
	if end <= 0 {
		return "", false
	}
	literal := text[:end]
	if f.kind == reflect.Bool {
		ok = literal == "true" || literal == "false"
		if ok {
			target.SetBool(literal == "true")
		}
		return text[end:], ok
	}
	// Unlike JSON, strconv accepts leading zeros, and ParseInt a plus sign.
	if f.kind == reflect.Uint {
		number, err := strconv.ParseUint(literal, 10, 64)
		ok = err == nil && (literal == "0" || literal[0] > '0') && !target.OverflowUint(number)
		if ok {
			target.SetUint(number)
		}
		return text[end:], ok
	}
	number, err := strconv.ParseInt(literal, 10, 64)
	ok = err == nil && (literal == "0" || strings.TrimPrefix(literal, "-")[0] > '0') && !target.OverflowInt(number)
	if ok {
		target.SetInt(number)
	}
	return text[end:], ok
}
