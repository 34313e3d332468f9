package columnar

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"
)

// References are byte strings that are stored elsewhere, and that the reader of a row supplies again. A string or
// payload in the row that equals one of them takes no space.
type References [2][]byte

// Encoder builds one table at a time. A row is a series of calls of the Add methods, each of which adds one field and
// retains no argument, followed by EndRow. The zero value is ready for use.
type Encoder struct {
	// variables has those of all rows.
	variables matcher
	// templates is indexed by the position of a field in its row. It outlasts the table.
	templates []templateSet
	shapes    dictionary
	rows      []pendingRow
	// previousFields and fields have the templates of the previous row and of the unfinished one.
	previousFields, fields []*template
	current                pendingRow

	instructions []byte
	columns      columnWriter
	sortedRows   []pendingRow
	shapeEnds    []int
	compressed   []byte
}

type pendingRow struct{ shapeIndex, valueOffset, rawOffset int }

// GetRowCount returns the number of finished rows.
func (e *Encoder) GetRowCount() int { return len(e.rows) }

// SetReferences applies to the fields that are added until EndRow.
func (e *Encoder) SetReferences(references References) { e.variables.references = references }

// AddNumber adds a field for Row.ReadNumber. All other fields are read with Row.AppendField.
func (e *Encoder) AddNumber(value uint64) {
	e.fields = append(e.fields, numberTemplate)
	e.variables.values = append(e.variables.values, value)
}

// AddField adds data, which probably has the given format.
func (e *Encoder) AddField(data []byte, format Format) {
	for len(e.templates) <= len(e.fields) {
		e.templates = append(e.templates, templateSet{})
	}
	e.fields = append(e.fields, e.extractVariables(&e.templates[len(e.fields)], data, format))
}

func (e *Encoder) extractVariables(templates *templateSet, data []byte, format Format) *template {
	for index, candidate := range templates.recent {
		if e.variables.matchField(candidate.steps, data) {
			if index > 0 {
				templates.markUsed(candidate)
			}
			return candidate
		}
	}
	learned := templates.learnTemplate(data, format, &e.variables.references)
	if e.variables.matchField(learned.steps, data) {
		templates.markUsed(learned)
		return learned
	}
	// The matcher ends some variable elsewhere than the tokenizer did.
	e.variables.matchField(opaqueTemplate.steps, data)
	return opaqueTemplate
}

// EndRow finishes a row.
func (e *Encoder) EndRow() {
	if len(e.rows) > 0 && slices.Equal(e.fields, e.previousFields) {
		e.current.shapeIndex = e.rows[len(e.rows)-1].shapeIndex
	} else {
		e.instructions, e.previousFields = e.instructions[:0], append(e.previousFields[:0], e.fields...)
		for _, field := range e.fields {
			e.instructions = append(e.instructions, field.instructions...)
		}
		e.current.shapeIndex = e.shapes.internString(e.instructions)
	}
	e.rows = append(e.rows, e.current)
	e.fields, e.variables.references = e.fields[:0], References{}
	e.current = pendingRow{valueOffset: len(e.variables.values), rawOffset: len(e.variables.raw)}
}

// AppendTable appends the table of the finished rows to target, and begins a new table.
func (e *Encoder) AppendTable(target []byte) []byte {
	w := &e.columns
	w.metadata, w.data = binary.AppendUvarint(w.metadata[:0], uint64(len(e.rows))), w.data[:0]
	w.metadata = e.shapes.appendEncoding(e.variables.strings.appendEncoding(w.metadata))
	e.sortRows()
	start := 0
	for shapeIndex, end := range e.shapeEnds {
		e.writeShape(e.shapes.getString(shapeIndex), e.sortedRows[start:end])
		start = end
	}
	e.compressed = s2.Encode(e.compressed[:cap(e.compressed)], w.metadata)

	e.variables.strings.clearStrings()
	e.shapes.clearStrings()
	e.variables.values, e.variables.raw = e.variables.values[:0], e.variables.raw[:0]
	e.rows, e.current = e.rows[:0], pendingRow{}
	for index := range e.templates {
		if e.templates[index].tokenCount > maxRetainedTokenCount {
			e.templates[index] = templateSet{}
		}
	}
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
		source, values := e.variables.values[columnIndex:], w.getValueBuffer()[:len(rows)]
		for index := range rows {
			values[index] = source[rows[index].valueOffset]
		}
		w.writeColumn()
	}
	for _, row := range rows {
		w.data = append(w.data, e.variables.raw[row.rawOffset:][:rawBytes]...)
	}
}
