package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// One follower returns with its disk and one without, at the beginning of the wake-up.
func TestFollowersCatchUpDuringAWakeUp(t *testing.T) {
	const downtime, maxWakeDuration, maxCatchUpDuration = 2 * time.Second, 1200 * time.Millisecond, 4 * time.Second
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids := s.startBurst(1000, burstSubscription)
		s.setApplyDurations(300*time.Microsecond, 0)
		followers := s.listPeers(s.FindLeader(0))[:2]
		for _, follower := range followers {
			follower.HoldDown(downtime)
			follower.Crash()
		}
		followers[0].WipeDisk()
		testkit.RequireNoError(s.t, s.runOrdinaryLoad(ordinaryInterval, time.Second, s.newTimeCondition(downtime)))

		startTime, hasCaughtUp := s.World.Now(), false
		s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) {
			for _, decision := range entry.Decisions {
				hasCaughtUp = hasCaughtUp || decision.Attesters == 1<<platform.GroupSize-1
			}
		}
		s.Publish(newMessage(script.NewsTopic, burstKey, "publication"))
		testkit.RequireNoError(s.t, s.runOrdinaryLoad(ordinaryInterval, maxOrdinaryLatency, s.newOutcomeCondition(ids)))
		s.requireDurationSince(startTime, maxWakeDuration)
		if !hasCaughtUp {
			testkit.RequireNoError(s.t, s.runOrdinaryLoad(ordinaryInterval, maxOrdinaryLatency, func() bool { return hasCaughtUp }))
		}
		s.requireDurationSince(startTime, maxCatchUpDuration)
	})
}
