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
func (e *Encoder) emitMessage(data []byte, fields *FieldFormats) {
	for len(data) >= 2 && data[0] < varintContinuation {
		tag := data[0]
		number, wireType := tag>>3, protowire.Type(tag&7)
		if wireType == protowire.Fixed64Type && len(data) > fixed64Bytes {
			e.emitValue(opProtobufFixed64, tag, binary.LittleEndian.Uint64(data[1:]))
			data = data[1+fixed64Bytes:]
			continue
		}
		value, length := uint64(data[1]), 1
		if value >= varintContinuation {
			value, length = protowire.ConsumeVarint(data[1:])
			if length != protowire.SizeVarint(value) {
				break
			}
		}
		remaining := data[1+length:]
		if wireType == protowire.VarintType {
			e.emitValue(opProtobufVarint, tag, value)
			data = remaining
			continue
		}
		if wireType != protowire.BytesType || value > uint64(len(remaining)) {
			break
		}
		e.emitInstruction(opProtobufBytes, tag)
		e.emitContent(remaining[:value], fields[number])
		e.emitInstruction(opEnd, 0)
		data = remaining[value:]
	}
	e.emitStringUnlessEmpty(data)
}
