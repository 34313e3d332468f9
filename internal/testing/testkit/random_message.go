package testkit

import (
	"math/rand/v2"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// fillRandomly sets most fields of the schema, so that a new field fails a test of code that omits it.
func fillRandomly(random *rand.Rand, message protoreflect.Message) {
	newValue := func(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
		number, text := random.Uint64()>>random.IntN(64), strings.Repeat("x", random.IntN(1<<random.IntN(10)))
		switch field.Kind() {
		case protoreflect.MessageKind:
			fillRandomly(random, empty.Message())
			return empty
		case protoreflect.EnumKind:
			return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number % 8))
		default:
			return protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.Fixed32Kind: uint32(number), protoreflect.DoubleKind: float64(number),
				protoreflect.BoolKind: true, protoreflect.StringKind: text, protoreflect.BytesKind: []byte(text),
				protoreflect.Uint32Kind: uint32(number),
				protoreflect.Uint64Kind: number, protoreflect.Fixed64Kind: number,
				protoreflect.Int64Kind: int64(number), protoreflect.Sint64Kind: -int64(number),
			}[field.Kind()])
		}
	}
	for fields, i := message.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		if field := fields.Get(i); field.IsList() {
			for list, count := message.Mutable(field).List(), random.IntN(4); list.Len() < count; {
				list.Append(newValue(field, list.NewElement()))
			}
		} else if random.IntN(4) > 0 {
			message.Set(field, newValue(field, message.NewField(field)))
		}
	}
}

// NewRandomMessage sets most fields of message, and returns it.
func NewRandomMessage[M proto.Message](random *rand.Rand, message M) M {
	fillRandomly(random, message.ProtoReflect())
	return message
}

// TrimToRequest clears the fields that participants do not get.
func TrimToRequest(operation *programpb.Operation) *programpb.Operation {
	if operation == nil {
		operation = &programpb.Operation{}
	}
	operation.Digest, operation.Timeout, operation.Endpoint, operation.Body = 0, 0, "", nil
	operation.ContinuedOperation, operation.FetchId, operation.DecodesReply = 0, 0, nil
	operation.TimeoutTime, operation.Reservations = 0, nil
	return operation
}
