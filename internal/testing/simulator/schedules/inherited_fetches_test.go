package schedules

import (
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestInheritedFetchesToAFailingEndpointRefuseNoStart(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.HTTPStatus = http.StatusServiceUnavailable
		ids := s.startBurst(8000, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
		s.setTaskDuration(time.Millisecond)
		s.failGroup(0, false)
		s.WaitForLeader(0)
		s.World.RunFor(4500 * time.Millisecond)
		start := newStart(s.newName("unrelated", 0), 0)
		err := s.submitWrite(&reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{start}})
		// The start shares the workers with the replays of the fetches, so the reply can time out. It is submitted
		// once, so its commit proves that it was admitted.
		s.require(err.GetCode() != reprisev1.ErrorCode_ERROR_CODE_OVERLOADED, "a start without a fetch is refused with {%v}", err)
		s.requireOutcome(start.Id, committed)
		s.setTaskDuration(0)
		s.cancelBurst(ids)
	})
}
