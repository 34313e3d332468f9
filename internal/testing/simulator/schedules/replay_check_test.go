package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestReplayCheckCoversTheLastAcknowledgment(t *testing.T) {
	for name, stopNode := range map[string]func(*simulator.Node){"crash": (*simulator.Node).Crash, "power loss": (*simulator.Node).LosePower} {
		runSchedule(t, name, rareSnapshots, func(s *scenario) {
			accounts := s.commitAfterSnapshots()
			s.plantDefect(simulator.StorageDefect{LostAccount: accounts[0]})
			for _, node := range s.ListNodes() {
				stopNode(node)
			}
			s.require(!s.World.RunUntil(func() bool { return s.FindLeader(0) != nil }, 70*time.Second), "a leader serves another state")
			s.removeDefect()
			s.requireBalances(accounts, 70, 30)
		})
	}
}
