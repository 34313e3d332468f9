// Package outcomecursor encodes positions in a group's outcome stream.
//
// A plain cursor is the sequence of a block of the history. A checked cursor is above every plain one, and has the
// sequence in its high bits and a part of the block's hash in its low bits. That hash covers all earlier blocks, so it
// distinguishes the histories of two groups, of two clusters, and of a restored cluster and its source.
//
// The cursors of a stream ascend. They fit in an int64, and for 8 billion blocks also in a JavaScript number.
package outcomecursor

import "fmt"

const (
	checksumBits = 20
	checksumMask = 1<<checksumBits - 1
	// minChecked is part of the format, and exceeds hashindex.MaxSequence.
	minChecked = 1 << 44
	// maxSequence keeps cursors within an int64. It lasts 139 years at 1,000 blocks per second.
	maxSequence uint64 = 1 << 42
)

// Final follows the last outcome of a removed group. It is above every other cursor, and a float64 represents it exactly.
const Final uint64 = 1<<62 + 1<<61

// NewChecked returns the cursor that follows the block with the given sequence and hash. Every history begins at 0.
func NewChecked(sequence, blockHash uint64) uint64 {
	if sequence > maxSequence {
		panic(fmt.Sprintf("outcomecursor: sequence is %d, expected at most %d", sequence, maxSequence))
	}
	if sequence == 0 {
		return 0
	}
	return minChecked + sequence<<checksumBits + blockHash&checksumMask
}

// IsChecked reports whether cursor has a checksum.
func IsChecked(cursor uint64) bool { return cursor >= minChecked }

// GetSequence returns the sequence of the last block before a plain or checked cursor.
func GetSequence(cursor uint64) uint64 {
	if !IsChecked(cursor) {
		return cursor
	}
	return (cursor - minChecked) >> checksumBits
}
