package groupview

import (
	"math"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// itemPosition is a block, and the number of its outcomes or copies that follow the item.
type itemPosition struct{ sequence, skipCount uint64 }

// copyRun is the copies of one origin from head back to tail. Their times do not increase in that direction.
type copyRun struct {
	origin             uint32
	head, tail         itemPosition
	headTime, tailTime int64
	// isOpen is set while the search has found no later run of origin.
	isOpen bool
	blocks blockWindow
}

// historyPosition is the position of a scan of the finished transactions, which goes backward.
type historyPosition struct {
	// time bounds that of every remaining transaction, unless clocks have differed by more than copyTimeMargin.
	time int64
	// own is the next outcome that has ended in this group.
	own itemPosition
	// searchSequence is the next block of the search for runs, or zero. searchTime is that of the previous one.
	searchSequence uint64
	searchTime     int64
	runs           []*copyRun
	// copySkipCount counts the listed IDs among the copies with the latest headTime.
	copySkipCount           uint64
	ownBlocks, searchBlocks blockWindow
}

const ownCoordinateCount, searchCoordinateCount, runCoordinateCount = 2, 3, 8

func (p *historyPosition) encodePosition() *reprisev1.ScanPosition {
	c := []uint64{p.own.sequence, p.own.skipCount}
	if p.searchSequence != 0 || len(p.runs) > 0 {
		c = append(c, p.searchSequence, uint64(p.searchTime), p.copySkipCount)
	}
	for _, r := range p.runs {
		var isOpen uint64
		if r.isOpen {
			isOpen = 1
		}
		c = append(c, uint64(r.origin), r.head.sequence, r.head.skipCount, r.tail.sequence, r.tail.skipCount, uint64(r.headTime), uint64(r.tailTime), isOpen)
	}
	return &reprisev1.ScanPosition{Order: -p.time, Coordinates: c, Complete: p.own.sequence == 0 && len(c) == ownCoordinateCount}
}

// decodePosition reports false if position has a wrong number of coordinates. Only a new scan uses listsCopies.
func (p *historyPosition) decodePosition(position *reprisev1.ScanPosition, listsCopies bool) bool {
	c := position.GetCoordinates()
	if len(c) == 0 {
		p.time, p.own.sequence = math.MaxInt64, math.MaxUint64
		if listsCopies {
			p.searchSequence, p.searchTime = math.MaxUint64, math.MaxInt64
		}
		return true
	}
	if len(c) < ownCoordinateCount {
		return false
	}
	p.time, p.own, c = -position.Order, itemPosition{c[0], c[1]}, c[ownCoordinateCount:]
	if len(c) >= searchCoordinateCount {
		p.searchSequence, p.searchTime, p.copySkipCount, c = c[0], int64(c[1]), c[2], c[searchCoordinateCount:]
	}
	for ; len(c) >= runCoordinateCount; c = c[runCoordinateCount:] {
		p.runs = append(p.runs, &copyRun{
			origin: uint32(c[0]), head: itemPosition{c[1], c[2]}, tail: itemPosition{c[3], c[4]}, headTime: int64(c[5]), tailTime: int64(c[6]), isOpen: c[7] != 0,
		})
	}
	return len(c) == 0
}

// BlockReader is replica.Inspector.ReadBlocksBackward.
type BlockReader func(lastSequence uint64, needsAudits func(*historypb.Block) bool) ([]*historypb.Block, error)

// blockWindow is the last result of a BlockReader.
type blockWindow []*historypb.Block

// getBlock returns the last block up to sequence, or an empty one with the sequence 0.
func (w *blockWindow) getBlock(read BlockReader, sequence uint64, needsAudits func(*historypb.Block) bool) (block *historypb.Block, err error) {
	if len(*w) > 0 && (*w)[0].Sequence-sequence < uint64(len(*w)) && sequence <= (*w)[0].Sequence {
		return (*w)[(*w)[0].Sequence-sequence], nil
	}
	*w, err = read(sequence, needsAudits)
	if len(*w) == 0 {
		return &historypb.Block{}, err
	}
	return (*w)[0], err
}
