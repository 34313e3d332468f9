package schedules

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func (s *scenario) recordSendTimes() *[]time.Duration {
	var sendTimes []time.Duration
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchSending {
			sendTimes = append(sendTimes, s.World.Now())
		}
	}
	return &sendTimes
}

// startFetches starts one transaction per interval, in each group in turn.
func (s *scenario) startFetches(endpoint string, transactionCount int, interval time.Duration) (ids []string) {
	for index := range transactionCount {
		ids = append(ids, s.startScript(index%s.GetGroupCount(), script.Instruction{Kind: script.KindFetch, Key: endpoint}))
		s.World.RunFor(interval)
	}
	return ids
}

func TestFailingEndpointGetsFewRequests(t *testing.T) {
	for _, endpoint := range []string{script.ReadOnlyEndpoint, script.IdempotentEndpoint} {
		for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
			runSchedule(t, fmt.Sprint(endpoint, " ", status), simulator.Options{}, func(s *scenario) {
				s.WaitForLeader(0)
				s.FetchFaults.HTTPStatus = status
				ids := s.startFetches(endpoint, 50, 20*time.Millisecond)
				sendTimes := s.recordSendTimes()
				ids = append(ids, s.startFetches(endpoint, 200, 25*time.Millisecond)...)
				s.require(len(*sendTimes) < 10, "200 fetches have caused %d requests, expected less than 5%%", len(*sendTimes))
				s.runUntil("the alarm is raised", func() bool { return s.hasAlarm("endpoint_failing") })
				s.FetchFaults.HTTPStatus = 0
				for _, id := range ids {
					s.requireOutcome(id, committed)
				}
			})
		}
	}
}

func TestFetchBehindAnOpenBreakerIsUnclaimedAndCancellable(t *testing.T) {
	for _, endpoint := range []string{script.ReadOnlyEndpoint, script.OneShotEndpoint} {
		runSchedule(t, endpoint, simulator.Options{}, func(s *scenario) {
			s.WaitForLeader(0)
			s.FetchFaults = simulator.FetchFaults{HTTPStatus: http.StatusTooManyRequests, RetryAfter: 5 * time.Second}
			s.startFetches(endpoint, 30, 30*time.Millisecond)
			sendTimes := s.recordSendTimes()
			id := s.startFetches(endpoint, 1, 200*time.Millisecond)[0]
			s.require(s.findOpen(0, id).Pending[0].Fetch.ClaimCount == 0, "the request has been claimed")
			s.Cancel(id)
			s.requireOutcome(id, abortcode.Cancelled)
			s.require(len(*sendTimes) == 0, "the cancellation has waited for %d requests", len(*sendTimes))
		})
	}
}

func TestLastingFailuresOfSomeFetchesDoNotDelayOthers(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.WaitForLeader(0)
		statusByKey, statusOfNewKeys := map[string]int{}, http.StatusInternalServerError
		s.FetchFaults.GetHTTPStatus = func(request platform.FetchRequest) int {
			statusByKey[request.IdempotencyKey] = max(statusByKey[request.IdempotencyKey], statusOfNewKeys)
			return statusByKey[request.IdempotencyKey]
		}
		s.startFetches(script.ReadOnlyEndpoint, 25, time.Second)
		statusOfNewKeys = 0
		for _, timeout := range []time.Duration{2500 * time.Millisecond, 500 * time.Millisecond, 500 * time.Millisecond} {
			id := s.startFetches(script.ReadOnlyEndpoint, 1, timeout)[0]
			s.require(s.findOpen(0, id) == nil, "the fetch has not ended within %v", timeout)
			s.World.RunFor(6 * time.Second)
		}
		s.FetchFaults.GetHTTPStatus = nil
	})
}

func TestGroupsShareTheRateLimit(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		const rate = 10
		s.FetchFaults.MaxRequestsPerSecond = rate
		sendTimes := s.recordSendTimes()
		for _, id := range s.startFetches(script.OneShotEndpoint, 45, 0) {
			s.requireOutcome(id, committed)
		}
		for index, sendTime := range (*sendTimes)[rate:] {
			interval := sendTime - (*sendTimes)[index]
			s.require(interval >= time.Second, "%d requests are sent within %v", rate+1, interval)
		}
	})
}

func TestEndpointThatAnswers202ForeverRaisesAnAlarm(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.WaitForLeader(0)
		s.FetchFaults.HTTPStatus = http.StatusAccepted
		id := s.startFetches(script.IdempotentEndpoint, 1, 4*time.Second)[0]
		s.require(!s.hasAlarm("endpoint_failing"), "the alarm is raised after 4 s")
		s.World.RunFor(7 * time.Second)
		s.require(s.hasAlarm("endpoint_failing"), "no alarm is raised after 11 s")
		s.FetchFaults.HTTPStatus = 0
		s.requireOutcome(id, committed)
		s.World.RunFor(time.Second)
		s.require(!s.hasAlarm("endpoint_failing"), "the alarm outlasts the fetch")
	})
}

func TestArrivalsAboveTheRateLimitStarveNoEarlierFetch(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.WaitForLeader(0)
		s.FetchFaults.MaxRequestsPerSecond = 10
		for _, id := range s.startFetches(script.OneShotEndpoint, 200, 20*time.Millisecond)[:15] {
			s.require(s.findOpen(0, id) == nil, "%s still waits after 4 s", id)
		}
		s.FetchFaults.MaxRequestsPerSecond = 0
	})
}

func TestAttemptsThatWaitTogetherKeepTheRateLimit(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.WaitForLeader(0)
		s.FetchFaults.MaxRequestsPerSecond, s.FetchFaults.ConnectDelay = 1, 1200*time.Millisecond
		var arrivalTimes []time.Duration
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			s.FetchFaults.ConnectDelay = 0
			if stage == simulator.FetchServed {
				arrivalTimes = append(arrivalTimes, s.World.Now())
			}
		}
		for _, id := range s.startFetches(script.OneShotEndpoint, 2, 0) {
			s.requireOutcome(id, committed)
		}
		s.require(len(arrivalTimes) == 2 && arrivalTimes[1]-arrivalTimes[0] > 990*time.Millisecond, "the requests arrive at %v", arrivalTimes)
	})
}
