package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The home asks in every entry under the source's latest floor, as no correct leader does during a move.
func TestMovedCounterLeavesNoIntentInItsSource(t *testing.T) {
	c := newCluster(t, 3)
	key := c.findKey("carrier", 1)
	c.checksInvariants, c.next[0].ResetsIntents = true, true
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(key): 2})
	source, maxCount := c.states[1], 0
	for c.runRound(); c.hasUnfinishedMove(); c.runRound() {
		c.time++
		maxCount = max(maxCount, source.GetIntentCount())
		c.next[1].IntentRequests = []*enginepb.IntentRequest{{Id: source.GetStream(0).ReceivedIntentFloor, Addresses: [][]byte{getCounterAddress(key)}}}
	}
	if count := source.GetIntentCount(); count != 0 || maxCount != 1 {
		t.Fatalf("the source has %d intents and has had %d, expected 0 and 1", count, maxCount)
	}
}
