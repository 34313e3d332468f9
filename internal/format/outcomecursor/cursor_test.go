package outcomecursor

import (
	"math"
	"testing"

	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
)

func TestCheckedCursorsAscendAboveEveryPlainCursor(t *testing.T) {
	previous := uint64(hashindex.MaxSequence)
	if IsChecked(previous) || GetSequence(previous) != previous {
		t.Fatalf("the highest sequence %d is not a plain cursor", previous)
	}
	for _, sequence := range []uint64{1, 2, 8_000_000_000, maxSequence} {
		for _, hash := range []uint64{0, math.MaxUint64} {
			cursor := NewChecked(sequence, hash)
			if !IsChecked(cursor) || GetSequence(cursor) != sequence || cursor <= previous || cursor > math.MaxInt64 {
				t.Errorf("block %d has the cursor %d with sequence %d, after %d",
					sequence, cursor, GetSequence(cursor), previous)
			}
			previous = cursor
		}
	}
}

func TestStoredCursorKeepsItsEncoding(t *testing.T) {
	if cursor := NewChecked(3, 0xabcdef12); cursor != 0x1000003def12 {
		t.Errorf("cursor = %#x, expected 0x1000003def12", cursor)
	}
}
