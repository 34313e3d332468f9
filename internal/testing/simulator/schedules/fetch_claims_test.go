package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// A change of leader gives each claimed request an unknown outcome, and a stopping leader sends all that it has claimed.
func TestRequestIsClaimedOnlyForAFreeSlot(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		const transactionCount, maxConcurrency = 60, 2
		s.WaitForLeader(0)
		for _, node := range s.GetGroup(0) {
			node.SetDiskDelay(5 * time.Millisecond) // A claim then takes about as long as an attempt.
		}
		var inFlightCount, sentCount int
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			switch stage {
			case simulator.FetchSending:
				inFlightCount++
				sentCount++
				s.require(inFlightCount <= maxConcurrency, "%d requests are in flight", inFlightCount)
			case simulator.FetchDelivered:
				inFlightCount--
			}
		}
		var ids []string
		for range transactionCount {
			ids = append(ids, s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint}))
		}
		for range 1000 {
			s.World.RunFor(5 * time.Millisecond)
			claimCount := 0
			for _, id := range ids {
				if open := s.findOpen(0, id); open != nil && len(open.Pending) > 0 && open.Pending[0].Claimed {
					claimCount++
				}
			}
			s.require(claimCount <= maxConcurrency, "%d requests are claimed for %d slots", claimCount, maxConcurrency)
		}
		s.Hooks.OnFetch = nil
		s.require(sentCount == transactionCount, "%d of %d requests were sent", sentCount, transactionCount)
	})
}
