package schedules

import (
	"testing"
	"time"
)

func TestFollowersWithFastClocksServeBackups(t *testing.T) {
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		followers := s.listPeers(s.WaitForLeader(0))
		followers[0].SetClockOffset(2 * time.Minute)
		followers[1].SetClockOffset(2 * time.Minute)
		for range 20 {
			s.World.RunFor(settleTime)
			backup := s.BeginBackup(func(int) time.Duration { return 0 })
			s.WaitUntil("group 0 has a checkpoint", func() bool { return backup.Checkpoints[0] != nil })
		}
	})
}
