// Package wire encodes protobuf messages into existing buffers.
package wire

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Message is a protobuf message with vtprotobuf's methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(encoded []byte) error
}

// Encode returns the encoding of message.
func Encode(message Message) []byte { return Append(nil, message) }

// Append appends the encoding of message to buffer.
func Append(buffer []byte, message Message) []byte {
	return appendSized(buffer, message, message.SizeVT())
}

// AppendField appends message as an occurrence of a repeated field to an encoded parent message.
func AppendField(parent []byte, field protowire.Number, message Message) []byte {
	size := message.SizeVT()
	parent = protowire.AppendVarint(protowire.AppendTag(parent, field, protowire.BytesType), uint64(size))
	return appendSized(parent, message, size)
}

func appendSized(buffer []byte, message Message, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		// Generated code fails only for a missing required field, which proto3 does not have.
		panic(fmt.Sprintf("wire: encoding %T failed: %v", message, err))
	}
	return buffer
}
