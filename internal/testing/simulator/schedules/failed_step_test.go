package schedules

import (
	"cmp"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestStepThatFailsOnlyOnTheLeaderAbortsNothing(t *testing.T) {
	for name, alteration := range map[string]simulator.Alteration{
		"crash": simulator.CrashingSteps, "rejection": simulator.RejectingSteps, "malformed": simulator.MalformedSteps,
	} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			key := s.newName("key", 0)
			resumed := s.startSuspended(0, newReceive(key))
			faulty := s.FindLeader(0)
			faulty.ExecutionAlteration = alteration
			s.Send(newMessage(script.JobsChannel, key, "proof"))
			started := s.startScript(0, s.newTallyCredit(0))
			s.runUntil("the leader hands over", func() bool {
				return !faulty.GetReplica().IsLeading() || s.GetOutcome(resumed) != nil
			})
			faulty.ExecutionAlteration = simulator.NoAlteration // As a follower it would dissent.
			s.requireOutcome(resumed, committed)
			s.requireOutcome(started, committed)
		})
	}
}

func TestStepThatFailsEverywhereAbortsDespiteLostChecks(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader, checkCount, firstID := s.FindLeader(0), 0, uint64(0)
		for _, node := range s.ListNodes() {
			node.ExecutionAlteration = simulator.CrashingSteps
		}
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			checks := decodeFrame(message).TaskChecks
			for _, check := range checks {
				// The client may repeat its start right after the abort, which begins another check.
				firstID = cmp.Or(firstID, check.Id)
				if check.Id == firstID {
					checkCount++
				}
			}
			return len(checks) == 0 || checkCount > 5
		})
		s.requireOutcome(s.startScript(0, s.newTallyCredit(0)), abortcode.WorkerCrash)
		s.require(s.FindLeader(0) == leader && checkCount == 6, "the leader has changed, or sent %d checks", checkCount)
	})
}
