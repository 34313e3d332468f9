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

const (
	fetchSucceeded      = programpb.ChoiceStatus_CHOICE_STATUS_OK
	fetchFailed         = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
	fetchOutcomeUnknown = programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN
)

func (s *scenario) waitForFirstChoice(id string) *programpb.Choice {
	var record programpb.Record
	testkit.RequireNoError(s.t, record.UnmarshalVT(s.WaitForOutcome(id).Audit.Record))
	return record.Choices[0]
}

func (s *scenario) requireFetchStatus(id string, expected programpb.ChoiceStatus) {
	s.t.Helper()
	choice := s.waitForFirstChoice(id)
	s.require(choice.Status == expected, "the fetch of %s ends with %v (%s), expected %v", id, choice.Status, choice.Detail, expected)
}

func (s *scenario) startIdempotentFetch(timeout time.Duration) (id string) {
	return s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint, Duration: timeout})
}

func TestRefusalFromASharedConnectionIsConfirmed(t *testing.T) {
	for statuses, expected := range map[struct{ surplus, actual int }]int64{{404, 0}: 200, {404, 404}: 404, {400, 404}: 404} {
		runSchedule(t, fmt.Sprint(statuses), simulator.Options{}, func(s *scenario) {
			s.FetchFaults.SurplusHTTPStatus, s.FetchFaults.HTTPStatus = statuses.surplus, 429
			id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.ReadOnlyEndpoint})
			s.World.RunFor(time.Second)
			s.FetchFaults.HTTPStatus = statuses.actual
			actual := s.waitForFirstChoice(id).Number
			s.require(actual == expected, "the fetch ends with the status %d, expected %d", actual, expected)
		})
	}
}

// answerRetries gives the first attempt firstStatus, and each retry retryStatus.
func (s *scenario) answerRetries(firstStatus, retryStatus int) {
	s.FetchFaults.HTTPStatus = firstStatus
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchDelivered {
			s.FetchFaults.HTTPStatus = retryStatus
		}
	}
}

// refusalSequences end a fetch by its timeout, or by a final status.
var refusalSequences = []struct{ firstStatus, retryStatus int }{{401, 401}, {429, 429}, {429, 404}, {429, 409}, {404, 429}}

func TestGenuineRefusalKeepsAFailureCertain(t *testing.T) {
	for _, sequence := range refusalSequences {
		runSchedule(t, fmt.Sprint(sequence), simulator.Options{}, func(s *scenario) {
			s.FetchFaults.SurplusHTTPStatus = sequence.firstStatus
			s.answerRetries(sequence.firstStatus, sequence.retryStatus)
			s.requireFetchStatus(s.startIdempotentFetch(2*time.Second), fetchFailed)
		})
	}
}

func TestRefusalAfterAPossiblyProcessedAttemptIsNoFailure(t *testing.T) {
	for _, retryStatus := range []int{404, 429} {
		runSchedule(t, fmt.Sprint(retryStatus), simulator.Options{}, func(s *scenario) {
			s.answerRetries(503, retryStatus)
			s.requireFetchStatus(s.startIdempotentFetch(2*time.Second), fetchOutcomeUnknown)
		})
	}
}
