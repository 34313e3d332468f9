package schedules

import (
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestLastingConflictEndsAsAnUnknownOutcome(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.WaitForLeader(0)
		s.FetchFaults.HTTPStatus = http.StatusGatewayTimeout
		id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
		s.World.RunFor(2 * time.Second)
		s.FetchFaults.HTTPStatus = http.StatusConflict
		s.World.RunFor(29 * time.Second)
		s.require(s.findOpen(0, id) != nil, "the fetch has ended within 29 s of its first 409")
		s.World.RunFor(12 * time.Second)
		s.require(s.findOpen(0, id) == nil, "the fetch has not ended 41 s after the service began to answer 409")
		code := s.requireReport(id).Values[1]
		s.require(code == "outcome_unknown", "the fetch returns the code %q, expected outcome_unknown", code)
	})
}
