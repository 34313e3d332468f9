package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/outcomecursor"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBatchesOfLargeBlocksHaveEachOutcomeOnce(t *testing.T) {
	var blocks []*historypb.Block
	var expected, actual []string
	result := make([]byte, 60_000)
	for index, outcomeCount := range []int{200, 0, 3, 150, 1} {
		block := &historypb.Block{Sequence: uint64(index + 1)}
		for range outcomeCount {
			id := fmt.Sprint(len(expected))
			expected, block.Outcomes = append(expected, id), append(block.Outcomes, &historypb.Outcome{Id: id, Result: result})
		}
		blocks = append(blocks, block)
	}
	for position := (outcomecursor.Position{}); len(actual) < len(expected); {
		batch, err := backend{&node{}}.convertBlocks(position, blocks[outcomecursor.GetSequence(position.BlockCursor):], false)
		testkit.RequireNoError(t, err)
		byteCount := (&reprisev1.OutcomeBatch{Transactions: batch.transactions}).SizeVT()
		if byteCount > maxOutcomeBatchBytes || batch.end.GetCursor() <= position.GetCursor() {
			t.Fatalf("the batch from %v to %v has %d bytes", position, batch.end, byteCount)
		}
		for _, transaction := range batch.transactions {
			actual = append(actual, transaction.Id)
		}
		position = batch.end
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the batches have the IDs %q, expected %q", actual, expected)
	}
}
