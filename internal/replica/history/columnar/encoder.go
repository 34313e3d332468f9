package columnar

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/klauspost/compress/s2"
)

// References are byte strings that are stored elsewhere, and that the reader of a row supplies again. A string or
// payload in the row that equals one of them takes no space.
type References [2][]byte

// Encoder builds one table at a time. A row is a series of calls of the Add methods, each of which adds one field and
// retains no argument, followed by EndRow. The zero value is ready for use.
type Encoder struct {
	strings, shapes dictionary
	rows            []pendingRow
	// values and raw have the variables of all rows.
	values []uint64
	raw    []byte

	// instructions, references and current belong to the unfinished row.
	instructions []byte
	references   References
	current      pendingRow

	columns    columnWriter
	sortedRows []pendingRow
	shapeEnds  []int
	compressed []byte
}

type pendingRow struct{ shapeIndex, valueOffset, rawOffset int }

// GetRowCount returns the number of finished rows.
func (e *Encoder) GetRowCount() int { return len(e.rows) }

// SetReferences applies to the fields that are added until EndRow.
func (e *Encoder) SetReferences(references References) { e.references = references }

// AddNumber adds a field for Row.ReadNumber. All other fields are read with Row.AppendField.
func (e *Encoder) AddNumber(value uint64) { e.emitValue(opNumber, 0, value) }

// AddField adds data, which probably has the given format.
func (e *Encoder) AddField(data []byte, format Format) {
	e.emitContent(data, format)
	e.emitInstruction(opEnd, 0)
}

// EndRow finishes a row.
func (e *Encoder) EndRow() {
	e.current.shapeIndex = e.shapes.internString(e.instructions)
	e.rows = append(e.rows, e.current)
	e.instructions, e.references = e.instructions[:0], References{}
	e.current = pendingRow{valueOffset: len(e.values), rawOffset: len(e.raw)}
}

func (e *Encoder) emitInstruction(code opcode, argument byte) {
	e.instructions = append(e.instructions, byte(code), argument)
}

func (e *Encoder) emitValue(code opcode, argument byte, value uint64) {
	e.emitInstruction(code, argument)
	e.values = append(e.values, value)
}

// emitLiteral puts data, which has at most math.MaxUint8 bytes, into the shape.
func (e *Encoder) emitLiteral(data []byte) {
	e.emitInstruction(opLiteral, byte(len(data)))
	e.instructions = append(e.instructions, data...)
}

func (e *Encoder) emitString(data []byte) {
	e.emitValue(opString, 0, uint64(e.strings.internString(data)))
}

func (e *Encoder) emitStringUnlessEmpty(data []byte) {
	if len(data) > 0 {
		e.emitString(data)
	}
}

func (e *Encoder) emitRaw(data []byte) {
	if len(data) > math.MaxUint8 {
		e.emitString(data)
		return
	}
	e.emitInstruction(opRaw, byte(len(data)))
	e.raw = append(e.raw, data...)
}

func (e *Encoder) emitReference(data []byte) (isReference bool) {
	for index := range e.references {
		if len(data) > 0 && bytes.Equal(data, e.references[index]) {
			e.emitInstruction(opReference, byte(index))
			return true
		}
	}
	return false
}

// AppendTable appends the table of the finished rows to target, and begins a new table.
func (e *Encoder) AppendTable(target []byte) []byte {
	w := &e.columns
	w.metadata, w.data = binary.AppendUvarint(w.metadata[:0], uint64(len(e.rows))), w.data[:0]
	w.metadata = e.shapes.appendEncoding(e.strings.appendEncoding(w.metadata))
	e.sortRows()
	start := 0
	for shapeIndex, end := range e.shapeEnds {
		e.writeShape(e.shapes.getString(shapeIndex), e.sortedRows[start:end])
		start = end
	}
	e.compressed = s2.Encode(e.compressed[:cap(e.compressed)], w.metadata)

	e.strings.clearStrings()
	e.shapes.clearStrings()
	e.rows, e.values, e.raw, e.current = e.rows[:0], e.values[:0], e.raw[:0], pendingRow{}
	return append(append(binary.AppendUvarint(target, uint64(len(e.compressed))), e.compressed...), w.data...)
}

// sortRows fills sortedRows and shapeEnds by a counting sort, and writes the position column. That holds
// position + row count - row index, which is the same for consecutive rows of one shape.
func (e *Encoder) sortRows() {
	e.sortedRows, e.shapeEnds = resizeSlice(e.sortedRows, len(e.rows)), resizeSlice(e.shapeEnds, e.shapes.getCount())
	clear(e.shapeEnds)
	for _, row := range e.rows {
		e.shapeEnds[row.shapeIndex]++
	}
	start := 0
	for shapeIndex, rowCount := range e.shapeEnds {
		e.shapeEnds[shapeIndex], start = start, start+rowCount
	}
	e.columns.beginShape(len(e.rows))
	positions := e.columns.getValueBuffer()
	for rowIndex, row := range e.rows {
		position := e.shapeEnds[row.shapeIndex]
		e.shapeEnds[row.shapeIndex]++
		e.sortedRows[position], positions[rowIndex] = row, uint64(position+len(e.rows)-rowIndex)
	}
	e.columns.writeColumn()
}

func (e *Encoder) writeShape(instructions []byte, rows []pendingRow) {
	w := &e.columns
	columnCount, rawBytes, _ := measureShape(instructions)
	w.metadata = binary.AppendUvarint(w.metadata, uint64(len(rows)))
	w.beginShape(len(rows))
	for columnIndex := range columnCount {
		source, values := e.values[columnIndex:], w.getValueBuffer()[:len(rows)]
		for index := range rows {
			values[index] = source[rows[index].valueOffset]
		}
		w.writeColumn()
	}
	for _, row := range rows {
		w.data = append(w.data, e.raw[row.rawOffset:][:rawBytes]...)
	}
}
