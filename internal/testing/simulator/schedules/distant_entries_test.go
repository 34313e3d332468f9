package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// Each message is a packet, and those are most of a leader's load on separate machines.
func TestMessagesOfALoadedDistantLeader(t *testing.T) {
	const startInterval, maxMessagesPerSecond = 200 * time.Microsecond, 6000
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.World.SetTiming(simulation.Timing{})
		s.setRoundTrips(1600 * time.Microsecond)
		s.setLogDelays(700 * time.Microsecond)
		s.World.RunFor(2 * time.Second)
		runLoad := func(duration time.Duration) {
			for range duration / startInterval {
				s.startScript(0)
				s.World.RunFor(startInterval)
			}
		}
		runLoad(200 * time.Millisecond)
		leader, messageCount := s.FindLeader(0), 0
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			if message.From == leader.ID || message.To == leader.ID {
				messageCount++
			}
			return true
		})
		runLoad(time.Second)
		s.t.Logf("%d messages", messageCount)
		s.require(messageCount <= maxMessagesPerSecond, "the leader has %d messages per second, expected at most %d", messageCount, maxMessagesPerSecond)
	})
}
