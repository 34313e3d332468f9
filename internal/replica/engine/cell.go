package engine

import (
	"encoding/binary"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A cell has no field tags. Its fields follow each other in the order of the record's appendCell, which is part of the
// snapshot format. A word is 8 little-endian bytes and a number is a uvarint. Byte strings and lists begin with their
// length. A flags byte tells which optional parts follow; the rare ones are protobuf messages.
// TestCellsKeepEveryField ties the cells to state.proto.

func appendWord[N int64 | uint64](buffer []byte, word N) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(word))
}

func appendNumber[N int | int64 | uint64 | ~int32 | uint32](buffer []byte, number N) []byte {
	return binary.AppendUvarint(buffer, uint64(number))
}

func appendBytes[B []byte | string](buffer []byte, content B) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(content))), content...)
}

func appendNumbers(buffer []byte, numbers []uint32) []byte {
	buffer = appendNumber(buffer, len(numbers))
	for _, number := range numbers {
		buffer = appendNumber(buffer, number)
	}
	return buffer
}

func appendMessage(buffer []byte, message wire.Message) []byte {
	return wire.Append(appendNumber(buffer, message.SizeVT()), message)
}

func encodeFlag(flag byte, isSet bool) byte {
	if isSet {
		return flag
	}
	return 0
}

// cellReader reads a cell whose checksum has been verified. Its results share memory with the cell.
type cellReader struct {
	content []byte
	offset  int
}

func (r *cellReader) readByte() byte {
	r.offset++
	return r.content[r.offset-1]
}

func (r *cellReader) readWord() uint64 {
	r.offset += 8
	return binary.LittleEndian.Uint64(r.content[r.offset-8:])
}

func (r *cellReader) readNumber() (number uint64) {
	for shift := uint(0); ; shift += 7 {
		next := r.readByte()
		number |= uint64(next&0x7f) << (shift % 64)
		if next < 0x80 {
			return number
		}
	}
}

func (r *cellReader) readInt64() int64 { return int64(r.readNumber()) }

func (r *cellReader) readUint32() uint32 { return uint32(r.readNumber()) }

// readBytes returns nil for an empty byte string.
func (r *cellReader) readBytes() []byte {
	length := int(r.readNumber())
	if length == 0 {
		return nil
	}
	r.offset += length
	return r.content[r.offset-length : r.offset : r.offset]
}

func (r *cellReader) readString() string {
	content := r.readBytes()
	return unsafe.String(unsafe.SliceData(content), len(content))
}

// readNumbers appends a list to numbers.
func (r *cellReader) readNumbers(numbers []uint32) []uint32 {
	for range r.readNumber() {
		numbers = append(numbers, r.readUint32())
	}
	return numbers
}

func readMessage[T any, P interface {
	*T
	wire.Message
}](r *cellReader) P {
	message := P(new(T))
	decodeMessage(r.readBytes(), message)
	return message
}
