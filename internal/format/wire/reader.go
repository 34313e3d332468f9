package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Reader visits the fields of an encoded message without copying them. It serves the few messages of the hot
// path whose generated structs cost too much (journal/apply-cost.md).
type Reader struct {
	// Tag identifies the current field and its wire type; compare it with VarintTag, Fixed64Tag or BytesTag plus
	// the field number times TagStride. A field of an unexpected wire type thus counts as unknown.
	Tag uint64
	// Number or Bytes is the current field's value.
	Number uint64
	Bytes  []byte
	// Start and End are the offsets of the current field, including its tag.
	Start, End  int
	IsMalformed bool
	encoded     []byte
}

// The parts of Reader.Tag.
const (
	TagStride  = 8
	VarintTag  = 0
	Fixed64Tag = 1
	BytesTag   = 2
)

// NewReader returns a Reader that is positioned before the first field. Declare it outside of a for statement, which
// would copy it in each iteration.
func NewReader(encoded []byte) Reader { return Reader{encoded: encoded} }

// Next advances to the next field. It returns false at the end, and sets IsMalformed if that is premature.
func (r *Reader) Next() bool {
	r.Start = r.End
	return r.End < len(r.encoded) && r.readField()
}

func (r *Reader) readField() bool {
	rest := r.encoded[r.End:]
	var tag, number uint64
	length := 2
	// Most fields have a one-byte tag and a one-byte value or length.
	if len(rest) >= 2 && rest[0]&0x85|rest[1]&0x80 == 0 {
		tag, number = uint64(rest[0]), uint64(rest[1])
	} else {
		tag, number, length = readLongHeader(rest)
	}
	r.Tag, r.Number = tag, number
	if length < 0 || (tag%TagStride == BytesTag && number > uint64(len(rest)-length)) {
		r.IsMalformed = true
		return false
	}
	if tag%TagStride == BytesTag {
		end := length + int(number)
		r.Bytes, length = rest[length:end:end], end
	}
	r.End += length
	return true
}

// readLongHeader reads a field up to its bytes, if it has any. length is negative if the field is malformed.
func readLongHeader(encoded []byte) (tag, number uint64, length int) {
	tag, tagLength := uint64(encoded[0]), 1
	if tag >= 0x80 {
		tag, tagLength = protowire.ConsumeVarint(encoded)
	}
	if tagLength < 0 {
		return tag, 0, tagLength
	}
	switch field, wireType := protowire.DecodeTag(tag); wireType {
	case protowire.VarintType, protowire.BytesType:
		number, length = protowire.ConsumeVarint(encoded[tagLength:])
	case protowire.Fixed64Type:
		number, length = protowire.ConsumeFixed64(encoded[tagLength:])
	default:
		length = protowire.ConsumeFieldValue(field, wireType, encoded[tagLength:])
	}
	if length < 0 {
		return tag, 0, length
	}
	return tag, number, tagLength + length
}

// AppendNumber appends a varint field unless number is zero. tag is as in Reader.Tag, and below 128.
func AppendNumber(buffer []byte, tag, number uint64) []byte {
	if number == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, byte(tag)), number)
}

// AppendRareNumber is AppendNumber for any tag.
func AppendRareNumber(buffer []byte, tag, number uint64) []byte {
	if number == 0 {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, tag), number)
}

// AppendBytes appends a length-delimited field, even an empty one. tag is as for AppendNumber.
func AppendBytes(buffer []byte, tag uint64, value []byte) []byte {
	return append(binary.AppendUvarint(append(buffer, byte(tag)), uint64(len(value))), value...)
}

// BeginField starts a length-delimited field whose content the caller appends. It returns the offset for EndField.
func BeginField(buffer []byte, tag uint64) ([]byte, int) {
	return append(buffer, byte(tag), 0), len(buffer) + 2
}

// EndField writes the length of the content that begins at offset.
func EndField(buffer []byte, offset int) []byte {
	length := uint64(len(buffer) - offset)
	if extraBytes := protowire.SizeVarint(length) - 1; extraBytes > 0 {
		buffer = append(buffer, make([]byte, extraBytes)...)
		copy(buffer[offset+extraBytes:], buffer[offset:])
	}
	binary.PutUvarint(buffer[offset-1:], length)
	return buffer
}
