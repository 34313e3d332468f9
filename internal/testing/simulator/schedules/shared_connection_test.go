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

// refuseFirstAttempt gives the first attempt sharedStatus from a shared connection, and each retry retryStatus.
func (s *scenario) refuseFirstAttempt(sharedStatus, retryStatus int) {
	s.FetchFaults.SurplusHTTPStatus = sharedStatus
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchDelivered && s.FetchFaults.SurplusHTTPStatus != 0 {
			s.FetchFaults.SurplusHTTPStatus, s.FetchFaults.HTTPStatus = 0, retryStatus
		}
	}
}

// refusalSequences end a fetch by its timeout, or by the final status of its retry.
var refusalSequences = []struct{ sharedStatus, retryStatus int }{{401, 401}, {429, 429}, {429, 404}, {429, 409}}

func TestGenuineTemporaryRefusalKeepsAFailureCertain(t *testing.T) {
	for _, sequence := range refusalSequences {
		runSchedule(t, fmt.Sprint(sequence), simulator.Options{}, func(s *scenario) {
			s.FetchFaults.HTTPStatus = sequence.sharedStatus
			s.refuseFirstAttempt(sequence.sharedStatus, sequence.retryStatus)
			status := s.waitForFirstChoice(s.startIdempotentFetch(2 * time.Second)).Status
			s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED, "the fetch ends with %v, expected FETCH_FAILED", status)
		})
	}
}

// The service processes the first attempt, so the simulator's checker rejects FETCH_FAILED.
func TestKnownIssueSurplusTemporaryRefusalHidesAProcessedRequest(t *testing.T) {
	for _, sequence := range refusalSequences {
		t.Run(fmt.Sprint(sequence), func(t *testing.T) {
			result := simulator.Run(simulator.Options{}, func(c *simulator.Cluster) {
				s := &scenario{Cluster: c, t: t}
				s.refuseFirstAttempt(sequence.sharedStatus, sequence.retryStatus)
				s.waitForFirstChoice(s.startIdempotentFetch(2 * time.Second))
			})
			var violation error
			if result.Violation != nil {
				violation = result.Violation
			}
			testkit.ExpectFailure(t, violation)
		})
	}
}
