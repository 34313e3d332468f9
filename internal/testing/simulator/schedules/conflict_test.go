package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestRetryIsNoConflictWithDamagedInput(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id := s.startSuspended(0, newReceive("key"))
		retry := func() {
			result := s.WaitForResult(s.Start(id, script.ProgramName, newScript(newReceive("key")), 0))
			s.require(result.Duplicate, "the retry has the result {%v}, expected a duplicate", result)
		}
		retry() // This loads the transaction into the leader's cache.
		s.WaitForLeader(0).DamageState(simulator.DamagedInputs)
		retry()
		s.Cancel(id)
	})
}
