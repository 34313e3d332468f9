package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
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

// The waiter is listed for its lock, so the start of its wait is diverted while the publication's copy is not.
// From round 4 on, the move freezes the transaction before its wait begins.
func TestWaiterOfAThirdGroupGetsAPublicationThatExpiresDuringAMove(t *testing.T) {
	const source, target, home = 0, 1, 2
	for startRound := range 4 {
		for stallRound := 4; stallRound < 7; stallRound++ {
			c := newPlacementCluster(t, 3)
			lockedKey, startKey, topicKey := c.findKey("locked", source), c.findKey("start", home), c.findKey("topic", target)
			id := c.runBody(home, func(tx *reprise.Tx) error {
				_, err := legLocks.GetManyForUpdate(tx, lockedKey)
				if err != nil {
					return err
				}
				orderChannel.Key(startKey).Receive(tx)
				return newReceiverBody(keyspace.Topic, topicKey, 10*time.Minute, "publisher")(tx)
			})
			c.requestMoves(map[int]int{keyspace.GetTransactionShard(lockedKey): target})
			for round := 0; round <= stallRound; round++ {
				if round == startRound {
					c.sendOrder(keyspace.Channel, startKey, "starter")
				}
				c.time += 20 * time.Millisecond.Microseconds()
				c.runRound()
			}
			c.isCutOff[source] = true
			c.advanceTime(time.Second)
			c.sendMessage(keyspace.NewAddress(keyspace.Topic, "orders", topicKey), "publisher", 100*time.Millisecond.Microseconds())
			c.advanceTime(2 * time.Second)
			clear(c.isCutOff)
			c.advanceTime(time.Minute)
			if outcome := c.outcomes[id]; outcome != "committed" {
				t.Errorf("with the start in round %d and the stall after round %d, the outcome is %q, expected committed", startRound, stallRound, outcome)
			}
		}
	}
}
