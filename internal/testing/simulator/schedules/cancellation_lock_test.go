package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func (s *scenario) newRemoteUpdate() script.Instruction {
	return script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 1), Duration: time.Minute}
}

// startAfterMessage starts a transaction of group 0 that receives a buffered message and then executes instructions.
func (s *scenario) startAfterMessage(instructions ...script.Instruction) (id string) {
	key := s.newName("key", 0)
	s.sendTo(script.Source{Key: key})
	id = s.startScript(0, append([]script.Instruction{newReceive(key)}, instructions...)...)
	s.World.RunFor(settleTime)
	return id
}

// addIdleBranch lets instruction race against a receive that gets no message.
func (s *scenario) addIdleBranch(instruction script.Instruction) script.Instruction {
	return script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{{instruction}, {newReceive(s.newName("idle", 0))}}}
}

func TestCancellationFollowsMessageWithRemoteLock(t *testing.T) {
	runSchedule(t, "series", simulator.Options{GroupCount: 2}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = 700 * time.Millisecond
		key := s.newName("key", 0)
		steps := []script.Instruction{newReceive(key), newPayment(script.IdempotentEndpoint, 0)}
		for range 8 {
			steps = append(steps, s.newRemoteUpdate())
		}
		id := s.startSuspended(0, steps...)
		s.sendTo(script.Source{Key: key})
		s.Cancel(id)
		s.requireOutcome(id, committed)
	})
	for _, hasIdleBranch := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("grant in transit, idle branch ", hasIdleBranch), simulator.Options{GroupCount: 2}, func(s *scenario) {
			update := s.newRemoteUpdate()
			if hasIdleBranch {
				update = s.addIdleBranch(update)
			}
			s.dropChunks(1, 0)
			id := s.startAfterMessage(update)
			s.Cancel(id)
			s.World.RunFor(700 * time.Millisecond)
			s.World.SetMessageFilter(nil)
			s.requireOutcome(id, committed)
		})
	}
}

// The holder comes first in the batch, but the waiter's check precedes its release.
func TestWaiterThatIsCancelledWithItsHolderDoesNotCommit(t *testing.T) {
	for _, hasIdleBranch := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("idle branch ", hasIdleBranch), simulator.Options{GroupCount: 2}, func(s *scenario) {
			update := s.newRemoteUpdate()
			holder := s.startAfterMessage(update, newReceive(s.newName("release", 0)))
			if hasIdleBranch {
				update = s.addIdleBranch(update)
			}
			waiter := s.startAfterMessage(update)
			s.dropChunks(0, 1)
			s.cancelBurst([]string{holder, waiter})
			s.World.SetMessageFilter(nil)
			s.requireOutcome(waiter, abortcode.Cancelled)
		})
	}
}

func TestContendedRemoteLockDelaysCancellationByOneRoundTrip(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		update := s.newRemoteUpdate()
		s.startAfterMessage(update, newSelect(5*time.Second))
		err := s.attemptCancellation(s.startAfterMessage(update))
		s.require(err == nil, "the first attempt fails with {%v}", err)
	})
}

func TestCancellationWaitsForUnreachableLockOwnerUntilTerminate(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		s.dropChunks(1, 0)
		first, second := s.startAfterMessage(s.newRemoteUpdate()), s.startAfterMessage(s.newRemoteUpdate())
		for _, id := range []string{first, second} {
			s.requirePendingCancellation(id)
			s.World.RunFor(10 * time.Second)
			s.requirePendingCancellation(id)
		}
		s.Terminate(second)
		s.requireOutcome(second, abortcode.Terminated)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(first, committed)
	})
}
