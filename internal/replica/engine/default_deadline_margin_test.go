package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// advanceHours advances the log time and the monotonic time of group 0 by hourCount hours. All entries have margin.
func (c *cluster) advanceHours(hourCount int, margin time.Duration) {
	for hour := range hourCount + 1 {
		if hour > 0 {
			c.time += time.Hour.Microseconds()
			c.next[0].ElapsedTime = time.Hour.Microseconds()
		}
		for isIdle := false; !isIdle; isIdle = c.next[0].SizeVT() == 0 {
			c.next[0].LatestTime = c.time + margin.Microseconds()
			c.runRound()
		}
	}
}

func newSleepStep(firstID uint32, hourCounts ...int64) *enginepb.Step {
	step := &programpb.Step{}
	for index, hourCount := range hourCounts {
		step.Operations = append(step.Operations,
			&programpb.Operation{Id: firstID + uint32(index), Kind: operationSelect, Timeout: hourCount * time.Hour.Microseconds()})
	}
	return &enginepb.Step{Progress: wire.Encode(step)}
}

// startParallelSleeps returns a cluster whose next entry starts the transaction "sleeping", which has no further step.
func startParallelSleeps(t *testing.T, hourCounts ...int64) *cluster {
	c := newOrderingCluster(t, 1)
	c.executeStep = func(*Transaction) []byte { return nil }
	c.next[0].Starts = []*enginepb.Start{{Id: "sleeping", Deployment: 1, Step: newSleepStep(0, hourCounts...)}}
	return c
}

func requireDeadlineAfterHours(t *testing.T, c *cluster, hourCount int, margin time.Duration) {
	t.Helper()
	c.advanceHours(hourCount-1, margin)
	if _, isOpen := c.states[0].FindTransactionNumber("sleeping"); !isOpen {
		t.Fatalf("the transaction has ended within %d hours, expected %d", hourCount-1, hourCount)
	}
	c.advanceHours(1, margin)
	c.requireOutcome("sleeping", abortcode.Deadline)
	c.requireNoLeak()
}

func TestMarginDoesNotChangeTheDefaultDeadline(t *testing.T) {
	for _, margin := range []time.Duration{0, 2 * time.Hour, 192 * time.Hour, 10_000 * time.Hour} {
		for expectedHourCount, hourCounts := range map[int][]int64{168: {1, 1, 1}, 368: {200, 200, 200}, 468: {300, 200, 1}} {
			t.Run(fmt.Sprint(margin, hourCounts), func(t *testing.T) {
				requireDeadlineAfterHours(t, startParallelSleeps(t, hourCounts...), expectedHourCount, margin)
			})
		}
	}
}

func TestShortWaitWithMarginKeepsAnExtendedDeadline(t *testing.T) {
	const margin = 10_000 * time.Hour
	c := startParallelSleeps(t, 300, 1)
	c.advanceHours(0, 0)
	c.executeStep = func(*Transaction) []byte {
		c.executeStep = func(*Transaction) []byte { return nil }
		return newSleepStep(2, 1).Progress
	}
	c.advanceHours(1, margin)
	number, _ := c.states[0].FindTransactionNumber("sleeping")
	if c.states[0].FindTransaction(number).FindPending(2) == nil {
		t.Fatal("operation 2 is not pending")
	}
	requireDeadlineAfterHours(t, c, 467, margin)
}

func TestDefaultDeadlineWithMarginFollowsALaterWait(t *testing.T) {
	for _, margin := range []time.Duration{4 * time.Hour, 10_000 * time.Hour} {
		c := newOrderingCluster(t, 1)
		c.startTransaction("contract", "receive", waitInput{Sleep: time.Hour, Keys: []string{"key"}, Timeout: 168 * time.Hour}, 0)
		c.advanceHours(0, margin)
		c.advanceHours(171, 0)
		c.requireOutcome("contract", "timeout")
		c.requireNoLeak()
	}
}
