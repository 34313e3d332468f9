package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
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
		if code := s.WaitForOutcome(s.cancelDuringSlowStep(2 * time.Second)).ErrorCode; code != committed {
			s.t.Errorf("the transaction ends with %q although its publication was acknowledged first", code)
		}
	})
}

func TestCancellationWaitsForEndlessStepUntilTerminate(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id := s.startBurst(1, burstSubscription)[0]
		s.WorkerFaults.IsQueuedForever = isBurstTask
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
		s.requirePendingCancellation(id)
		s.World.RunFor(30 * time.Second)
		s.requirePendingCancellation(id)
		s.Terminate(id)
		s.requireOutcome(id, abortcode.Terminated)
	})
}

// The cancellation of the holder grants the lock while that of the waiter awaits the slow step.
func TestCancelledWaiterWithSlowStepDoesNotUseItsLock(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		update := script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 0), Duration: time.Minute}
		holder := s.startAfterMessage(update, newReceive(s.newName("release", 0)))
		waiter := s.startSuspended(0, script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
			{newSelect(time.Second)}, {update, newPayment(script.IdempotentEndpoint, 0)},
		}})
		s.WorkerFaults.IsQueuedForever = func(_ *simulator.Node, task *programpb.Task) bool {
			return task.TransactionId == waiter
		}
		s.World.RunFor(2 * time.Second)
		s.World.After(time.Second, func() { s.WorkerFaults.IsQueuedForever = nil })
		s.Cancel(waiter)
		s.World.RunFor(100 * time.Millisecond)
		s.Cancel(holder)
		s.World.RunFor(time.Second)
		s.requireAbortAfterRequests(waiter, abortcode.Cancelled, 0)
	})
}
