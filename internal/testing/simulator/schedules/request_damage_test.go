package schedules

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// TestDamagedRequestIsNotRetried passes without exercising the leader's checksum of a request.
func TestKnownIssueDamageMissesTheRequestThatIsSent(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader, id := s.WaitForLeader(0), s.startRefusedFetch(script.IdempotentEndpoint)
		leader.DamageState(simulator.DamagedRequests)
		s.FetchFaults.HTTPStatus = 0
		s.requireOutcome(id, committed)
		var violation error
		if !errors.Is(leader.GetLastError(), platform.ErrDamagedMemory) {
			violation = errors.New("the leader has found no damage in the request")
		}
		testkit.ExpectFailure(s.t, violation)
	})
}
