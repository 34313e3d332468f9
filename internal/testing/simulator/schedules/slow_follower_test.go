package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestSlowResponsiveFollowerDelaysOnlyTheFirstCommits(t *testing.T) {
	const taskDuration, maxDelay, detectionCount = 200 * time.Millisecond, 80 * time.Millisecond, 2
	for _, interval := range []time.Duration{0, 3 * time.Second} {
		runSchedule(t, fmt.Sprint("interval ", interval), simulator.Options{}, func(s *scenario) {
			// measureDelay returns by how much a commit follows the replays of the majority.
			measureDelay := func(slowTaskDuration time.Duration) time.Duration {
				s.World.RunFor(interval)
				key := s.newName("key", 0)
				id, followers := s.startSuspended(0, newReceive(key)), s.listPeers(s.FindLeader(0))
				for _, follower := range followers {
					follower.TaskDuration = taskDuration
				}
				followers[0].TaskDuration = slowTaskDuration
				s.WaitForResult(s.Send(newMessage(script.JobsChannel, key, "proof")))
				startTime := s.World.Now()
				s.runUntil("the transaction has ended", func() bool { return s.findOpen(0, id) == nil })
				delay := s.World.Now() - startTime - taskDuration
				s.setTaskDuration(0)
				s.requireOutcome(id, committed)
				return delay
			}
			for index := range 5 {
				delay := measureDelay(3 * taskDuration)
				s.require(index < detectionCount || delay <= maxDelay, "commit %d is %v behind the majority, expected at most %v", index, delay, maxDelay)
			}
			s.World.RunFor(3 * time.Second)
			measureDelay(taskDuration)
			delay := measureDelay(2*taskDuration - maxDelay/2)
			s.require(delay > maxDelay, "a commit has waited only %v for a follower that is healthy again", delay)
		})
	}
}
