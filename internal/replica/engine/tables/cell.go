package tables

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A cell has no field tags. Its fields follow each other in the order of the record's AppendCell, which is part of the
// snapshot format. A word is 8 little-endian bytes and a number is a uvarint. Byte strings and lists begin with their
// length. A flags byte tells which optional parts follow; the rare ones are protobuf messages.
// TestCellsKeepEveryField ties the cells to state.proto.

// AppendWord appends 8 bytes.
func AppendWord[N int64 | uint64](buffer []byte, word N) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(word))
}

// AppendNumber appends a uvarint.
func AppendNumber[N int | int64 | uint64 | ~int32 | uint32](buffer []byte, number N) []byte {
	return binary.AppendUvarint(buffer, uint64(number))
}

// AppendBytes appends a length and content.
func AppendBytes[B []byte | string](buffer []byte, content B) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(content))), content...)
}

// AppendNumbers appends a count and the numbers.
func AppendNumbers(buffer []byte, numbers []uint32) []byte {
	buffer = AppendNumber(buffer, len(numbers))
	for _, number := range numbers {
		buffer = AppendNumber(buffer, number)
	}
	return buffer
}

// AppendMessage appends a length and the encoding of message.
func AppendMessage(buffer []byte, message wire.Message) []byte {
	return wire.Append(AppendNumber(buffer, message.SizeVT()), message)
}

// EncodeFlag returns flag or zero.
func EncodeFlag(flag byte, isSet bool) byte {
	if isSet {
		return flag
	}
	return 0
}

// CellReader reads a cell whose checksum has been verified. Its results share memory with the cell.
type CellReader struct {
	Content []byte
	Offset  int
}

// ReadUint8 reads one byte.
func (r *CellReader) ReadUint8() byte {
	r.Offset++
	return r.Content[r.Offset-1]
}

// ReadWord reverses AppendWord.
func (r *CellReader) ReadWord() uint64 {
	r.Offset += 8
	return binary.LittleEndian.Uint64(r.Content[r.Offset-8:])
}

// ReadNumber reverses AppendNumber.
func (r *CellReader) ReadNumber() (number uint64) {
	for shift := uint(0); ; shift += 7 {
		next := r.ReadUint8()
		number |= uint64(next&0x7f) << (shift % 64)
		if next < 0x80 {
			return number
		}
	}
}

// ReadInt64 is ReadNumber for an int64.
func (r *CellReader) ReadInt64() int64 { return int64(r.ReadNumber()) }

// ReadUint32 is ReadNumber for a uint32.
func (r *CellReader) ReadUint32() uint32 { return uint32(r.ReadNumber()) }

// ReadBytes returns nil for an empty byte string.
func (r *CellReader) ReadBytes() []byte {
	length := int(r.ReadNumber())
	if length == 0 {
		return nil
	}
	r.Offset += length
	return r.Content[r.Offset-length : r.Offset : r.Offset]
}

// ReadString is ReadBytes for a string.
func (r *CellReader) ReadString() string {
	content := r.ReadBytes()
	return unsafe.String(unsafe.SliceData(content), len(content))
}

// ReadNumbers appends a list to numbers.
func (r *CellReader) ReadNumbers(numbers []uint32) []uint32 {
	for range r.ReadNumber() {
		numbers = append(numbers, r.ReadUint32())
	}
	return numbers
}

// ReadMessage reverses AppendMessage.
func ReadMessage[T any, P interface {
	*T
	wire.Message
}](r *CellReader) P {
	message := P(new(T))
	DecodeMessage(r.ReadBytes(), message)
	return message
}

// DecodeMessage fills message from bytes that Apply wrote. The message shares memory with encoded.
func DecodeMessage(encoded []byte, message wire.Message) {
	requireDecoded(message.UnmarshalVTUnsafe(encoded))
}

func requireDecoded(err error) {
	if err != nil {
		panic(fmt.Sprintf("engine: a stored record does not decode: %v", err))
	}
}

// RequireWellFormed panics unless bytes that Apply has written are well-formed.
func RequireWellFormed(isWellFormed bool) {
	if !isWellFormed {
		requireDecoded(errors.New("a field is malformed"))
	}
}
