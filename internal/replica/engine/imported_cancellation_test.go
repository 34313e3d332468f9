package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// sendBehindPendingCancellation returns the outcome of a transaction whose last message follows its cancellation, while
// that awaits a step.
func sendBehindPendingCancellation(t *testing.T, convertsState bool) (outcome string) {
	c := newPlacementCluster(t, 2)
	earlierKey, laterKey := c.findKey("earlier", 0), c.findKey("later", 0)
	id := c.runBody(0, func(tx *reprise.Tx) error {
		orderChannel.Key(earlierKey).Receive(tx)
		orderChannel.Key(laterKey).Receive(tx)
		return nil
	})
	var withheldSteps []*enginepb.Step
	runRoundsWithoutSteps := func() {
		for range 4 {
			c.time += time.Millisecond.Microseconds()
			c.runRound()
			withheldSteps, c.next[0].Steps = append(withheldSteps, c.next[0].Steps...), nil
		}
	}
	c.sendOrder(keyspace.Channel, earlierKey, "sender")
	c.next[0].Cancellations = []string{id}
	runRoundsWithoutSteps()
	c.sendOrder(keyspace.Channel, laterKey, "sender")
	runRoundsWithoutSteps()
	c.requireOutcome(id, "")
	c.next[0].Steps = withheldSteps
	if convertsState {
		c.convertStates(func(*exportpb.Batch) {})
	}
	c.advanceTime(time.Second)
	return c.outcomes[id]
}

func TestKnownIssueConversionOrdersALaterMessageBeforeACancellation(t *testing.T) {
	if outcome := sendBehindPendingCancellation(t, false); outcome != abortcode.Cancelled {
		t.Fatalf("the outcome without a conversion is %q, expected %q", outcome, abortcode.Cancelled)
	}
	var violation error
	if sendBehindPendingCancellation(t, true) == "committed" {
		violation = errors.New("the transaction has committed with a message that followed its cancellation")
	}
	testkit.ExpectFailure(t, violation)
}
