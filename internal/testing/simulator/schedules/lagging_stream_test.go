package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestLaggingOutcomeStreamWaitsOnlyForUnconfirmedBlocks(t *testing.T) {
	// The second batch must end before the last block, whatever the size of the blocks.
	const count = 5000
	runSchedule(t, "stream", simulator.Options{}, func(s *scenario) {
		s.startBurst(count, burstSubscription)
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
		s.runUntil("all have ended", func() bool { return s.Checker.GetOutcomeCount(0) == count })
		s.World.RunFor(settleTime)
		leader, cursor, outcomeCount := s.FindLeader(0), uint64(0), 0
		readBatch := func() (isAnswered bool) {
			previousCursor := cursor
			leader.Post(0, func() {
				leader.GetReplica().Outcomes.ReadOutcomes(cursor, false, func(blocks []*historypb.Block, _ *request.Error) {
					for _, block := range blocks {
						cursor, outcomeCount = block.Sequence, outcomeCount+len(block.Outcomes)
					}
				})
			})
			s.World.RunUntil(func() bool { return cursor > previousCursor }, 500*time.Millisecond)
			return cursor > previousCursor
		}
		s.require(readBatch() && outcomeCount < count/3, "the first batch is absent, or has a third of the %d outcomes", count)

		s.World.SetMessageFilter(func(message simulation.Message) bool { return decodeFrame(message).Confirmation == nil })
		s.startScript(0)
		s.runUntil("an unconfirmed outcome exists", func() bool { return s.Checker.GetOutcomeCount(0) > count })
		firstCount := outcomeCount
		for readBatch() {
		}
		s.require(outcomeCount > firstCount, "the second batch waits for the confirmation of a later entry")
		s.require(outcomeCount <= count, "the stream has delivered an unconfirmed outcome")
		s.World.SetMessageFilter(nil)
		heldCursor := cursor
		s.runUntil("the waiting batch arrives", func() bool { return cursor > heldCursor })
		for readBatch() {
		}
		s.require(outcomeCount == count+1, "the stream has %d outcomes, expected %d", outcomeCount, count+1)
	})
}
