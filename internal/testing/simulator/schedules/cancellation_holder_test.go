package schedules

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// runBothVariants requires that findViolation returns nil for each value of its flag.
func runBothVariants(t *testing.T, options simulator.Options, findViolation func(*scenario, bool) error) {
	for _, variant := range []bool{false, true} {
		runSchedule(t, fmt.Sprint(variant), options, func(s *scenario) { testkit.RequireNoError(s.t, findViolation(s, variant)) })
	}
}

// checkCancelledWaiter cancels a waiter, which has branch as its second branch, and then the holder of its lock. It
// returns an error if the waiter sends the payment that follows the lock.
func (s *scenario) checkCancelledWaiter(branch script.Instruction) error {
	update := script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 0), Duration: time.Minute}
	holder := s.startAfterMessage(update, newReceive(s.newName("release", 0)))
	waiter := s.startAfterMessage(script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
		{branch}, {update, newPayment(script.IdempotentEndpoint, 0)},
	}})
	requestCount := 0
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchSending {
			requestCount++
		}
	}
	s.cancelBurst([]string{waiter, holder})
	s.requireOutcome(holder, abortcode.Cancelled)
	s.World.SetMessageFilter(nil)
	s.requireOutcome(waiter, abortcode.Cancelled)
	if requestCount > 0 {
		return fmt.Errorf("the cancelled waiter has requestCount %d, expected 0", requestCount)
	}
	return nil
}

func TestCancelledWaiterWithBlockedLocalReadDoesNotUseItsLock(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		err := s.checkCancelledWaiter(s.prepareCredit()["read"])
		s.require(err == nil, "%v", err)
	})
}

func TestCancellationWaitsForLocalReadBesideContendedLock(t *testing.T) {
	runBothVariants(t, simulator.Options{GroupCount: 2}, func(s *scenario, isContended bool) error {
		update := script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 0), Duration: time.Minute}
		if isContended {
			defer s.cancelBurst([]string{s.startAfterMessage(update, newReceive(s.newName("release", 0)))})
		}
		id := s.startAfterMessage(script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{
			{s.prepareCredit()["read"]}, {update, newReceive(s.newName("idle", 0))},
		}})
		s.Cancel(id)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			return fmt.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
		return nil
	})
}

func TestCancelledWaiterWithRemoteReceiveDoesNotUseItsLock(t *testing.T) {
	runBothVariants(t, simulator.Options{GroupCount: 2}, func(s *scenario, isKeyRemote bool) error {
		owner := 0
		if isKeyRemote {
			owner = 1
		}
		return s.checkCancelledWaiter(newReceive(s.newName("idle", owner)))
	})
}

func TestCancellationWaitsForRemoteLockBesideRetry(t *testing.T) {
	runBothVariants(t, simulator.Options{GroupCount: 2}, func(s *scenario, isNextAttemptRefused bool) error {
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			if stage != simulator.FetchSending {
				return
			}
			s.FetchFaults = simulator.FetchFaults{ReplyDelay: 3 * time.Second}
			if isNextAttemptRefused {
				s.FetchFaults, isNextAttemptRefused = simulator.FetchFaults{HTTPStatus: http.StatusTooManyRequests}, false
			}
		}
		key := s.newName("key", 0)
		id := s.startSuspended(0, script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{
			{newPayment(script.OneShotEndpoint, 0)}, {newReceive(key), s.newRemoteUpdate()},
		}})
		s.World.RunFor(2 * settleTime)
		s.dropChunks(1, 0)
		s.sendTo(script.Source{Key: key})
		s.Cancel(id)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			return fmt.Errorf("the transaction ends with %q although its lock was free", code)
		}
		return nil
	})
}

func TestCancellationFollowsBufferedMessageBehindRemoteLock(t *testing.T) {
	runBothVariants(t, simulator.Options{GroupCount: 2}, func(s *scenario, isLockFirst bool) error {
		key := s.newName("key", 0)
		instructions := []script.Instruction{newReceive(key), s.newRemoteUpdate()}
		if isLockFirst {
			slices.Reverse(instructions)
		}
		s.sendTo(script.Source{Key: key})
		s.dropChunks(1, 0)
		id := s.startScript(0, instructions...)
		s.Cancel(id)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			return fmt.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
		return nil
	})
}

func TestCancelledReceiverDoesNotUseTheMessageOfItsCancelledHolder(t *testing.T) {
	runBothVariants(t, simulator.Options{GroupCount: 2}, func(s *scenario, isKeyRemote bool) error {
		key := s.newName("key", 0)
		if isKeyRemote {
			key = s.newName("key", 1)
		}
		s.sendTo(script.Source{Key: key})
		holder := s.startSuspended(0, newReceive(key), newReceive(s.newName("release", 0)))
		waiter := s.startSuspended(0, newReceive(key), newPayment(script.IdempotentEndpoint, 0))
		s.cancelBurst([]string{waiter, holder})
		if code := s.WaitForOutcome(waiter).ErrorCode; code != abortcode.Cancelled {
			return fmt.Errorf("the waiter has ErrorCode %q, expected %q", code, abortcode.Cancelled)
		}
		return nil
	})
}

func TestCancelledTransactionDoesNotPayWithTheLockOfACancelledHolder(t *testing.T) {
	runBothVariants(t, simulator.Options{GroupCount: 2}, func(s *scenario, isGrantInTransit bool) error {
		update := script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 0), Duration: time.Minute}
		holder := s.startAfterMessage(update, newReceive(s.newName("release", 0)))
		if isGrantInTransit {
			s.dropChunks(1, 0)
		}
		waiter := s.startAfterMessage(s.newRemoteUpdate(), update, newPayment(script.IdempotentEndpoint, 0))
		s.World.RunFor(settleTime)
		s.Cancel(waiter)
		s.Cancel(holder)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		if code := s.WaitForOutcome(waiter).ErrorCode; code != abortcode.Cancelled {
			return fmt.Errorf("the waiter has ErrorCode %q, expected %q", code, abortcode.Cancelled)
		}
		return nil
	})
}
