package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// A partition can deliver an abandoned attempt seconds after the retry that was acknowledged.
func TestDelayedAttemptAfterTTLIsDuplicate(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 1)
		message := newMessage(script.JobsChannel, "key", "message")
		message.TtlMs = 200
		for _, isDuplicate := range []bool{false, true} {
			result := s.waitForResults(s.submitOnce(s.WaitForLeader(0), &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{message}}))[0]
			s.require(result.Error == nil && result.Duplicate == isDuplicate, "the result is %v, expected duplicate = %t", result, isDuplicate)
			s.World.RunFor(5 * time.Second)
		}
	})
}
