package schedules

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// prepareCredit leaves a credit prepared on an empty account and on a tally of group 0, until the message filter is reset.
// It returns the instructions that wait for the outcome.
func (s *scenario) prepareCredit() (blocked map[string]script.Instruction) {
	payer, payee, credit := s.createAccount(1, 100), s.newName("payee", 0), s.newPreparedCredit(0)
	s.dropChunks(0, 1)
	s.startScript(1, newTransfer(payer, payee, 30), credit)
	s.World.RunFor(settleTime)
	return map[string]script.Instruction{
		"read": {Kind: script.KindReadTally, Key: credit.Key}, "reserve": newTransfer(payee, payer, 30),
	}
}

func TestCancellationFollowsMessageWithBlockedLocalOperation(t *testing.T) {
	for _, name := range []string{"read", "reserve"} {
		runSchedule(t, name, simulator.Options{GroupCount: 2}, func(s *scenario) {
			id := s.startAfterMessage(s.prepareCredit()[name])
			s.require(len(s.findOpen(0, id).Pending) == 1, "the operation is not pending")
			s.Cancel(id)
			s.World.RunFor(settleTime)
			s.World.SetMessageFilter(nil)
			s.requireOutcome(id, committed)
		})
	}
}

func TestCancellationWaitsForBlockedLocalReadUntilTerminate(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		id := s.startAfterMessage(s.prepareCredit()["read"])
		s.requirePendingCancellation(id)
		s.World.RunFor(10 * time.Second)
		s.Terminate(id)
		s.requireOutcome(id, abortcode.Terminated)
		s.World.SetMessageFilter(nil)
	})
}

func TestCancellationFollowsMessageWithExpiredTimeouts(t *testing.T) {
	for owner := range 2 {
		runSchedule(t, fmt.Sprint("owner ", owner), simulator.Options{GroupCount: 2}, func(s *scenario) {
			s.FetchFaults.ReplyDelay = 700 * time.Millisecond
			key := s.newName("key", 0)
			polls := slices.Repeat([]script.Instruction{newSelect(time.Microsecond, script.Source{Key: s.newName("idle", owner)})}, 12)
			id := s.startSuspended(0, slices.Insert(polls, 0, newReceive(key), newPayment(script.IdempotentEndpoint, 0))...)
			s.sendTo(script.Source{Key: key})
			s.Cancel(id)
			s.requireOutcome(id, committed)
		})
	}
}

func TestCancellationWaitsForConfirmationOfRefusal(t *testing.T) {
	for retryStatus, expectedCode := range map[int]string{http.StatusNotFound: committed, http.StatusServiceUnavailable: abortcode.Cancelled} {
		runSchedule(t, fmt.Sprint(retryStatus), simulator.Options{}, func(s *scenario) {
			s.FetchFaults = simulator.FetchFaults{SurplusHTTPStatus: http.StatusNotFound, HTTPStatus: retryStatus, ReplyDelay: 200 * time.Millisecond}
			requestCount := 0
			s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
				if stage == simulator.FetchSending {
					requestCount++
				}
			}
			id := s.startSuspended(0, newReceive("key"), quote)
			s.requireProofAccepted("key")
			s.Cancel(id)
			s.requireOutcome(id, expectedCode)
			s.require(requestCount == 2, "requestCount is %d, expected 2", requestCount)
		})
	}
}

func TestCancelledWaiterWithFailedRequestGetsNoLock(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		s.FetchFaults.HTTPStatus = http.StatusServiceUnavailable
		update := s.newRemoteUpdate()
		holder := s.startAfterMessage(update, newReceive(s.newName("release", 0)))
		waiter := s.startAfterMessage(script.Instruction{
			Kind: script.KindRace, Branches: [][]script.Instruction{{newPayment(script.IdempotentEndpoint, 0)}, {update}},
		})
		s.dropChunks(0, 1)
		s.Cancel(waiter)
		s.World.RunFor(settleTime)
		s.Cancel(holder)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(waiter, abortcode.Cancelled)
	})
}

func TestNewLeaderDoesNotRetryDeferredRequestDuringCancellation(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		failure, payment := newSlowFailure(http.StatusServiceUnavailable), newPayment(script.IdempotentEndpoint, 0)
		failure.RetryAfter = 2 * time.Second
		id, requestCount := s.attemptCancellationDuringRequests([]simulator.FetchFaults{failure}, payment, payment)
		s.World.RunFor(time.Second)
		stoppedNodes := s.failGroup(0, false)
		s.requireOutcome(id, abortcode.Cancelled)
		s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
		restartNodes(stoppedNodes...)
	})
}

// The owner's answer with the timeout is in transit when the cancellation arrives.
func TestCancellationWaitsForConfirmationOfTimeout(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		s.dropChunks(1, 0)
		id := s.startAfterMessage(newSelect(3*settleTime, script.Source{Key: s.newName("idle", 1)}))
		s.World.RunFor(5 * settleTime)
		s.Cancel(id)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(id, committed)
	})
}

func TestCancellationFollowsDeferredLocalAnswer(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		// The answers of one step exceed the byte budget of an entry.
		branches := slices.Repeat([][]script.Instruction{{newSubscription("large")}}, 10)
		ids := s.startBurst(20, newSubscription("trigger"), script.Instruction{Kind: script.KindParallel, Branches: branches})
		s.World.RunFor(settleTime)
		publication := newMessage(script.NewsTopic, "large", "m")
		publication.Payload = simulator.NewPayload(strings.Repeat("x", 30_000))
		s.require(s.WaitForResult(s.Publish(publication)).Error == nil, "the publication fails")
		s.Publish(newMessage(script.NewsTopic, "trigger", "t"))
		s.runUntil("an answer is deferred", func() bool {
			return slices.ContainsFunc(ids, func(id string) bool {
				open := s.findOpen(0, id)
				return open != nil && open.OperationCount > 1 && len(open.Pending) > 0
			})
		})
		s.cancelBurst(ids)
		for _, id := range ids {
			s.requireOutcome(id, committed)
		}
	})
}

func TestCancellationWaitsForRemoteLockAfterReplyToOtherBranch(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = 400 * time.Millisecond
		s.dropChunks(1, 0)
		id := s.startAfterMessage(script.Instruction{
			Kind: script.KindParallel, Branches: [][]script.Instruction{{newPayment(script.IdempotentEndpoint, 0)}, {s.newRemoteUpdate()}},
		})
		s.Cancel(id)
		s.World.RunFor(time.Second)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(id, committed)
	})
}

// The check of group 2 is outstanding when group 1 grants the contended lock.
func TestContendedLockDoesNotEndWaitForMessageInTransit(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		update, releaseKey, remoteKey := s.newRemoteUpdate(), s.newName("release", 0), s.newName("key", 2)
		holder := s.startAfterMessage(update, newReceive(releaseKey))
		waiter := s.startAfterMessage(script.Instruction{
			Kind: script.KindParallel, Branches: [][]script.Instruction{{update}, {newReceive(remoteKey)}},
		})
		s.dropChunks(2, 0)
		s.sendTo(script.Source{Key: remoteKey})
		s.Cancel(waiter)
		s.World.RunFor(settleTime)
		s.sendTo(script.Source{Key: releaseKey})
		s.requireOutcome(holder, committed)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(waiter, committed)
	})
}

func TestCancelledWaiterWithFailedRequestSendsNoPayment(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		s.FetchFaults = simulator.FetchFaults{HTTPStatus: http.StatusServiceUnavailable, RetryAfter: 10 * time.Second}
		update, payment := s.newRemoteUpdate(), newPayment(script.IdempotentEndpoint, 0)
		holder := s.startAfterMessage(update, newReceive(s.newName("release", 0)))
		waiter := s.startAfterMessage(script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{{payment}, {update, payment}}})
		s.dropChunks(0, 1)
		s.Cancel(holder)
		s.World.RunFor(settleTime)
		requestCount := 0
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			if stage == simulator.FetchSending {
				requestCount++
			}
		}
		s.Cancel(waiter)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(waiter, abortcode.Cancelled)
		s.require(requestCount == 0, "requestCount is %d after the cancellation, expected 0", requestCount)
	})
}
