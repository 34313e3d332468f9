package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestAbortWaitsForTheArchiveUnlessThatHasFailed(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		requireAbortDuration := func(minDuration, maxDuration time.Duration) {
			startTime := s.World.Now()
			s.requireOutcome(s.startScript(0, script.Instruction{Kind: script.KindFail}), "requested_failure")
			duration := s.World.Now() - startTime
			s.require(duration >= minDuration && duration <= maxDuration, "the abort takes %v, expected %v to %v", duration, minDuration, maxDuration)
		}
		s.World.RunFor(2 * time.Second)
		requireAbortDuration(0, proposals.MaxAbortDelay/2)
		s.Archive.IsUnreachable = func(*simulator.Node) bool { return true }
		requireAbortDuration(proposals.MaxAbortDelay, proposals.MaxAbortDelay+100*time.Millisecond)
		s.Archive.IsUnreachable = nil
	})
}
