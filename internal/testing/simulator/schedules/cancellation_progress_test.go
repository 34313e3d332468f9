package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestCancellationAbortsTransactionThatStaysRunnable(t *testing.T) {
	// With the longer taskDuration, the first attempt of the cancellation is refused.
	for _, taskDuration := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
		runSchedule(t, taskDuration.String(), simulator.Options{}, func(s *scenario) {
			s.setTaskDuration(taskDuration)
			id := s.startScript(0, slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 200)...)
			s.World.RunFor(200 * time.Millisecond)
			s.Cancel(id)
			s.requireOutcome(id, abortcode.Cancelled)
		})
	}
}

func TestKnownIssueCancellationDelaysItsBatch(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		id := s.startSuspended(0, newTransfer(s.createAccount(1, 100), "", 100), newReceive(s.newName("key", 0)))
		s.World.RunFor(settleTime)
		s.dropChunks(0, 1)
		batch := s.submitOnce(s.FindLeader(0), &reprisev1.SubmitRequest{
			Starts:        []*reprisev1.StartRequest{newStart(s.newName("local", 0), 0)},
			Cancellations: []*reprisev1.CancelRequest{{Id: id}},
		})
		var violation error
		if err := s.waitForResults(batch)[0].Error; err != nil {
			violation = fmt.Errorf("the attempt of a start that involves no other group fails: %s", err.Message)
		}
		s.World.SetMessageFilter(nil)
		testkit.ExpectFailure(s.t, violation)
	})
}
