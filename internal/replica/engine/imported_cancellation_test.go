package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

// stepWithholder runs rounds in which no step is applied.
type stepWithholder struct {
	placementCluster
	steps map[int][]*enginepb.Step
}

func newStepWithholder(c placementCluster) stepWithholder {
	return stepWithholder{c, map[int][]*enginepb.Step{}}
}

func (w stepWithholder) runRounds(count int) {
	for range count {
		w.time += time.Millisecond.Microseconds()
		w.runRound()
		for group, next := range w.next {
			w.steps[group], next.Steps = append(w.steps[group], next.Steps...), nil
		}
	}
}

func (w stepWithholder) moveKey(key string, target int) {
	for w.requestMoves(map[int]int{keyspace.GetTransactionShard(key): target}); w.hasUnfinishedMove(); {
		w.runRounds(1)
	}
	w.runRounds(4)
}

func (w stepWithholder) releaseSteps() {
	for group, next := range w.next {
		next.Steps = w.steps[group]
	}
}

// The cancellation has the cut of owner, and awaits a step during the conversion.
func testCancellationAcrossConversion(t *testing.T, kind keyspace.Kind, owner int, isMessageEarlier bool) {
	c := newStepWithholder(newPlacementCluster(t, 2))
	firstKey, secondKey := c.findKey("first", owner), c.findKey("second", owner)
	id := c.runBody(0, func(tx *reprise.Tx) error {
		orderChannel.Key(firstKey).Receive(tx)
		getOrderReceiver(kind, secondKey).Receive(tx)
		return nil
	})
	expected := "committed"
	if isMessageEarlier {
		c.sendOrder(kind, secondKey, "sender")
	}
	c.sendOrder(keyspace.Channel, firstKey, "sender")
	c.next[0].Cancellations = []string{id}
	c.runRounds(4)
	if !isMessageEarlier {
		expected = abortcode.Cancelled
		c.sendOrder(kind, secondKey, "sender")
	}
	c.runRounds(4)
	c.requireOutcome(id, "")
	c.convertStates(func(*exportpb.Batch) {})
	c.advanceTime(time.Second)
	c.requireOutcome(id, expected)
}

func TestConversionKeepsTheOrderOfMessagesAndACancellation(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for _, isMessageEarlier := range []bool{true, false} {
			t.Run(fmt.Sprintf("kind=%v,isMessageEarlier=%t", kind, isMessageEarlier), func(t *testing.T) {
				testCancellationAcrossConversion(t, kind, 0, isMessageEarlier)
				testCancellationAcrossConversion(t, kind, 1, isMessageEarlier)
			})
		}
	}
}
