package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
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
			var record programpb.Record
			err := record.UnmarshalVT(s.WaitForOutcome(id).Audit.Record)
			s.require(err == nil && record.Choices[0].Status == expected, "the record is %v (%v), expected %v", &record, err, expected)
		})
	}
}
