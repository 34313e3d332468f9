package protocol

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/wire"
)

// Record, TaskBatch, ResultBatch and Step all keep their list of messages in elementField, so their
// elements can be read and written one at a time.
const (
	elementField = 1
	elementTag   = elementField<<3 | byte(protowire.BytesType)
)

var errMalformedList = errors.New("the encoded list is malformed")

// AppendElement appends message to an encoded list.
func AppendElement(list []byte, message wire.Message) []byte {
	return wire.AppendField(list, elementField, message)
}

// AppendElementHeader appends what precedes an element of size bytes in an encoded list.
func AppendElementHeader(list []byte, size int) []byte {
	return protowire.AppendVarint(append(list, elementTag), uint64(size))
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
		_, list, err = CutElement(list)
		if err != nil {
			return 0, err
		}
	}
	return elementCount, nil
}
