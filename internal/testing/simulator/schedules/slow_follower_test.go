package schedules

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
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

// The commits of a transaction take about 1.5 ms longer, because their majority is then three of four replicas. The
// medians of two runs also differ by chance, by up to 3 ms, so the test alternates several.
func TestFollowerAttestsBeforeItsOwnLogHasTheEntry(t *testing.T) {
	const logDelay, pairCount, maxAddedWait = 15 * time.Millisecond, 3, time.Millisecond
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		follower := s.listPeers(s.waitForSettledLeader())[0]
		latencies, waits := map[time.Duration][]time.Duration{}, map[time.Duration][]time.Duration{}
		stepTimes := map[uint64]time.Duration{}
		s.Hooks.OnCommit = func(_ *simulator.Node, entry *enginepb.Entry) {
			for _, step := range entry.Steps {
				stepTimes[step.Transaction] = s.World.Now()
			}
		}
		for _, delay := range slices.Repeat([]time.Duration{0, logDelay}, pairCount) {
			follower.SetLogDelay(delay)
			s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) {
				for _, decision := range entry.Decisions {
					s.require(decision.Attesters == 1<<platform.GroupSize-1, "a decision has the attesters %05b, expected all", decision.Attesters)
					waits[delay] = append(waits[delay], s.World.Now()-stepTimes[decision.Transaction])
				}
			}
			latencies[delay] = append(latencies[delay], s.measureLatencies(func(int) {})...)
		}
		s.Hooks = simulator.Hooks{}
		requireMedian := func(name string, samples map[time.Duration][]time.Duration, maxIncrease time.Duration) {
			getMedian := func(values []time.Duration) time.Duration { return slices.Sorted(slices.Values(values))[len(values)/2] }
			healthy, delayed := getMedian(samples[0]), getMedian(samples[logDelay])
			s.t.Logf("the median %s is %v, against %v without the delay", name, delayed, healthy)
			s.require(delayed < healthy+maxIncrease, "one slow log raises the median %s from %v to %v", name, healthy, delayed)
		}
		requireMedian("latency", latencies, logDelay/3)
		requireMedian("wait for attestations", waits, maxAddedWait)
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
