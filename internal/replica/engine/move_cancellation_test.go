package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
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
