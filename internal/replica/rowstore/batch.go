package rowstore

import (
	"encoding/binary"
	"slices"
)

// Range is a part of a row.
type Range struct{ Start, End int }

// Bodies has the parts of a row that a summary omits, in ascending order. An unused element is empty.
type Bodies [2]Range

// AddOffset returns the ranges in a row that has offset further bytes before them.
func (b Bodies) AddOffset(offset int) Bodies {
	for i := range b {
		b[i] = Range{b[i].Start + offset, b[i].End + offset}
	}
	return b
}

// Batch holds consecutive rows of a segment. A read into it reuses its memory. The zero value is empty.
type Batch struct {
	segment            *Segment
	firstRow, rowCount int
	rows, summary      []byte
}

// VisitRows is an iterator over the index and the content of each row.
func (b *Batch) VisitRows(yield func(rowIndex int, row []byte) bool) {
	remaining := b.rows
	for rowIndex := b.firstRow; rowIndex < b.firstRow+b.rowCount; rowIndex++ {
		// An offset that is damaged in memory yields a row that fails the checks of the caller.
		size := min(max(0, b.segment.GetRowSize(rowIndex)), len(remaining))
		if !yield(rowIndex, remaining[:size:size]) {
			return
		}
		remaining = remaining[size:]
	}
}

// GetBatchCount returns the number of batches.
func (s *Segment) GetBatchCount() int { return len(s.batches) }

// ReadBatch fills target with the verified rows of a batch.
func (s *Segment) ReadBatch(batchIndex int, target *Batch) (err error) {
	source := s.batches[batchIndex]
	target.segment, target.firstRow, target.rowCount = s, int(source.FirstRow), int(source.RowCount)
	target.rows, err = s.readExtent(source.Rows, target.rows)
	return err
}

// ReadSummary is ReadBatch, except that the Bodies of the rows may be filled with zeros. It reads at most about twice
// the other bytes from the disk.
func (s *Segment) ReadSummary(batchIndex int, target *Batch) (err error) {
	source := s.batches[batchIndex]
	if source.Summary.Size == 0 {
		return s.ReadBatch(batchIndex, target)
	}
	target.segment, target.firstRow, target.rowCount = s, int(source.FirstRow), int(source.RowCount)
	target.summary, err = s.readExtent(source.Summary, target.summary)
	if err != nil {
		return err
	}
	target.rows = slices.Grow(target.rows[:0], int(source.Rows.Size))[:source.Rows.Size]
	if !expandSummary(target.summary, target.rows) {
		return s.newCorruptionError("the summary of batch %d does not expand to %d bytes", batchIndex, source.Rows.Size)
	}
	return nil
}

// appendSummary appends runs. Each is the uvarint counts of kept and of omitted bytes, and then the kept ones.
func appendSummary(summary, row []byte, bodies Bodies) []byte {
	offset := 0
	appendRun := func(omitted Range) {
		summary = binary.AppendUvarint(binary.AppendUvarint(summary, uint64(omitted.Start-offset)), uint64(omitted.End-omitted.Start))
		summary, offset = append(summary, row[offset:omitted.Start]...), omitted.End
	}
	for _, body := range bodies {
		if body.End > body.Start {
			appendRun(body)
		}
	}
	appendRun(Range{len(row), len(row)})
	return summary
}

// expandSummary reports whether summary fills rows exactly.
func expandSummary(summary, rows []byte) bool {
	for len(summary) > 0 {
		keptCount, first := binary.Uvarint(summary)
		omittedCount, second := binary.Uvarint(summary[max(first, 0):])
		if min(first, second) <= 0 || keptCount > uint64(min(len(rows), len(summary)-first-second)) || omittedCount > uint64(len(rows))-keptCount {
			return false
		}
		summary = summary[first+second:]
		copy(rows, summary[:keptCount])
		clear(rows[keptCount:][:omittedCount])
		summary, rows = summary[keptCount:], rows[keptCount+omittedCount:]
	}
	return len(rows) == 0
}
