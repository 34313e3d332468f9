package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// The cancellation gets the cut of target, and then awaits a step. Meanwhile the key of the next wait moves there from group 1.
// Its message either precedes the cancellation, or follows the move.
func testCancellationAcrossMove(t *testing.T, kind keyspace.Kind, target int, isMessageEarlier bool) {
	c := newPlacementCluster(t, 3)
	firstKey, movedKey := c.findKey("first", target), c.findKey("moved", 1)
	id := c.runBody(0, func(tx *reprise.Tx) error {
		orderChannel.Key(firstKey).Receive(tx)
		getOrderReceiver(kind, movedKey).Receive(tx)
		return nil
	})
	if isMessageEarlier {
		c.sendOrder(kind, movedKey, "sender")
		c.runUntilIdle()
	}
	var withheldSteps []*enginepb.Step
	runRoundWithoutSteps := func() {
		c.time += time.Millisecond.Microseconds()
		c.runRound()
		withheldSteps, c.next[0].Steps = append(withheldSteps, c.next[0].Steps...), nil
	}
	c.sendOrder(keyspace.Channel, firstKey, "sender")
	c.next[0].Cancellations = []string{id}
	for range 4 {
		runRoundWithoutSteps()
	}
	for c.requestMoves(map[int]int{keyspace.GetTransactionShard(movedKey): target}); c.hasUnfinishedMove(); {
		runRoundWithoutSteps()
	}
	expected := "committed"
	if !isMessageEarlier {
		expected = abortcode.Cancelled
		c.sendOrder(kind, movedKey, "sender")
		runRoundWithoutSteps()
	}
	c.requireOutcome(id, "")
	c.next[0].Steps = withheldSteps
	c.advanceTime(time.Second)
	c.requireOutcome(id, expected)
}

func TestCancellationOrdersTheMessagesOfAMovedKey(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for _, target := range []int{0, 2} {
			for _, isMessageEarlier := range []bool{true, false} {
				t.Run(fmt.Sprintf("kind=%v,target=%d,isMessageEarlier=%t", kind, target, isMessageEarlier), func(t *testing.T) {
					testCancellationAcrossMove(t, kind, target, isMessageEarlier)
				})
			}
		}
	}
}

// The cancellation has the cut of group 1, which then accepts the last message or has accepted it. Afterwards the shards move.
func TestMovesKeepTheOrderOfMessagesAndACancellation(t *testing.T) {
	type move struct {
		key    string
		target int
	}
	for name, moves := range map[string][]move{
		"the transaction":    {{"id", 2}},
		"the key":            {{"second", 2}},
		"the key, and back":  {{"second", 0}, {"second", 2}, {"second", 1}},
		"a granted key":      {{"first", 2}},
		"both, to one group": {{"id", 2}, {"second", 2}},
	} {
		for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
			for _, isMessageEarlier := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s,kind=%v,isMessageEarlier=%t", name, kind, isMessageEarlier), func(t *testing.T) {
					c := newStepWithholder(newPlacementCluster(t, 3))
					keys := map[string]string{"first": c.findKey("first", 1), "second": c.findKey("second", 1)}
					keys["id"] = c.runBody(0, func(tx *reprise.Tx) error {
						orderChannel.Key(keys["first"]).Receive(tx)
						getOrderReceiver(kind, keys["second"]).Receive(tx)
						return nil
					})
					expected := "committed"
					if isMessageEarlier {
						c.sendOrder(kind, keys["second"], "sender")
					}
					c.sendOrder(keyspace.Channel, keys["first"], "sender")
					c.next[0].Cancellations = []string{keys["id"]}
					c.runRounds(4)
					if !isMessageEarlier {
						expected = abortcode.Cancelled
						c.sendOrder(kind, keys["second"], "sender")
					}
					c.runRounds(4)
					for _, m := range moves {
						c.moveKey(keys[m.key], m.target)
					}
					c.requireOutcome(keys["id"], "")
					c.releaseSteps()
					c.advanceTime(time.Second)
					c.requireOutcome(keys["id"], expected)
				})
			}
		}
	}
}

// Group 1 has reported the first wait as blocked. A prepared message delays the report of group 2 until after the move.
func TestMoveKeepsTheCutsOfAnUnfinishedCheck(t *testing.T) {
	for _, movesTransaction := range []bool{true, false} {
		c := newStepWithholder(newPlacementCluster(t, 3))
		blockedKey, fencedKey, laterKey := c.findKey("blocked", 1), c.findKey("fenced", 2), c.findKey("later", 1)
		id := c.runBody(0, func(tx *reprise.Tx) error {
			tx.Select(orderChannel.Key(blockedKey), orderChannel.Key(fencedKey))
			orderChannel.Key(laterKey).Receive(tx)
			return nil
		})
		c.withholdDecisions = true
		sender := c.runBody(1, newSenderBody(keyspace.Channel, fencedKey, "sender"))
		c.next[0].Cancellations = []string{id}
		c.runRounds(4)
		c.sendOrder(keyspace.Channel, laterKey, "sender")
		if movesTransaction {
			c.moveKey(id, 1)
		} else {
			c.moveKey(blockedKey, 0)
		}
		c.requireOutcome(id, "")
		c.withholdDecisions = false
		c.certifyTransaction(sender)
		c.advanceTime(time.Second)
		c.requireOutcome(id, abortcode.Cancelled)
	}
}

// The topic moves from group 1 to group 2. The home has voted, but gets the cancellation before the decision.
func TestCancellationAwaitsThePublicationsOfATopicThatHasJustMoved(t *testing.T) {
	c := newPlacementCluster(t, 4)
	const home, source, target = 3, 1, 2
	key := c.findKey("key", source)
	id := c.runBody(home, func(tx *reprise.Tx) error {
		orderTopic.Key(key).Receive(tx)
		return nil
	})
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(key): target})
	for c.states[home].shared.GetMovePhase() != core.MoveExported {
		c.time += time.Millisecond.Microseconds()
		c.runRound()
	}
	c.isCutOff[home] = true
	c.advanceTime(100 * time.Millisecond)
	c.sendOrder(keyspace.Topic, key, "sender")
	c.runUntilIdle()
	c.next[home].Cancellations = []string{id}
	c.runUntilIdle()
	c.isCutOff[home], c.isCutOff[target] = false, true
	c.advanceTime(100 * time.Millisecond)
	clear(c.isCutOff)
	c.advanceTime(time.Second)
	c.requireOutcome(id, "committed")
}
