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

// The service answers every retry with 429, so only the first attempt can decide the fetch before its timeout.
func TestFetchWithATimeoutGetsNoSurplusRefusal(t *testing.T) {
	for statuses, expected := range map[struct{ surplus, actual int }]programpb.ChoiceStatus{
		{404, 0}:   programpb.ChoiceStatus_CHOICE_STATUS_OK,
		{429, 0}:   programpb.ChoiceStatus_CHOICE_STATUS_OK,
		{404, 404}: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED,
		{429, 429}: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED,
	} {
		runSchedule(t, fmt.Sprint(statuses), simulator.Options{}, func(s *scenario) {
			s.FetchFaults.SurplusHTTPStatus, s.FetchFaults.HTTPStatus = statuses.surplus, statuses.actual
			s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
				if stage == simulator.FetchServed {
					s.FetchFaults.HTTPStatus = 429
				}
			}
			fetch := script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint, Duration: 2 * time.Second}
			actual := s.waitForFirstChoice(s.startScript(0, fetch)).Status
			s.require(actual == expected, "the fetch ends with %v, expected %v", actual, expected)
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
