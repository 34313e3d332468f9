package schedules

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// measureLatency starts one transaction in group 0 per interval, until isDone. It returns the longest time from a start
// to its commit. No start may be refused.
func (s *scenario) measureLatency(interval time.Duration, isDone func() bool, instructions ...script.Instruction) time.Duration {
	s.t.Helper()
	var stream startStream
	var latencies []time.Duration
	startCount := 0
	for endTime := s.World.Now() + time.Minute; !isDone(); startCount++ {
		s.require(s.World.Now() < endTime, "the load has lasted one minute")
		id, startTime := s.newName("ordinary", 0), s.World.Now()
		s.OnOutcome(id, func(*reprisev1.Transaction) { latencies = append(latencies, s.World.Now()-startTime) })
		s.offerStarts(&stream, nil, newStart(id, 0, instructions...))
		s.World.RunFor(interval)
	}
	s.runUntil("each start is refused or has ended", func() bool { return len(latencies)+stream.refusalCount == startCount })
	s.require(stream.refusalCount == 0, "%d of %d starts are refused: %s", stream.refusalCount, startCount, stream.lastRefusal)
	return slices.Max(latencies)
}

func (s *scenario) newTimeCondition(duration time.Duration) func() bool {
	endTime := s.World.Now() + duration
	return func() bool { return s.World.Now() >= endTime }
}

func (s *scenario) newOutcomeCondition(ids []string) func() bool {
	return func() bool { return !slices.ContainsFunc(ids, func(id string) bool { return s.GetOutcome(id) == nil }) }
}

// setApplyDurations limits the throughput of Apply in group 0.
func (s *scenario) setApplyDurations(commandDuration, chunkByteDuration time.Duration) {
	for _, node := range s.GetGroup(0) {
		node.GetApplyDuration = func(entry *enginepb.Entry) time.Duration {
			duration := time.Duration(len(entry.Starts)+len(entry.Steps)+len(entry.Decisions)) * commandDuration
			for _, chunk := range entry.Chunks {
				duration += time.Duration(len(chunk.Content)) * chunkByteDuration
			}
			return duration
		}
	}
}

func TestWakeUpKeepsTheQueueOfAnEndpointShort(t *testing.T) {
	// The endpoint has two slots, and serves about 180 requests per second.
	const burstCount, interval, maxLatency, maxBurstDuration = 800, 25 * time.Millisecond, 1200 * time.Millisecond, 7 * time.Second
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		fetch := script.Instruction{Kind: script.KindFetch, Key: script.ReadOnlyEndpoint}
		ids := s.startBurst(burstCount, burstSubscription, fetch)
		s.measureLatency(interval, s.newTimeCondition(2*time.Second), fetch)
		startTime := s.World.Now()
		s.Publish(newMessage(script.NewsTopic, burstKey, "publication"))
		latency := s.measureLatency(interval, s.newOutcomeCondition(ids), fetch)
		duration := s.World.Now() - startTime
		s.t.Logf("latency %v, duration %v", latency, duration)
		s.require(latency <= maxLatency, "another transaction has taken %v, expected at most %v", latency, maxLatency)
		s.require(duration <= maxBurstDuration, "the burst has taken %v, expected at most %v", duration, maxBurstDuration)
	})
}

func TestBacklogOfAReturningGroupDelaysNoLocalTransaction(t *testing.T) {
	// The ordinary load takes a third of the capacity of Apply.
	const commandDuration, chunkByteDuration, interval = 500 * time.Microsecond, 40 * time.Microsecond, 3 * time.Millisecond
	const maxLatency, maxRecoveryDuration = 750 * time.Millisecond, 10 * time.Second
	options := simulator.Options{GroupCount: 2, Settings: topology.Settings{MaxBacklog: 128}}
	runSchedule(t, "", options, func(s *scenario) {
		ids := s.queueRemoteAnswers()
		s.setApplyDurations(commandDuration, chunkByteDuration)
		s.measureLatency(interval, s.newTimeCondition(time.Second))
		startTime := s.World.Now()
		s.World.SetMessageFilter(nil)
		latency := s.measureLatency(interval, s.newOutcomeCondition(ids))
		duration := s.World.Now() - startTime
		s.t.Logf("latency %v, duration %v", latency, duration)
		s.require(latency <= maxLatency, "a local transaction has taken %v, expected at most %v", latency, maxLatency)
		s.require(duration <= maxRecoveryDuration, "the backlog has taken %v, expected at most %v", duration, maxRecoveryDuration)
	})
}

func TestBurstOfSleepsDelaysNoOtherTransaction(t *testing.T) {
	const commandDuration, interval, maxLatency, maxBurstDuration = 200 * time.Microsecond, 3 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids := s.startBurst(2000, newSelect(time.Second))
		s.setApplyDurations(commandDuration, 0)
		startTime := s.World.Now() + time.Second
		latency := s.measureLatency(interval, s.newOutcomeCondition(ids))
		duration := s.World.Now() - startTime
		s.t.Logf("latency %v, duration %v", latency, duration)
		s.require(latency <= maxLatency, "another transaction has taken %v, expected at most %v", latency, maxLatency)
		s.require(duration <= maxBurstDuration, "the burst has taken %v, expected at most %v", duration, maxBurstDuration)
	})
}

// Each publication wakes its first 32 waiters without an allowance.
func TestCommitWithManyPublicationsDelaysNoOtherTransaction(t *testing.T) {
	const commandDuration, interval, maxLatency = 200 * time.Microsecond, 3 * time.Millisecond, 250 * time.Millisecond
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids := s.startBurst(2000, burstSubscription)
		s.setApplyDurations(commandDuration, 0)
		s.measureLatency(interval, s.newTimeCondition(2*time.Second))
		s.startScript(0, slices.Repeat([]script.Instruction{{Kind: script.KindSend, Sources: burstSubscription.Sources}}, 64)...)
		latency := s.measureLatency(interval, s.newOutcomeCondition(ids))
		s.t.Logf("latency %v", latency)
		s.require(latency <= maxLatency, "another transaction has taken %v, expected at most %v", latency, maxLatency)
	})
}
