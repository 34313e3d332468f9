package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// measureFetchOutage crashes node while an idempotent endpoint is at its max_concurrency, and returns the time until
// the next request.
func (s *scenario) measureFetchOutage(node *simulator.Node) time.Duration {
	const maxConcurrency = 2
	sendTimes := s.recordSendTimes()
	ids := s.startFetches(script.IdempotentEndpoint, 2*maxConcurrency, 0)
	s.World.RunFor(s.FetchFaults.ReplyDelay / 2)
	s.require(len(*sendTimes) == maxConcurrency, "%d requests are in flight, expected %d", len(*sendTimes), maxConcurrency)
	crashTime := s.World.Now()
	stopNodes(node)
	s.runUntil("another request is sent", func() bool { return len(*sendTimes) > maxConcurrency })
	outage := s.World.Now() - crashTime
	restartNodes(node)
	for _, id := range ids {
		s.requireOutcome(id, committed)
	}
	s.waitUntilCurrent(node)
	return outage
}

func TestKnownIssueLeaderCrashBlocksASaturatedEndpoint(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		const maxOutage = 2 * time.Second
		s.FetchFaults = simulator.FetchFaults{Timeout: 10 * time.Second, ReplyDelay: 500 * time.Millisecond}
		outage := s.measureFetchOutage(s.listPeers(s.waitForSettledLeader())[0])
		s.require(outage <= maxOutage, "the endpoint gets no request for %v after a follower's crash, expected at most %v", outage, maxOutage)
		outage = s.measureFetchOutage(s.WaitForLeader(0))
		var violation error
		if outage > maxOutage {
			violation = fmt.Errorf("the endpoint gets no request for %v after the leader's crash, expected at most %v", outage, maxOutage)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}
