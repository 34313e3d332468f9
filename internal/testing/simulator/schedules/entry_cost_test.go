package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestRaftMessagesOfAnEntryUnderLoad(t *testing.T) {
	// Four appends, their acknowledgments, and the commit for the follower that attests the entry's fetches.
	const minMessageCount, maxMessageCount = 9, 10.5
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.World.SetTiming(simulation.Timing{})
		entryCount, messageCount := 0, 0
		s.Hooks.OnProposal = func(*simulator.Node, *enginepb.Entry) { entryCount++ }
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			if message.Channel == platform.ChannelConsensus {
				messageCount++
			}
			return true
		})
		leader := s.FindLeader(0)
		for index := range 2000 {
			if index == 1000 {
				entryCount, messageCount = 0, 0 // The burst of unpaced entries has ended.
			}
			s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(s.newName("load", 0), 0)}})
			s.World.RunFor(125 * time.Microsecond)
		}
		mean := float64(messageCount) / float64(entryCount)
		s.t.Logf("%d entries with %.1f messages each", entryCount, mean)
		s.require(mean <= maxMessageCount, "an entry takes %.1f messages, expected about %d", mean, minMessageCount)
	})
}
