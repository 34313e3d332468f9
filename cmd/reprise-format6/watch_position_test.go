package main

import (
	"testing"

	"github.com/gendry-freight/reprise/client"
)

func TestWatchFindsItsOffsetInShorterBatches(t *testing.T) {
	outcomes := []client.Transaction{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}}
	// Without the last outcomes, the history is that of a restore.
	for expectedOffset, lastBatch := range map[int][]client.Transaction{3: outcomes[2:], 0: nil} {
		var position watchPosition
		position.setOffset(outcomes[:3])
		if position.addBatch(nil) || position.addBatch(outcomes[:2]) || !position.addBatch(lastBatch) {
			t.Fatalf("addBatch does not wait for exactly the batch %v", lastBatch)
		}
		if offset := position.findOffset(position.received); offset != expectedOffset {
			t.Errorf("the offset is %d, expected %d", offset, expectedOffset)
		}
	}
}
