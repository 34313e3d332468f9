// Package columnar compresses similar rows into a table, from which any row can be read without the others.
//
// A row is split into its shape and its variables. The shape is a list of instructions that reproduce the row: its
// constant bytes and the types of its variables. It is stored once per table. The variables of the rows with one shape
// form bit-packed columns. Lengths are not stored, numbers and UUIDs in text are stored in binary, and other strings
// are indexes into a dictionary.
//
// The encoder matches each field against the templates of recent ones. If none fits, it derives one by parsing the
// field as a protobuf message, a CBOR value or text.
//
// Every input is reproduced exactly. Whatever is malformed or not in its shortest encoding goes to the dictionary.
// journal/history-format.md compares this with general-purpose compressors.
//
// The layout of a table follows. Counts and lengths are varints.
//
//	table:    metadata length | metadata, compressed with S2 | data
//	metadata: row count | dictionary | shapes | descriptor of the position column |
//	          per shape: row count | descriptors of its columns
//	data:     position column | per shape: its columns | the raw bytes of its rows
//
// The dictionary and the shapes are each a count, the lengths and the contents. A row's position is its index after a
// stable sort by shape.
package columnar

// opcode is the first byte of an instruction in a shape. The second byte is the argument. The values are stored.
type opcode uint8

const (
	// opEnd ends a field of the row, or the content of opProtobufBytes or opCBORString.
	opEnd opcode = iota
	// opLiteral produces the bytes that follow it in the shape. The argument is their length.
	opLiteral
	// opReference produces the row's reference whose index is the argument.
	opReference
	// opProtobufBytes produces the tag in its argument, the length of its content, and the content.
	opProtobufBytes
	// opCBORString produces a head with the major type in its argument, and its content.
	opCBORString

	// The following instructions consume as many of the row's raw bytes as their argument states.
	opRaw
	opHexadecimal
	opUUID

	// The following instructions consume one column each.
	// opNumber is a field of the row.
	opNumber
	// opString produces an element of the dictionary. Only the matcher uses its argument.
	opString
	// opDecimal produces digits, with leading zeros up to the length in its argument.
	opDecimal
	// opProtobufVarint and opProtobufFixed64 produce the tag in their argument, and the value.
	opProtobufVarint
	opProtobufFixed64
	// opCBORInteger produces a head with the major type in its argument.
	opCBORInteger

	opcodeCount
)

// The arguments of opString, which state where the string ends.
const (
	// stringRemainder ends with the enclosing content.
	stringRemainder = iota
	// stringLong is a stringRemainder of more than math.MaxUint8 bytes.
	stringLong
	// stringBeforeWord ends before the next number or UUID, or with the enclosing content.
	stringBeforeWord
)

const instructionBytes = 2

func (o opcode) hasColumn() bool   { return o >= opNumber }
func (o opcode) hasRawBytes() bool { return o >= opRaw && o < opNumber }

// measureShape returns the number of columns, and of raw bytes per row, that instructions consume.
func measureShape(instructions []byte) (columnCount, rawBytes int, isValid bool) {
	for len(instructions) >= instructionBytes {
		code, argument := opcode(instructions[0]), int(instructions[1])
		instructions = instructions[instructionBytes:]
		switch {
		case code >= opcodeCount, code == opLiteral && argument > len(instructions),
			code == opUUID && argument != uuidBytes:
			return 0, 0, false
		case code == opLiteral:
			instructions = instructions[argument:]
		case code.hasRawBytes():
			rawBytes += argument
		case code.hasColumn():
			columnCount++
		}
	}
	return columnCount, rawBytes, len(instructions) == 0
}
