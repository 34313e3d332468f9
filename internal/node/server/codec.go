package server

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// maxDecodedItems stops the decoding of a list long before its items, which can be a hundred times
// larger in memory than on the wire, exhaust the node. Shorter lists are left to validation.
const maxDecodedItems = 2 * max(limits.MaxBatchItems, limits.MaxReadKeys)

var errTooManyItems = fmt.Errorf("more than %d items; the limit is %d", maxDecodedItems, limits.MaxBatchItems)

// protoCodec is the connect.Codec for protobuf requests.
type protoCodec struct{ rpc.ProtoCodec }

// maxMessageFields limits the fields, key parts and attributes of all messages in a request. Valid ones have fewer.
const maxMessageFields = limits.MaxBatchItems * (8 + limits.MaxKeyParts + limits.MaxAttributes)

// conversionSlots limits the concurrent conversions of large messages, whose temporary memory no pool counts.
// A conversion waits for nothing but the CPU.
type conversionSlots chan struct{}

// JSON is much slower than protobuf, and must not delay it.
var jsonSlots, protoSlots = make(conversionSlots, 8), make(conversionSlots, 16)

func (s conversionSlots) acquireSlot(messageBytes int) (release func()) {
	if messageBytes <= maxSmallRequestBytes {
		return func() {}
	}
	s <- struct{}{}
	return func() { <-s }
}

func (c protoCodec) Unmarshal(data []byte, message any) error {
	defer protoSlots.acquireSlot(len(data))()
	_, isBatch := message.(*submission)
	messageFieldCount := 0
	for rest, fieldCount := data, 0; len(rest) > 0; fieldCount++ {
		_, wireType, length := protowire.ConsumeField(rest)
		if length < 0 {
			return fmt.Errorf("malformed protobuf at byte %d: %w", len(data)-len(rest), protowire.ParseError(length))
		}
		if fieldCount == maxDecodedItems {
			return errTooManyItems
		}
		if isBatch && wireType == protowire.BytesType {
			messageFieldCount += countNestedFields(rest[:length])
			if messageFieldCount > maxMessageFields {
				return fmt.Errorf("the writes have more than %d fields, key parts and attributes", maxMessageFields)
			}
		}
		rest = rest[length:]
	}
	return c.ProtoCodec.Unmarshal(data, message)
}

// countNestedFields counts the fields of the message in a length-delimited field, up to the first malformed one.
func countNestedFields(field []byte) (fieldCount int) {
	_, _, tagBytes := protowire.ConsumeTag(field)
	for rest, _ := protowire.ConsumeBytes(field[tagBytes:]); ; fieldCount++ {
		_, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return fieldCount
		}
		rest = rest[length:]
	}
}

// jsonCodec is the connect.Codec for JSON. It differs from the canonical protobuf mapping in that
// payloads are plain JSON values, 64-bit integers are numbers, and names are lowercase.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	if response, isSized := message.(sizedMessage); isSized {
		defer jsonSlots.acquireSlot(response.SizeVT())()
	}
	output, err := appendMessage(nil, message.(proto.Message).ProtoReflect())
	return append(output, '\n'), err
}

func (c jsonCodec) Unmarshal(text []byte, message any) error {
	if len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	defer jsonSlots.acquireSlot(len(text))()
	if batch, isBatch := message.(*submission); isBatch {
		return batch.decodeJSON(text)
	}
	return payload.DecodeJSON(text, func(decoder *jsontext.Decoder) error {
		return readMessage(decoder, message.(proto.Message).ProtoReflect())
	})
}
