package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestKnownIssueSlowResponsiveFollowerDelaysEveryCommit(t *testing.T) {
	const taskDuration, maxDelay, commitCount = 200 * time.Millisecond, 80 * time.Millisecond, 5
	runKnownIssue(t, simulator.Options{}, func(s *scenario, hasSlowFollower bool) error {
		minDelay := time.Hour
		for index := range commitCount {
			key := fmt.Sprint("key", index)
			id, followers := s.startSuspended(0, newReceive(key)), s.listPeers(s.FindLeader(0))
			for _, follower := range followers {
				follower.TaskDuration = taskDuration
			}
			if hasSlowFollower {
				followers[0].TaskDuration = 3 * taskDuration
			}
			s.WaitForResult(s.Send(newMessage(script.JobsChannel, key, "proof")))
			startTime := s.World.Now()
			s.runUntil("the transaction has ended", func() bool { return s.findOpen(0, id) == nil })
			minDelay = min(minDelay, s.World.Now()-startTime-taskDuration)
			s.setTaskDuration(0)
			s.requireOutcome(id, committed)
		}
		if minDelay > maxDelay {
			return fmt.Errorf("each of %d commits is at least %v behind the majority, expected at most %v", commitCount, minDelay, maxDelay)
		}
		return nil
	})
}
