package outcomecursor

import "github.com/gendry-freight/reprise/internal/format/pb/historypb"

const (
	// maxPartBytes keeps a part of several outcomes well below 4 MiB in the API, which repeats an audit's effects.
	maxPartBytes = 1 << 20
	// outcomeOverheadBytes allows for the fields that the API adds to each outcome.
	outcomeOverheadBytes = 128
)

// Position is a position in the outcome stream that may be inside a block.
//
// Its cursor is the sum of the two fields, which lies between the checked cursors of two blocks. Only the end of a part
// is a valid offset, so a foreign cursor still matches with a probability of about one in a million.
type Position struct {
	// BlockCursor is the checked cursor that follows the last complete block.
	BlockCursor uint64
	// Offset is the number of outcomes of the next block that precede the position.
	Offset int
}

// NewPosition returns the position of cursor, which is not below blockCursor.
func NewPosition(blockCursor, cursor uint64) Position {
	return Position{blockCursor, int(cursor - max(blockCursor, minChecked))}
}

// GetCursor returns the cursor of p.
func (p Position) GetCursor() uint64 {
	if p.Offset == 0 {
		return p.BlockCursor
	}
	return max(p.BlockCursor, minChecked) + uint64(p.Offset)
}

// ListPartOffsets returns the ascending offsets inside block at which a batch may end. Most blocks have none.
func ListPartOffsets(block *historypb.Block, includeAudit bool) (offsets []int) {
	partBytes := 0
	for index, outcome := range block.Outcomes {
		byteCount := outcome.SizeVT() + outcomeOverheadBytes
		if includeAudit && index < len(block.Audits) {
			byteCount += len(block.Audits[index])
		}
		if index > 0 && partBytes+byteCount > maxPartBytes {
			offsets, partBytes = append(offsets, index), 0
		}
		partBytes += byteCount
	}
	return offsets
}
