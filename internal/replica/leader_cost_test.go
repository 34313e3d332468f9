package replica

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOfTwoReplicasAtMostOneGainsByAHandover(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawDuration := func() time.Duration { return time.Duration(random.Int64N(int64(time.Second))) >> random.IntN(32) }
	drawCost := func() leaderCost {
		return leaderCost{
			processorDelay: processorDelay{random.Uint32N(101), drawDuration()}, shortestWriteDuration: drawDuration(), latestWriteDuration: drawDuration(),
			majorityRoundTrip: drawDuration(), distance: drawDuration(), isPreferred: random.IntN(2) == 0, reachesZone: random.IntN(2) == 0,
		}
	}
	for range 100_000 {
		first, second := drawCost(), drawCost()
		if sum := first.estimateHandoverGain(second).getTotal() + second.estimateHandoverGain(first).getTotal(); sum > -2*handoverMargin {
			t.Fatalf("a handover from %+v to %+v and back gains %v, expected at most %v", first, second, sum, -2*handoverMargin)
		}
	}
}

func TestBusyLeaderIsNotTakenForADistantOne(t *testing.T) {
	busy, idle := leaderCost{distance: 2200 * time.Microsecond}, leaderCost{distance: 200 * time.Microsecond}
	if gain := busy.estimateHandoverGain(idle); gain.getTotal() > 0 {
		t.Fatalf("the gain is %+v, expected none", gain)
	}
}
