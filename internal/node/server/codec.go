package server

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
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

func (c protoCodec) Unmarshal(data []byte, message any) error {
	for rest, fieldCount := data, 0; len(rest) > 0; fieldCount++ {
		_, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return fmt.Errorf("malformed protobuf at byte %d: %w", len(data)-len(rest), protowire.ParseError(length))
		}
		if fieldCount == maxDecodedItems {
			return errTooManyItems
		}
		rest = rest[length:]
	}
	return c.ProtoCodec.Unmarshal(data, message)
}

// jsonCodec is the connect.Codec for JSON. It differs from the canonical protobuf mapping in that
// payloads are plain JSON values, 64-bit integers are numbers, and names are lowercase.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	output, err := appendMessage(nil, message.(proto.Message).ProtoReflect())
	return append(output, '\n'), err
}

func (c jsonCodec) Unmarshal(text []byte, message any) error {
	if batch, isBatch := message.(*rpc.WriteBatch); isBatch {
		var decoded reprisev1.SubmitRequest
		err := c.Unmarshal(text, &decoded)
		*batch = rpc.FromSubmitRequest(&decoded)
		return err
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	return payload.DecodeJSON(text, func(decoder *jsontext.Decoder) error {
		return readMessage(decoder, message.(proto.Message).ProtoReflect())
	})
}
