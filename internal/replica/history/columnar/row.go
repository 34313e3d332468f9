package columnar

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// Row reads the fields of one row in the order in which they were added. Table.SeekRow initializes it, and
// Table.CheckReads reports its errors.
type Row struct {
	// References must equal the argument of Encoder.SetReferences for this row.
	References References

	table        *Table
	indexInShape int
	// instructions, raw and columnIndex advance as they are consumed.
	instructions []byte
	raw          []byte
	columnIndex  int
}

// HasField reports whether the row has an unread field.
func (r *Row) HasField() bool { return len(r.instructions) > 0 }

// ReadNumber reads a field of Encoder.AddNumber.
func (r *Row) ReadNumber() uint64 {
	if len(r.instructions) == 0 || opcode(r.instructions[0]) != opNumber {
		r.table.hasBadRead = true
		return 0
	}
	r.instructions = r.instructions[instructionBytes:]
	return r.readValue()
}

// AppendField appends a field of Encoder.AddField to target.
func (r *Row) AppendField(target []byte) []byte {
	for len(r.instructions) > 0 {
		code, argument := opcode(r.instructions[0]), r.instructions[1]
		r.instructions = r.instructions[instructionBytes:]
		switch code {
		case opEnd:
			return target
		case opLiteral:
			target, r.instructions = append(target, r.instructions[:argument]...), r.instructions[argument:]
		case opReference:
			target = append(target, r.References[int(argument)%len(r.References)]...)
		case opProtobufBytes, opCBORString:
			target = r.appendWithLength(target, code, argument)
		case opRaw:
			target = append(target, r.readRaw(argument)...)
		case opHexadecimal:
			target = hex.AppendEncode(target, r.readRaw(argument))
		case opUUID:
			target = appendUUID(target, r.readRaw(argument))
		case opString:
			target = append(target, r.readString()...)
		case opDecimal:
			target = appendDecimal(target, r.readValue(), int(argument))
		case opProtobufVarint:
			target = binary.AppendUvarint(append(target, argument), r.readValue())
		case opProtobufFixed64:
			target = binary.LittleEndian.AppendUint64(append(target, argument), r.readValue())
		case opCBORInteger:
			target = appendHead(target, argument, r.readValue())
		default:
			r.instructions = nil
		}
	}
	r.table.hasBadRead = true
	return target
}

// appendWithLength reserves one byte for the length, and moves the content if the length needs more.
func (r *Row) appendWithLength(target []byte, code opcode, argument byte) []byte {
	if code == opProtobufBytes {
		target = append(target, argument)
	}
	start := len(target)
	target = r.AppendField(append(target, 0))
	length := uint64(len(target) - start - 1)
	var buffer [binary.MaxVarintLen64]byte
	if code == opProtobufBytes {
		return slices.Replace(target, start, start+1, binary.AppendUvarint(buffer[:0], length)...)
	}
	return slices.Replace(target, start, start+1, appendHead(buffer[:0], argument, length)...)
}

func (r *Row) readValue() uint64 {
	r.columnIndex++
	return r.table.columns[r.columnIndex-1].getValue(r.indexInShape)
}

func (r *Row) readRaw(length byte) []byte {
	data := r.raw[:length]
	r.raw = r.raw[length:]
	return data
}

func (r *Row) readString() []byte {
	index := r.readValue()
	if index >= uint64(r.table.strings.getCount()) {
		r.table.hasBadRead = true
		return nil
	}
	return r.table.strings.getString(int(index))
}
