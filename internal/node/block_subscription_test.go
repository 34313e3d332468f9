package node

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

func TestSubscriptionReturnsOnlyTheBlocksThatContinueTheCursor(t *testing.T) {
	for name, test := range map[string]struct {
		cursor              uint64
		published, expected []uint64
	}{
		"current":         {7, []uint64{8, 9}, []uint64{8, 9}},
		"ahead":           {9, []uint64{8, 9, 10}, []uint64{10}},
		"behind":          {6, []uint64{8}, nil},
		"gap":             {7, []uint64{8, 10}, []uint64{8}},
		"lost leadership": {7, nil, nil},
	} {
		s := &blockSubscription{ctx: t.Context(), encodedBlocks: make(chan []byte, maxSubscribedBlocks), lastSequence: 7}
		for _, sequence := range test.published {
			s.ReceiveBlock(wire.Encode(&historypb.Block{Sequence: sequence}))
		}
		s.EndSubscription()
		var sequences []uint64
		for _, block := range s.waitForBlocks(test.cursor, time.Now().Add(time.Hour)) {
			sequences = append(sequences, block.Sequence)
		}
		if !slices.Equal(sequences, test.expected) {
			t.Errorf("%s: the blocks are %v, expected %v", name, sequences, test.expected)
		}
	}
}

func TestFullSubscriptionRefusesBlocks(t *testing.T) {
	for blockBytes, expectedCount := range map[int]int{1: maxSubscribedBlocks, maxSubscribedBytes / 2: 2} {
		s, count := &blockSubscription{encodedBlocks: make(chan []byte, maxSubscribedBlocks)}, 0
		for s.ReceiveBlock(make([]byte, blockBytes)) {
			count++
		}
		if count != expectedCount {
			t.Errorf("%d blocks of %d bytes were accepted, expected %d", count, blockBytes, expectedCount)
		}
	}
}
