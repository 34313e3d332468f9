package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestWatermarkAdvancesInAnIdleGroupAndPassesNoUndeliveredOutcome(t *testing.T) {
	runSchedule(t, "watermark", simulator.Options{}, func(s *scenario) {
		var cursor, latestCursor uint64
		// Like a stream's heartbeats, the first call requests the confirmation that the second one reports.
		getWatermark := func() (watermark int64) {
			for range 2 {
				s.World.RunFor(2 * time.Second)
				s.runUntil("the group has a leader", func() bool { return s.FindLeader(0) != nil })
				leader, isAnswered := s.FindLeader(0), false
				leader.Post(0, func() {
					outcomes := leader.GetReplica().Outcomes
					watermark, latestCursor, isAnswered = outcomes.GetWatermark(cursor), outcomes.GetOutcomeCursor(), true
				})
				s.runUntil("the leader has answered", func() bool { return isAnswered })
			}
			return watermark
		}
		var idleWatermark int64
		for range 2 {
			endTime := s.requireOutcome(s.startScript(0), committed).GetEndTimeMicros()
			s.require(endTime >= idleWatermark, "an outcome ends at %d, below the earlier watermark %d", endTime, idleWatermark)
			watermark := getWatermark()
			s.require(watermark <= endTime, "the watermark %d passes an undelivered outcome at %d", watermark, endTime)
			cursor = latestCursor
			idleWatermark = getWatermark()
			s.require(idleWatermark > endTime, "the watermark %d has not passed the delivered outcome at %d", idleWatermark, endTime)
			s.FindLeader(0).LosePower()
		}
	})
}
