package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestRefusalFromASharedConnectionIsConfirmed(t *testing.T) {
	for statuses, expected := range map[struct{ surplus, actual int }]programpb.ChoiceStatus{
		{404, 0}:   programpb.ChoiceStatus_CHOICE_STATUS_OK,
		{404, 404}: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED,
		{400, 404}: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN,
	} {
		runSchedule(t, fmt.Sprint(statuses), simulator.Options{}, func(s *scenario) {
			s.FetchFaults.SurplusHTTPStatus, s.FetchFaults.HTTPStatus = statuses.surplus, 429
			id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
			s.World.RunFor(time.Second)
			s.FetchFaults.HTTPStatus = statuses.actual
			actual := s.waitForFirstChoice(id).Status
			s.require(actual == expected, "the fetch ends with %v, expected %v", actual, expected)
		})
	}
}

func (s *scenario) waitForFirstChoice(id string) *programpb.Choice {
	var record programpb.Record
	testkit.RequireNoError(s.t, record.UnmarshalVT(s.WaitForOutcome(id).Audit.Record))
	return record.Choices[0]
}

// runUnconfirmedRefusal gives a fetch a refusal from a shared connection, and then 429 until its timeout.
func runUnconfirmedRefusal(t *testing.T, actualStatus int, check func(*scenario, programpb.ChoiceStatus)) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.SurplusHTTPStatus, s.FetchFaults.HTTPStatus = 404, actualStatus
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			if stage == simulator.FetchServed {
				s.FetchFaults.HTTPStatus = 429
			}
		}
		fetch := script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint, Duration: 2 * time.Second}
		check(s, s.waitForFirstChoice(s.startScript(0, fetch)).Status)
	})
}

func TestUnconfirmedRefusalOfAProcessedRequestIsNoFailure(t *testing.T) {
	runUnconfirmedRefusal(t, 0, func(s *scenario, status programpb.ChoiceStatus) {
		s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN, "the fetch ends with %v", status)
	})
}

func TestKnownIssueUnconfirmedRefusalIsUnknown(t *testing.T) {
	runUnconfirmedRefusal(t, 404, func(s *scenario, status programpb.ChoiceStatus) {
		var violation error
		if status != programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED {
			violation = fmt.Errorf("the refused fetch ends with %v", status)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

func (s *scenario) startIdempotentFetch(timeout time.Duration) (id string) {
	return s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint, Duration: timeout})
}

func TestTimeoutAfterASurplusTemporaryRefusalIsNoFailure(t *testing.T) {
	for _, surplusStatus := range []int{401, 429} {
		runSchedule(t, fmt.Sprint(surplusStatus), simulator.Options{}, func(s *scenario) {
			s.FetchFaults.SurplusHTTPStatus = surplusStatus
			status := s.waitForFirstChoice(s.startIdempotentFetch(2 * time.Second)).Status
			s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN, "the fetch ends with %v", status)
		})
	}
}

// refuseAfterSurplus429 lets the service process a request, whose attempt gets a surplus 429. Retries get retryStatus.
func (s *scenario) refuseAfterSurplus429(retryStatus int) programpb.ChoiceStatus {
	s.FetchFaults.SurplusHTTPStatus = 429
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchDelivered && s.FetchFaults.SurplusHTTPStatus != 0 {
			s.FetchFaults.SurplusHTTPStatus, s.FetchFaults.HTTPStatus = 0, retryStatus
		}
	}
	id := s.startIdempotentFetch(0)
	s.World.RunFor(time.Second)
	s.FetchFaults.HTTPStatus = 0
	return s.waitForFirstChoice(id).Status
}

func TestConflictAfterASurplusRefusalIsRetried(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		status := s.refuseAfterSurplus429(409)
		s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v", status)
	})
}

func TestRejectionAfterASurplusRefusalIsNoFailure(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		status := s.refuseAfterSurplus429(404)
		s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN, "the fetch ends with %v", status)
	})
}

func TestKnownIssueConflictAfterARateLimitIsUnknown(t *testing.T) {
	runKnownIssue(t, simulator.Options{}, func(s *scenario, isConnectionShared bool) error {
		s.FetchFaults.HTTPStatus = 429
		if isConnectionShared {
			s.FetchFaults.SurplusHTTPStatus = 429
		}
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			if stage == simulator.FetchDelivered {
				s.FetchFaults = simulator.FetchFaults{HTTPStatus: 409}
			}
		}
		id := s.startIdempotentFetch(0)
		s.World.RunFor(40 * time.Second)
		if status := s.waitForFirstChoice(id).Status; status != programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED {
			return fmt.Errorf("the rejected fetch ends with %v, expected FETCH_FAILED", status)
		}
		return nil
	})
}
