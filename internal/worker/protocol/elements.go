package protocol

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// elementTag is the tag of field 1 with a length prefix. Record, TaskBatch, ResultBatch and Step all
// keep their list of messages in that field, so their elements can be read and written one at a time.
const elementTag = 1<<3 | byte(protowire.BytesType)

var errMalformedList = errors.New("the encoded list is malformed")

// Message is a generated protobuf message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	return appendSized(buffer, message, message.SizeVT())
}

// AppendElement appends message to an encoded list.
func AppendElement(list []byte, message Message) []byte {
	size := message.SizeVT()
	return appendSized(AppendElementHeader(list, size), message, size)
}

// AppendElementHeader appends what precedes an element of size bytes in an encoded list.
func AppendElementHeader(list []byte, size int) []byte {
	return protowire.AppendVarint(append(list, elementTag), uint64(size))
}

func appendSized(buffer []byte, message Message, size int) []byte {
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	_, _ = message.MarshalToSizedBufferVT(buffer) // Generated encoders of these messages cannot fail.
	return buffer
}

// CutElement returns the first element of a non-empty encoded list, and the rest of the list.
func CutElement(list []byte) (element, rest []byte, err error) {
	if len(list) == 0 || list[0] != elementTag {
		return nil, nil, errMalformedList
	}
	element, size := protowire.ConsumeBytes(list[1:])
	if size < 0 {
		return nil, nil, errMalformedList
	}
	return element, list[1+size:], nil
}

// CountElements returns the length of an encoded list.
func CountElements(list []byte) (elementCount int, err error) {
	for ; len(list) > 0; elementCount++ {
		if _, list, err = CutElement(list); err != nil {
			return 0, err
		}
	}
	return elementCount, nil
}
