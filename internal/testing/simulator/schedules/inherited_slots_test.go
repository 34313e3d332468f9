package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const simulatedMaxConcurrency, maxFetchOutage = 2, 2 * time.Second

// checkFetchOutage crashes node while an idempotent endpoint is at its max_concurrency, and checks the time until the next request.
func (s *scenario) checkFetchOutage(node *simulator.Node, crash func(...*simulator.Node)) error {
	const maxConcurrency = simulatedMaxConcurrency
	s.FetchFaults = simulator.FetchFaults{Timeout: 10 * time.Second, ReplyDelay: 500 * time.Millisecond}
	sendTimes := s.recordSendTimes()
	ids := s.startFetches(script.IdempotentEndpoint, 2*maxConcurrency, 0)
	s.World.RunFor(s.FetchFaults.ReplyDelay / 2)
	s.require(len(*sendTimes) == maxConcurrency, "%d requests are in flight, expected %d", len(*sendTimes), maxConcurrency)
	crashTime := s.World.Now()
	crash(node)
	s.runUntil("another request is sent", func() bool { return len(*sendTimes) > maxConcurrency })
	outage := s.World.Now() - crashTime
	restartNodes(node)
	for _, id := range ids {
		s.requireOutcome(id, committed)
	}
	s.waitUntilCurrent(node)
	if outage > maxFetchOutage {
		return fmt.Errorf("the endpoint gets no request for %v after the crash, expected at most %v", outage, maxFetchOutage)
	}
	return nil
}

func TestLeaderCrashFreesTheSlotsOfASaturatedEndpoint(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		testkit.RequireNoError(s.t, s.checkFetchOutage(s.listPeers(s.waitForSettledLeader())[0], stopNodes))
		testkit.RequireNoError(s.t, s.checkFetchOutage(s.WaitForLeader(0), stopNodes))
	})
}

// journal/inherited-slots.md shows that passing this test would break max_concurrency for a paused leader.
func TestKnownIssuePowerCutOfALeaderBlocksASaturatedEndpoint(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		testkit.ExpectFailure(s.t, s.checkFetchOutage(s.waitForSettledLeader(), func(nodes ...*simulator.Node) {
			nodes[0].HoldDown(time.Hour)
			nodes[0].LosePower()
		}))
	})
}

func TestHandoversKeepMaxConcurrency(t *testing.T) {
	for _, endpoint := range []string{script.ReadOnlyEndpoint, script.IdempotentEndpoint} {
		runSchedule(t, endpoint, simulator.Options{}, func(s *scenario) {
			s.waitForSettledLeader()
			s.FetchFaults = simulator.FetchFaults{Timeout: 10 * time.Second, ReplyDelay: 3 * time.Second}
			sendTimes := s.recordSendTimes()
			ids := s.startFetches(endpoint, 2*simulatedMaxConcurrency, 0)
			for range 2 {
				s.World.RunFor(time.Second)
				leader := s.WaitForLeader(0)
				leader.Call(leader.GetReplica().StepDown)
			}
			for _, id := range ids {
				s.requireOutcome(id, committed)
			}
			delay := (*sendTimes)[simulatedMaxConcurrency] - (*sendTimes)[0] - s.FetchFaults.ReplyDelay
			s.require(delay >= 0 && delay < 200*time.Millisecond, "the next request follows the first reply after %v, expected 0 to 200ms", delay)
		})
	}
}
