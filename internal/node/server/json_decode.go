package server

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

var payloadDescriptor = (&reprisev1.Payload{}).ProtoReflect().Descriptor()

// readMessage decodes a request or a part of one. It accepts snake_case and lowerCamelCase field names,
// and treats null as an absent field, except that it is a value of a payload.
func readMessage(decoder *jsontext.Decoder, message protoreflect.Message) (err error) {
	if value, isPayload := message.Interface().(*reprisev1.Payload); isPayload {
		parts, err := payload.ReadJSON(decoder)
		apipayload.SetParts(value, parts)
		return err
	}
	return readFields(decoder, message, readField)
}

// readFields calls readValue for each member of an object, which must be a field of message.
func readFields(decoder *jsontext.Decoder, message protoreflect.Message,
	readValue func(*jsontext.Decoder, protoreflect.Message, protoreflect.FieldDescriptor) error) (err error) {
	fields := message.Descriptor().Fields()
	isSeen := make([]bool, fields.Len())
	missingField := findRequiredField(message)
	err = readObject(decoder, func(name string) error {
		field := fields.ByName(protoreflect.Name(name))
		if field == nil {
			field = fields.ByJSONName(name)
		}
		if field == nil {
			return newUnknownFieldError(fields)
		}
		if isSeen[field.Index()] {
			return errors.New("occurs more than once")
		}
		isSeen[field.Index()] = true
		if field == missingField && decoder.PeekKind() != 'n' {
			missingField = nil
		}
		return readValue(decoder, message, field)
	})
	if err == nil && missingField != nil {
		return payload.WithField(errors.New("is required"), string(missingField.Name()))
	}
	return err
}

// findRequiredField returns the field whose absence validation cannot detect, because its zero value is valid, or nil.
func findRequiredField(message protoreflect.Message) protoreflect.FieldDescriptor {
	if _, isReadKey := message.Interface().(*reprisev1.ReadKey); isReadKey {
		return message.Descriptor().Fields().ByName("key")
	}
	return nil
}

func newUnknownFieldError(fields protoreflect.FieldDescriptors) error {
	names := make([]string, fields.Len())
	for index := range names {
		names[index] = string(fields.Get(index).Name())
	}
	return fmt.Errorf("unknown field; the fields are [%s]", strings.Join(names, ", "))
}

func readObject(decoder *jsontext.Decoder, readMember func(name string) error) error {
	if _, err := readToken(decoder, "an object", "{"); err != nil {
		return err
	}
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		name := token.String()
		if err := readMember(name); err != nil {
			return payload.WithField(err, name)
		}
	}
	_, err := decoder.ReadToken()
	return err
}

func readField(decoder *jsontext.Decoder, message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	switch {
	case decoder.PeekKind() == 'n' && field.Message() != payloadDescriptor:
		return decoder.SkipValue()
	case field.IsList():
		return readList(decoder, message.Mutable(field).List(), field)
	case field.IsMap():
		entries := message.Mutable(field).Map()
		return readObject(decoder, func(name string) error {
			if entries.Len() == maxDecodedItems {
				return errTooManyItems
			}
			value, err := readScalar(decoder, field.MapValue())
			if err == nil {
				entries.Set(protoreflect.ValueOfString(name).MapKey(), value)
			}
			return err
		})
	case field.Message() != nil:
		return readMessage(decoder, message.Mutable(field).Message())
	}
	value, err := readScalar(decoder, field)
	if err == nil {
		message.Set(field, value)
	}
	return err
}

// readList also accepts a single string for a list of strings.
func readList(decoder *jsontext.Decoder, list protoreflect.List, field protoreflect.FieldDescriptor) error {
	if field.Kind() == protoreflect.StringKind && decoder.PeekKind() == '"' {
		return readElement(decoder, list, field)
	}
	return readArray(decoder, func() error { return readElement(decoder, list, field) })
}

func readArray(decoder *jsontext.Decoder, readNext func() error) error {
	if _, err := readToken(decoder, "an array", "["); err != nil {
		return err
	}
	for index := 0; decoder.PeekKind() != ']'; index++ {
		if index == maxDecodedItems {
			return errTooManyItems
		}
		if err := readNext(); err != nil {
			return payload.WithIndex(err, index)
		}
	}
	_, err := decoder.ReadToken()
	return err
}

func readElement(decoder *jsontext.Decoder, list protoreflect.List, field protoreflect.FieldDescriptor) error {
	if field.Message() != nil {
		return readMessage(decoder, list.AppendMutable().Message())
	}
	value, err := readScalar(decoder, field)
	if err == nil {
		list.Append(value)
	}
	return err
}

func readScalar(decoder *jsontext.Decoder, field protoreflect.FieldDescriptor) (protoreflect.Value, error) {
	switch field.Kind() {
	case protoreflect.StringKind:
		text, err := readToken(decoder, "a string", `"`)
		return protoreflect.ValueOfString(text), err
	case protoreflect.BoolKind:
		text, err := readToken(decoder, "true or false", "tf")
		return protoreflect.ValueOfBool(text == "true"), err
	case protoreflect.BytesKind:
		text, err := readToken(decoder, "base64 text", `"`)
		if err != nil {
			return protoreflect.Value{}, err
		}
		data, err := base64.StdEncoding.DecodeString(text)
		return protoreflect.ValueOfBytes(data), err
	case protoreflect.EnumKind:
		return readEnum(decoder, field.Enum())
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		value, err := readInteger(decoder, strconv.ParseInt, math.MinInt64, math.MaxInt64)
		return protoreflect.ValueOfInt64(value), err
	case protoreflect.Uint32Kind:
		value, err := readInteger(decoder, strconv.ParseUint, 0, math.MaxUint32)
		return protoreflect.ValueOfUint32(uint32(value)), err
	case protoreflect.Uint64Kind:
		value, err := readInteger(decoder, strconv.ParseUint, 0, math.MaxUint64)
		return protoreflect.ValueOfUint64(value), err
	}
	return protoreflect.Value{}, fmt.Errorf("the protobuf type %s has no JSON decoding", field.Kind())
}

// readEnum accepts the names that programtext.FormatEnumNumber writes, in any letter case, except that of the zero value.
func readEnum(decoder *jsontext.Decoder, enum protoreflect.EnumDescriptor) (protoreflect.Value, error) {
	text, err := readToken(decoder, "a string", `"`)
	if err != nil {
		return protoreflect.Value{}, err
	}
	var names []string
	for index := 1; index < enum.Values().Len(); index++ {
		number := enum.Values().Get(index).Number()
		names = append(names, programtext.FormatEnumNumber(enum, number))
		if strings.EqualFold(text, programtext.FormatEnumNumber(enum, number)) {
			return protoreflect.ValueOfEnum(number), nil
		}
	}
	return protoreflect.Value{}, fmt.Errorf("expected one of [%s], got %q", strings.Join(names, ", "), payload.Abbreviate(text))
}

// readInteger accepts a number or, for callers whose numbers are floats, a string of digits.
func readInteger[Integer int64 | uint64](decoder *jsontext.Decoder, parse func(string, int, int) (Integer, error), lowest, highest Integer) (Integer, error) {
	text, err := readToken(decoder, "an integer", `0"`)
	if err != nil {
		return 0, err
	}
	value, err := parse(text, 10, 64)
	if err != nil || value > highest {
		return 0, fmt.Errorf("expected an integer from %d to %d, got %q", lowest, highest, payload.Abbreviate(text))
	}
	return value, nil
}

// readToken returns the text of the next token, whose jsontext.Kind must be one of kinds.
func readToken(decoder *jsontext.Decoder, expected, kinds string) (string, error) {
	token, err := decoder.ReadToken()
	if err != nil {
		return "", err
	}
	text := token.String()
	if strings.IndexByte(kinds, byte(token.Kind())) >= 0 {
		return text, nil
	}
	text = payload.Abbreviate(text)
	switch token.Kind() {
	case '{':
		text = "an object"
	case '[':
		text = "an array"
	case '"':
		text = strconv.Quote(text)
	}
	return "", fmt.Errorf("expected %s, got %s", expected, text)
}
