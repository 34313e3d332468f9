package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestKnownIssueReplayCheckMissesTheLastEntries(t *testing.T) {
	runKnownIssue(t, rareSnapshots, func(s *scenario, isCrashImmediate bool) error {
		accounts := s.commitAfterSnapshots()
		if !isCrashImmediate {
			s.World.RunFor(500 * time.Millisecond)
		}
		s.plantDefect(simulator.StorageDefect{LostAccount: accounts[0]})
		for _, node := range s.ListNodes() {
			node.Crash()
		}
		hasLeader := s.World.RunUntil(func() bool { return s.FindLeader(0) != nil }, 10*time.Second)
		s.removeDefect()
		if hasLeader {
			return fmt.Errorf("a leader serves a state whose replay has lost account %q", accounts[0])
		}
		return nil
	})
}
