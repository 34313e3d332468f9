package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestRequestIsClaimedBeforeItsSlotIsFree(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		const transactionCount, maxConcurrency = 60, 2
		s.WaitForLeader(0)
		for _, node := range s.GetGroup(0) {
			node.SetDiskDelay(5 * time.Millisecond) // A claim then takes about as long as an attempt.
		}
		var inFlightCount, sentCount, immediateCount int
		var replyTime time.Duration
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			switch stage {
			case simulator.FetchSending:
				inFlightCount++
				sentCount++
				s.require(inFlightCount <= maxConcurrency, "%d requests are in flight", inFlightCount)
				if s.World.Now()-replyTime < time.Millisecond {
					immediateCount++
				}
			case simulator.FetchDelivered:
				inFlightCount--
				replyTime = s.World.Now()
			}
		}
		for range transactionCount {
			s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint})
		}
		s.World.RunFor(5 * time.Second)
		s.Hooks.OnFetch = nil
		s.require(sentCount == transactionCount && immediateCount > sentCount/6,
			"%d of %d requests followed a reply without a log round", immediateCount, sentCount)
	})
}
