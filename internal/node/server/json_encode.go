package server

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// EncodeJSON returns the API's JSON encoding of a response.
func EncodeJSON(response protoreflect.ProtoMessage) (json.RawMessage, error) {
	return appendMessage(nil, response.ProtoReflect())
}

// appendMessage encodes a response or a part of one.
func appendMessage(output []byte, message protoreflect.Message) (_ []byte, err error) {
	if value, isPayload := message.Interface().(*reprisev1.Payload); isPayload {
		text, err := payload.ToJSON(apipayload.GetBytes(value))
		return append(output, text...), err
	}
	output = append(output, '{')
	start, fields := len(output), message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if isOmittedFromJSON(message, field) {
			continue
		}
		if len(output) > start {
			output = append(output, ',')
		}
		output = append(appendString(output, string(field.Name())), ':')
		switch {
		case field.IsList():
			output, err = appendList(output, message.Get(field).List(), field)
		case field.IsMap():
			output = appendStringMap(output, message.Get(field).Map())
		default:
			output, err = appendValue(output, message.Get(field), field)
		}
		if err != nil {
			return nil, payload.WithField(err, string(field.Name()))
		}
	}
	return append(output, '}'), nil
}

func appendList(output []byte, list protoreflect.List, field protoreflect.FieldDescriptor) (_ []byte, err error) {
	output = append(output, '[')
	for index := range list.Len() {
		if index > 0 {
			output = append(output, ',')
		}
		output, err = appendValue(output, list.Get(index), field)
		if err != nil {
			return nil, payload.WithIndex(err, index)
		}
	}
	return append(output, ']'), nil
}

// appendStringMap encodes a map<string, string> in the order of its keys.
func appendStringMap(output []byte, entries protoreflect.Map) []byte {
	var names []string
	for name := range entries.Range {
		names = append(names, name.String())
	}
	slices.Sort(names)
	output = append(output, '{')
	for index, name := range names {
		if index > 0 {
			output = append(output, ',')
		}
		output = append(appendString(output, name), ':')
		output = appendString(output, entries.Get(protoreflect.ValueOfString(name).MapKey()).String())
	}
	return append(output, '}')
}

func appendValue(output []byte, value protoreflect.Value, field protoreflect.FieldDescriptor) ([]byte, error) {
	switch content := value.Interface().(type) {
	case protoreflect.Message:
		return appendMessage(output, content)
	case string:
		return appendString(output, content), nil
	case []byte:
		return appendString(output, base64.StdEncoding.EncodeToString(content)), nil
	case protoreflect.EnumNumber:
		return appendString(output, programtext.FormatEnumNumber(field.Enum(), content)), nil
	case bool:
		return strconv.AppendBool(output, content), nil
	case int64:
		return strconv.AppendInt(output, content, 10), nil
	case uint32, uint64:
		return strconv.AppendUint(output, value.Uint(), 10), nil
	}
	return nil, fmt.Errorf("the protobuf type %s has no JSON encoding", field.Kind())
}

// appendString replaces invalid UTF-8, which a program's error message can contain.
func appendString(output []byte, text string) []byte {
	output, _ = jsontext.AppendQuote(output, text)
	return output
}
