package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// cancelDuringSlowStep cancels a transaction whose step after an acknowledged publication ends only after delay.
func (s *scenario) cancelDuringSlowStep(delay time.Duration) (id string) {
	id = s.startBurst(1, burstSubscription)[0]
	s.WorkerFaults.IsQueuedForever = isBurstTask
	s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
	s.World.After(delay, func() { s.WorkerFaults.IsQueuedForever = nil })
	s.WaitForResult(s.Cancel(id))
	return id
}

func TestCancellationWaitsForSlowStep(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.requireOutcome(s.cancelDuringSlowStep(2*time.Second), committed)
	})
}

func TestCancellationWaitsForEndlessStepForBoundedTime(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id := s.startBurst(1, burstSubscription)[0]
		s.WorkerFaults.IsQueuedForever = isBurstTask
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
		s.Cancel(id)
		s.World.RunFor(5 * time.Second)
		s.require(s.findOpen(0, id) == nil, "the transaction is open 5 s after its cancellation")
		s.requireOutcome(id, abortcode.Cancelled)
	})
}
