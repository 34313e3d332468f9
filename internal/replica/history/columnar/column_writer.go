package columnar

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/history/bitpack"
)

// maxCopySourceCount bounds the earlier columns with which a column is compared.
const maxCopySourceCount = 32

// columnWriter chooses the smallest encoding for each column of a shape.
type columnWriter struct {
	metadata, data []byte

	rowCount    int
	columnCount int
	// sourceIndexes lists the shape's columns that store deltas, and sourceDeltas has rowCount deltas for each.
	sourceIndexes []int
	sourceDeltas  []uint64
	wide, narrow  []uint64
}

func (w *columnWriter) beginShape(rowCount int) {
	w.rowCount, w.columnCount, w.sourceIndexes, w.sourceDeltas = rowCount, 0, w.sourceIndexes[:0], w.sourceDeltas[:0]
	w.wide, w.narrow = resizeSlice(w.wide, rowCount), resizeSlice(w.narrow, rowCount)
}

// getValueBuffer returns the slice that the caller fills before each call of writeColumn.
func (w *columnWriter) getValueBuffer() []uint64 {
	w.sourceDeltas = slices.Grow(w.sourceDeltas, w.rowCount)
	return w.sourceDeltas[len(w.sourceDeltas):][:w.rowCount]
}

func (w *columnWriter) writeColumn() {
	values, columnIndex := w.getValueBuffer(), w.columnCount
	w.columnCount++
	var first, differingBits uint64
	if len(values) > 0 {
		first = values[0]
	}
	for _, value := range values {
		differingBits |= value ^ first
	}
	if differingBits == 0 {
		w.writeDescriptor(encodingConstant, first)
		return
	}
	base, shift := slices.Min(values), bits.TrailingZeros64(differingBits)
	for index, value := range values {
		values[index] = (value - base) >> (shift % wordBits)
	}
	for source := max(len(w.sourceIndexes)-maxCopySourceCount, 0); source < len(w.sourceIndexes); source++ {
		if slices.Equal(values, w.sourceDeltas[source*w.rowCount:][:w.rowCount]) {
			w.writeDescriptor(encodingCopy, base, shift, w.sourceIndexes[source])
			return
		}
	}
	w.sourceIndexes = append(w.sourceIndexes, columnIndex)
	w.sourceDeltas = w.sourceDeltas[:len(w.sourceDeltas)+w.rowCount]

	encoding, width, narrowWidth := chooseEncoding(values)
	w.writeDescriptor(encoding, base, shift, width)
	switch encoding {
	case encodingRuns:
		w.writeRuns(values, width)
	case encodingSplit:
		w.metadata = append(w.metadata, byte(narrowWidth))
		w.writeSplit(values, width, narrowWidth)
	default:
		w.writePacked(values, width)
	}
}

func chooseEncoding(deltas []uint64) (encoding columnEncoding, width, narrowWidth int) {
	// Two histograms halve the chain of dependent increments.
	var countsByWidth [2][wordBits + 1]int
	var previous, allBits, runCount uint64
	for index, delta := range deltas {
		countsByWidth[index%2][bits.Len64(delta)]++
		runCount += getBit(delta != previous)
		previous, allBits = delta, allBits|delta
	}
	rowCount, width := len(deltas), bits.Len64(allBits)
	encoding, bestBits := encodingPacked, rowCount*width
	if runBits := rowCount + int(runCount)*width; runBits < bestBits {
		encoding, bestBits = encodingRuns, runBits
	}
	narrowCount := 0
	for candidate := range width {
		narrowCount += countsByWidth[0][candidate] + countsByWidth[1][candidate]
		if splitBits := rowCount + narrowCount*candidate + (rowCount-narrowCount)*width; splitBits < bestBits {
			encoding, bestBits, narrowWidth = encodingSplit, splitBits, candidate
		}
	}
	return encoding, width, narrowWidth
}

func (w *columnWriter) writeDescriptor(encoding columnEncoding, base uint64, parameters ...int) {
	w.metadata = binary.AppendUvarint(append(w.metadata, byte(encoding)), base)
	for _, parameter := range parameters {
		w.metadata = binary.AppendUvarint(w.metadata, uint64(parameter))
	}
}

func (w *columnWriter) writePacked(deltas []uint64, width int) {
	packed := bitpack.NewWriter(w.data)
	for _, delta := range deltas {
		packed.WriteBits(delta, uint(width))
	}
	w.data = packed.FinishBytes()
}

func (w *columnWriter) writeRuns(deltas []uint64, width int) {
	bitmap := bitpack.NewWriter(w.data)
	var previous, runCount uint64
	for _, delta := range deltas {
		bit := getBit(delta != previous)
		bitmap.WriteBits(bit, 1)
		w.wide[runCount], previous = delta, delta
		runCount += bit
	}
	w.data = bitmap.FinishBytes()
	w.writePacked(w.wide[:runCount], width)
}

// writeSplit stores each delta in both lists and advances only one, because a branch would be unpredictable.
func (w *columnWriter) writeSplit(deltas []uint64, width, narrowWidth int) {
	bitmap := bitpack.NewWriter(w.data)
	wideCount := 0
	for index, delta := range deltas {
		bit := getBit(delta>>narrowWidth != 0)
		bitmap.WriteBits(bit, 1)
		w.wide[wideCount], w.narrow[index-wideCount] = delta, delta
		wideCount += int(bit)
	}
	w.data = bitmap.FinishBytes()
	w.writePacked(w.wide[:wideCount], width)
	w.writePacked(w.narrow[:len(deltas)-wideCount], narrowWidth)
}

func getBit(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// resizeSlice returns a slice of the given length with arbitrary elements, in the memory of buffer if it fits.
func resizeSlice[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }
