package schedules

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const ordinaryInterval, maxOrdinaryLatency = 3 * time.Millisecond, 180 * time.Millisecond

// loadViolation is the result of a load with a start that was refused as overloaded, or a latency above maxLatency.
type loadViolation struct {
	refusalCount, startCount int
	latency, maxLatency      time.Duration
}

func (v *loadViolation) Error() string {
	return fmt.Sprintf("%d of %d starts were refused and the longest latency is %v, expected none and at most %v", v.refusalCount, v.startCount, v.latency, v.maxLatency)
}

// runOrdinaryLoad starts one transaction in group 0 per interval, until isDone. It returns nil or a *loadViolation. Any
// other failure of a start ends the test.
func (s *scenario) runOrdinaryLoad(interval, maxLatency time.Duration, isDone func() bool, instructions ...script.Instruction) error {
	s.t.Helper()
	var latencies []time.Duration
	var failures []*reprisev1.Error
	startCount := 0
	for endTime := s.World.Now() + time.Minute; !isDone(); startCount++ {
		s.require(s.World.Now() < endTime, "the load has lasted one minute")
		id, startTime := s.newName("ordinary", 0), s.World.Now()
		// The outcome stream of the simulated client would add its own retries.
		var awaitCommit func()
		awaitCommit = func() {
			if s.findOpen(0, id) == nil {
				latencies = append(latencies, s.World.Now()-startTime)
			} else {
				s.World.After(ordinaryInterval, awaitCommit)
			}
		}
		request := &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(id, 0, instructions...)}}
		s.SubmitAt(s.FindLeader(0), request, func(response *reprisev1.SubmitResponse, err *reprisev1.Error) {
			if failure := checker.ListResults(response, err, 1)[0].Error; failure != nil {
				failures = append(failures, failure)
			} else {
				awaitCommit()
			}
		})
		s.World.RunFor(interval)
	}
	s.runUntil("all starts have ended", func() bool { return len(failures)+len(latencies) == startCount })
	for _, failure := range failures {
		s.require(failure.Code == rpc.Overloaded, "a start has failed with {%v}", failure)
	}
	s.t.Logf("the longest latency is %v", slices.Max(latencies))
	if latency := slices.Max(latencies); latency > maxLatency || len(failures) > 0 {
		return &loadViolation{len(failures), startCount, latency, maxLatency}
	}
	return nil
}

func (s *scenario) requireDurationSince(startTime, maxDuration time.Duration) {
	s.t.Helper()
	s.require(s.World.Now()-startTime <= maxDuration, "the backlog has taken %v, expected at most %v", s.World.Now()-startTime, maxDuration)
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
	const interval, maxLatency = 25 * time.Millisecond, 1200 * time.Millisecond
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		fetch := script.Instruction{Kind: script.KindFetch, Key: script.ReadOnlyEndpoint}
		ids := s.startBurst(800, burstSubscription, fetch)
		testkit.RequireNoError(s.t, s.runOrdinaryLoad(interval, maxLatency, s.newTimeCondition(2*time.Second), fetch))
		startTime := s.World.Now()
		s.Publish(newMessage(script.NewsTopic, burstKey, "publication"))
		testkit.RequireNoError(s.t, s.runOrdinaryLoad(interval, maxLatency, s.newOutcomeCondition(ids), fetch))
		s.requireDurationSince(startTime, 7*time.Second)
	})
}

// runReturningGroup releases the queued answers of group 1 beside local transactions, each of which has two commands. It
// returns the result of runOrdinaryLoad.
func (s *scenario) runReturningGroup(commandDuration time.Duration) error {
	const chunkByteDuration, maxLatency = 40 * time.Microsecond, 750 * time.Millisecond
	ids := s.queueRemoteAnswers()
	s.setApplyDurations(commandDuration, chunkByteDuration)
	testkit.RequireNoError(s.t, s.runOrdinaryLoad(ordinaryInterval, maxLatency, s.newTimeCondition(time.Second)))
	s.World.SetMessageFilter(nil)
	return s.runOrdinaryLoad(ordinaryInterval, maxLatency, s.newOutcomeCondition(ids))
}

var returningGroupOptions = simulator.Options{GroupCount: 2, Settings: topology.Settings{MaxBacklog: 128}}

func TestBacklogOfAReturningGroupDelaysNoLocalTransaction(t *testing.T) {
	runSchedule(t, "", returningGroupOptions, func(s *scenario) {
		startTime := s.World.Now()
		testkit.RequireNoError(s.t, s.runReturningGroup(ordinaryInterval/6))
		s.requireDurationSince(startTime, 10*time.Second)
	})
}

// The local transactions take 80% of the capacity of Apply. The least rate of the backlog then exceeds the rest.
func TestKnownIssueBacklogDisplacesTheClientsOfABusyGroup(t *testing.T) {
	runSchedule(t, "", returningGroupOptions, func(s *scenario) {
		startTime := s.World.Now()
		err := s.runReturningGroup(ordinaryInterval * 2 / 5)
		if violation, exists := errors.AsType[*loadViolation](err); exists {
			s.require(violation.refusalCount*2 < violation.startCount && violation.latency < 2*time.Second, "%v; the known limits are half of the starts and 2s", err)
		}
		s.requireDurationSince(startTime, 20*time.Second)
		testkit.ExpectFailure(s.t, err)
	})
}

// This is the benchmark's case "wake" at 1/45 of its rate: the ordinary load takes the measured 58% of the capacity of Apply,
// and the burst is as much as 2.7 s of that load. The spare capacity is too small for both limits.
func TestKnownIssueWakeUpExceedsTheSpareCapacity(t *testing.T) {
	const maxLatency, maxDuration = 150 * time.Millisecond, 3 * time.Second
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids := s.startBurst(890, burstSubscription)
		s.setApplyDurations(ordinaryInterval/2*58/100, 0)
		testkit.RequireNoError(s.t, s.runOrdinaryLoad(ordinaryInterval, maxLatency, s.newTimeCondition(2*time.Second)))
		startTime := s.World.Now()
		s.Publish(newMessage(script.NewsTopic, burstKey, "publication"))
		err := s.runOrdinaryLoad(ordinaryInterval, maxLatency, s.newOutcomeCondition(ids))
		if violation, exists := errors.AsType[*loadViolation](err); exists {
			s.require(violation.refusalCount == 0 && violation.latency < 500*time.Millisecond, "%v; the known limit is 500ms", err)
		}
		s.requireDurationSince(startTime, 4500*time.Millisecond)
		if duration := s.World.Now() - startTime; duration > maxDuration {
			err = errors.Join(err, fmt.Errorf("the wake-up has taken %v, expected at most %v", duration, maxDuration))
		}
		testkit.ExpectFailure(s.t, err)
	})
}

func TestBurstOfSleepsDelaysNoOtherTransaction(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids := s.startBurst(2000, newSelect(time.Second))
		s.setApplyDurations(200*time.Microsecond, 0)
		startTime := s.World.Now() + time.Second
		testkit.RequireNoError(s.t, s.runOrdinaryLoad(ordinaryInterval, maxOrdinaryLatency, s.newOutcomeCondition(ids)))
		s.requireDurationSince(startTime, 2*time.Second)
	})
}

// Each publication wakes its first 32 waiters without an allowance.
func TestCommitWithManyPublicationsDelaysNoOtherTransaction(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids := s.startBurst(2000, burstSubscription)
		s.setApplyDurations(200*time.Microsecond, 0)
		testkit.RequireNoError(s.t, s.runOrdinaryLoad(ordinaryInterval, maxOrdinaryLatency, s.newTimeCondition(2*time.Second)))
		s.startScript(0, slices.Repeat([]script.Instruction{{Kind: script.KindSend, Sources: burstSubscription.Sources}}, 64)...)
		testkit.RequireNoError(s.t, s.runOrdinaryLoad(ordinaryInterval, maxOrdinaryLatency, s.newOutcomeCondition(ids)))
	})
}
