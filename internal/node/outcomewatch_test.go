package node

import (
	"math"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

func TestGetBlockIgnoresLostLeadership(t *testing.T) {
	watch := &outcomeWatch{notified: make(chan struct{})}
	close(watch.notified)
	// A lost leadership notifies with nil, which decodes as block 0. That is the successor of this cursor.
	if blocks := watch.getBlock(math.MaxUint64, false); blocks != nil {
		t.Errorf("getBlock returned %v for a nil block, expected nil", blocks)
	}
	watch.encodedBlock = wire.Encode(&historypb.Block{Sequence: 8})
	if blocks := watch.getBlock(7, false); len(blocks) != 1 || blocks[0].Sequence != 8 {
		t.Errorf("getBlock returned %v for the cursor 7, expected block 8", blocks)
	}
}
