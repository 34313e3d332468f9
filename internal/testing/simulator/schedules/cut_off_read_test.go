package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestReadThroughCutOffFollowerFailsQuickly(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		account, follower := s.createAccount(0, 100), s.listPeers(s.FindLeader(0))[0]
		s.World.Isolate(follower.ID)
		for _, maxDuration := range []time.Duration{1100 * time.Millisecond, 700 * time.Millisecond} {
			startTime := s.World.Now()
			err := s.waitForRead(s.readOnce(follower, account)).err
			duration := s.World.Now() - startTime
			s.require(err.GetCode() == reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE && duration <= maxDuration,
				"the read ends with {%v} after %v, expected unavailable within %v", err, duration, maxDuration)
		}
		s.World.Heal()
		s.World.RunFor(time.Second)
		err := s.waitForRead(s.readOnce(follower, account)).err
		s.require(err == nil, "the read fails with {%v} after the partition", err)
	})
}
