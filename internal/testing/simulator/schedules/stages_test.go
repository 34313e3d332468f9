package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestDamagedCopyOfARequestIsNotRetried(t *testing.T) {
	for _, endpoint := range []string{script.IdempotentEndpoint, script.OneShotEndpoint} {
		runSchedule(t, endpoint, simulator.Options{}, func(s *scenario) {
			leader, id := s.WaitForLeader(0), s.startRefusedFetch(endpoint)
			// The body of a repeated attempt is the scheduling stage's copy of the request.
			s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, request platform.FetchRequest) {
				if stage == simulator.FetchDelivered {
					request.Body[len(request.Body)/2] ^= 1
					s.Hooks.OnFetch, s.FetchFaults.HTTPStatus = nil, 0
				}
			}
			s.requireOutcome(id, committed)
			s.requireRestartForDamage(leader)
		})
	}
}
