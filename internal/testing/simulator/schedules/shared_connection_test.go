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
