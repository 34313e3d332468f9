package columnar

import (
	"math/bits"

	"github.com/gendry-freight/reprise/internal/replica/history/bitpack"
)

// columnEncoding states how the deltas of a column are stored. A value is base + delta<<shift.
//
//	descriptor: encoding | base | shift, unless constant | the encoding's parameters
type columnEncoding uint8

const (
	// encodingConstant has no deltas.
	encodingConstant columnEncoding = iota
	// encodingCopy shares the deltas of an earlier column of the shape. Its parameter is that column's index.
	encodingCopy
	// encodingPacked has one delta per row. Its parameter is their width.
	encodingPacked
	// encodingRuns has a bitmap of the rows that differ from their predecessors, and the deltas of those rows.
	encodingRuns
	// encodingSplit has a bitmap of the rows that need the full width, their deltas, and those of the other rows.
	// Its second parameter is the width of the latter.
	encodingSplit
)

const wordBits = 64

// column is a parsed list of integers, which aliases its table's data.
type column struct {
	base  uint64
	shift uint
	deltas
}

type deltas struct {
	encoding             columnEncoding
	width, narrowWidth   uint
	bitmap, wide, narrow []byte
	// ranks has the number of set bits before each word of bitmap.
	ranks []uint32
}

// parseColumn reads a column of rowCount values. earlier has the preceding columns of its shape.
func parseColumn(metadata, data *byteReader, rowCount int, earlier []column) (c column) {
	c.encoding, c.base = columnEncoding(metadata.readCount(int(encodingSplit))), metadata.readVarint()
	if c.encoding == encodingConstant {
		return c
	}
	c.shift = uint(metadata.readCount(wordBits - 1))
	if c.encoding == encodingCopy {
		if source := metadata.readVarint(); source < uint64(len(earlier)) {
			c.deltas = earlier[source].deltas
		} else {
			metadata.hasFailed = true
		}
		return c
	}
	readPacked := func(count int, width uint) []byte { return data.readBytes((count*int(width) + 7) / 8) }
	c.width = uint(metadata.readCount(wordBits))
	if c.encoding == encodingPacked {
		c.wide = readPacked(rowCount, c.width)
		return c
	}
	c.bitmap = readPacked(rowCount, 1)
	if data.hasFailed {
		return c
	}
	wideCount := 0
	c.ranks = make([]uint32, (rowCount+wordBits-1)/wordBits)
	for index := range c.ranks {
		c.ranks[index] = uint32(wideCount)
		start := index * wordBits
		wideCount += bits.OnesCount64(bitpack.ReadBits(c.bitmap, uint(start), uint(min(wordBits, rowCount-start))))
	}
	c.wide = readPacked(wideCount, c.width)
	if c.encoding == encodingSplit {
		c.narrowWidth = uint(metadata.readCount(wordBits))
		c.narrow = readPacked(rowCount-wideCount, c.narrowWidth)
	}
	return c
}

func (c *column) getValue(rowIndex int) uint64 {
	if c.encoding == encodingConstant {
		return c.base
	}
	return c.base + c.getDelta(uint(rowIndex))<<c.shift
}

func (d *deltas) getDelta(rowIndex uint) uint64 {
	if d.encoding == encodingPacked {
		return bitpack.ReadBits(d.wide, rowIndex*d.width, d.width)
	}
	bitIndex := rowIndex % wordBits
	word := bitpack.ReadBits(d.bitmap, rowIndex-bitIndex, bitIndex+1)
	// wideCount includes the row itself.
	wideCount := uint(d.ranks[rowIndex/wordBits]) + uint(bits.OnesCount64(word))
	switch {
	case d.encoding == encodingSplit && word>>bitIndex == 0:
		return bitpack.ReadBits(d.narrow, (rowIndex-wideCount)*d.narrowWidth, d.narrowWidth)
	case wideCount == 0:
		return 0 // The predecessor of the first row counts as 0.
	}
	return bitpack.ReadBits(d.wide, (wideCount-1)*d.width, d.width)
}
