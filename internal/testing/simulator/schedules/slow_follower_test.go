package schedules

import (
	"fmt"
	"math/bits"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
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

// A follower attests before its own log has the entry, so no commit waits for the whole delay.
func TestKnownIssueOneSlowLogRaisesTheMedianLatency(t *testing.T) {
	const logDelay = 15 * time.Millisecond
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		follower := s.listPeers(s.waitForSettledLeader())[0]
		healthy := s.measureLatencies(func(int) {})
		follower.SetLogDelay(logDelay)
		s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) {
			for _, decision := range entry.Decisions {
				s.require(decision.Attesters == 1<<platform.GroupSize-1, "a decision has the attesters %05b, expected all", decision.Attesters)
			}
		}
		delayed, median := s.measureLatencies(func(int) {}), len(healthy)/2
		s.Hooks.OnProposal = nil
		s.t.Logf("median %v, against %v without the delay", delayed[median], healthy[median])
		var err error
		if delayed[median] >= healthy[median]+logDelay/3 {
			err = fmt.Errorf("one slow log raises the median latency from %v to %v", healthy[median], delayed[median])
		}
		s.require(delayed[median] <= healthy[median]+logDelay/3, "%v", err)
		testkit.ExpectFailure(s.t, err)
	})
}

func TestSlowFollowerIsNotSelectedToAttestFetches(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		follower := s.listPeers(s.waitForSettledLeader())[0]
		follower.TaskDuration = 6 * time.Millisecond
		s.measureLatencies(func(int) {})
		var selectedSlots uint32
		s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) { selectedSlots |= entry.FetchAttesters }
		latencies := s.measureLatencies(func(int) {})
		s.Hooks.OnProposal = nil
		s.t.Logf("median %v, p90 %v", latencies[len(latencies)/2], latencies[len(latencies)*9/10])
		s.require(selectedSlots&(1<<follower.ID.Slot) == 0 && bits.OnesCount32(selectedSlots) == platform.GroupSize-2,
			"the slots %05b have attested fetches, expected all followers but %v", selectedSlots, follower.ID)
	})
}
