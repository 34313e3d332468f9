package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

func TestStalledMoveRetainsOnlyThePublicationsOfItsWaiters(t *testing.T) {
	const source, target = 1, 2
	for _, owner := range []int{0, target} {
		c := newPlacementCluster(t, 3)
		awaitedKey := c.findKey("awaited", owner)
		id := c.runBody(source, newReceiverBody(keyspace.Topic, awaitedKey, time.Hour, "awaited"))
		c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): target})
		for c.states[owner].shared.GetMovePhase() < core.MoveDraining {
			c.time += 20 * time.Millisecond.Microseconds()
			c.runRound()
		}
		c.isCutOff[source] = true
		ttl := 100 * time.Millisecond.Microseconds()
		c.sendMessage(keyspace.NewAddress(keyspace.Topic, "orders", awaitedKey), "awaited", ttl)
		c.sendMessage(keyspace.NewAddress(keyspace.Topic, "orders", c.findKey("other", owner)), "other", ttl)
		c.advanceTime(2 * time.Minute)
		if state := c.states[owner]; state.shared.GetMovePhase() < core.MoveDraining || state.GetBufferedBytes("other") != 0 {
			t.Errorf("group %d has the move phase %v and %d bytes of expired publications without a waiter, expected an undecided move and 0",
				owner, state.shared.GetMovePhase(), state.GetBufferedBytes("other"))
		}
		clear(c.isCutOff)
		c.advanceTime(time.Minute)
		c.requireOutcome(id, "committed")
	}
}
