package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// A flipped bit may leave the value of an input equal, so several are damaged.
func TestRetryIsNoConflictWithDamagedInput(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		var ids []string
		for range 5 {
			ids = append(ids, s.startSuspended(0, newReceive("key")))
		}
		retry := func() {
			for _, id := range ids {
				result := s.WaitForResult(s.Start(id, script.ProgramName, newScript(newReceive("key")), 0))
				s.require(result.Duplicate, "the retry of %s has the result {%v}, expected a duplicate", id, result)
			}
		}
		retry() // This loads the transactions into the leader's cache.
		s.WaitForLeader(0).DamageState(simulator.DamagedInputs)
		retry()
		for _, id := range ids {
			s.Cancel(id)
		}
	})
}
