package columnar

import (
	"errors"
	"sort"

	"github.com/klauspost/compress/s2"
)

const (
	// maxRowCount keeps the sizes that derive from a malformed row count from overflowing.
	maxRowCount      = 1 << 30
	maxRetainedBytes = 1 << 20
)

// ErrMalformed is the error for data that no Encoder has produced, and for a row that is read with other fields than
// it was written with.
var ErrMalformed = errors.New("malformed table")

// Table is a parsed table. Parse reuses its memory.
type Table struct {
	rowCount   int
	strings    stringList
	shapes     []parsedShape
	positions  column
	hasBadRead bool

	metadata        []byte
	instructions    stringList
	columns         []column
	maxEncodedBytes int
}

type parsedShape struct {
	instructions []byte
	// The shape's rows have the positions from firstPosition up to, but excluding, endPosition.
	firstPosition, endPosition int
	// firstColumn is an index into Table.columns.
	firstColumn int
	// raw has rawBytes for each row.
	raw      []byte
	rawBytes int
}

// Parse replaces the table by the one at the start of encoded, which it aliases, and returns the remaining bytes.
// After an error the table has no rows.
func (t *Table) Parse(encoded []byte) (remaining []byte, err error) {
	t.rowCount, t.shapes, t.columns, t.hasBadRead = 0, t.shapes[:0], t.columns[:0], false
	t.maxEncodedBytes = max(t.maxEncodedBytes, len(encoded))
	data := &byteReader{remaining: encoded}
	t.metadata, err = s2.Decode(t.metadata[:cap(t.metadata)], data.readBytes(data.readCount(len(encoded))))
	if err != nil {
		return nil, ErrMalformed
	}
	metadata := &byteReader{remaining: t.metadata}
	rowCount := metadata.readCount(maxRowCount)
	t.strings.parseEncoding(metadata)
	t.instructions.parseEncoding(metadata)
	t.positions = parseColumn(metadata, data, rowCount, nil)
	position := 0
	for index := 0; index < t.instructions.getCount() && !metadata.hasFailed && !data.hasFailed; index++ {
		shape := parsedShape{
			instructions: t.instructions.getString(index), firstPosition: position, firstColumn: len(t.columns),
		}
		columnCount, rawBytes, isValid := measureShape(shape.instructions)
		if !isValid {
			return nil, ErrMalformed
		}
		shapeRowCount := metadata.readCount(rowCount - position)
		for range columnCount {
			t.columns = append(t.columns, parseColumn(metadata, data, shapeRowCount, t.columns[shape.firstColumn:]))
		}
		position += shapeRowCount
		shape.endPosition, shape.raw, shape.rawBytes = position, data.readBytes(shapeRowCount*rawBytes), rawBytes
		t.shapes = append(t.shapes, shape)
	}
	if metadata.hasFailed || data.hasFailed || position != rowCount {
		return nil, ErrMalformed
	}
	t.rowCount = rowCount
	return data.remaining, nil
}

// Clear removes all rows. It keeps the memory only if that is small, including the encoded table that it aliases.
func (t *Table) Clear() {
	t.rowCount = 0
	if t.maxEncodedBytes+cap(t.metadata) > maxRetainedBytes {
		*t = Table{}
	}
}

// GetRowCount returns the number of rows.
func (t *Table) GetRowCount() int { return t.rowCount }

// CheckReads returns ErrMalformed if any read since Parse has failed. Such a read returns arbitrary values.
func (t *Table) CheckReads() error {
	if t.hasBadRead {
		return ErrMalformed
	}
	return nil
}

// SeekRow sets row to the first field of the row with the given index.
func (t *Table) SeekRow(row *Row, rowIndex int) {
	row.table, row.instructions = t, nil
	if rowIndex < 0 || rowIndex >= t.rowCount {
		t.hasBadRead = true
		return
	}
	position := int(t.positions.getValue(rowIndex)) + rowIndex - t.rowCount
	if position < 0 || position >= t.rowCount {
		t.hasBadRead = true
		return
	}
	shape := &t.shapes[sort.Search(len(t.shapes)-1, func(index int) bool {
		return t.shapes[index].endPosition > position
	})]
	row.instructions, row.columnIndex = shape.instructions, shape.firstColumn
	row.indexInShape = position - shape.firstPosition
	row.raw = shape.raw[row.indexInShape*shape.rawBytes:][:shape.rawBytes]
}
