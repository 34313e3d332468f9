package columnar

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// maxFieldNumber is the highest number whose tag is one byte.
	maxFieldNumber = 15
	fixed64Bytes   = 8
	// varintContinuation is set in every byte of a varint but the last.
	varintContinuation = 0x80
)

// emitMessage splits a protobuf message into its fields, up to the first that the instructions cannot reproduce.
func (t *tokenizer) emitMessage(data []byte, fields *FieldFormats) {
	for len(data) > 0 && data[0] < varintContinuation {
		tag := data[0]
		number, wireType := protowire.DecodeTag(uint64(tag))
		value, length := matchVarintField(data, tag)
		switch {
		case wireType == protowire.Fixed64Type && len(data) > fixed64Bytes:
			length = 1 + fixed64Bytes
			t.emitToken(opProtobufFixed64, tag, data[:length])
		case wireType == protowire.VarintType && length != mismatch:
			t.emitToken(opProtobufVarint, tag, data[:length])
		case wireType == protowire.BytesType && length != mismatch && value <= uint64(len(data)-length):
			t.emitToken(opProtobufBytes, tag, data[:length])
			t.emitContent(data[length:][:value], fields[number])
			t.emitToken(opEnd, 0, nil)
			length += int(value)
		default:
			t.emitString(stringRemainder, data)
			return
		}
		data = data[length:]
	}
	t.emitString(stringRemainder, data)
}

// matchVarintField matches tag, followed by a varint in its shortest encoding.
func matchVarintField(data []byte, tag byte) (value uint64, length int) {
	for length = 1; length < len(data) && data[0] == tag; length++ {
		digit := data[length]
		if digit == 0 && length > 1 || digit > 1 && length == binary.MaxVarintLen64 {
			break
		}
		value |= uint64(digit%varintContinuation) << (7 * uint(length-1) % 64)
		if digit < varintContinuation {
			return value, length + 1
		}
	}
	return 0, mismatch
}

func matchFixed64Field(data []byte, tag byte) (value uint64, length int) {
	if len(data) <= fixed64Bytes || data[0] != tag {
		return 0, mismatch
	}
	return binary.LittleEndian.Uint64(data[1:]), 1 + fixed64Bytes
}
