package schedules

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestOnlyTerminateAbortsTransactionThatStaysRunnable(t *testing.T) {
	for _, expectedCode := range []string{committed, abortcode.Terminated} {
		runSchedule(t, expectedCode, simulator.Options{}, func(s *scenario) {
			s.setTaskDuration(10 * time.Millisecond)
			id := s.startScript(0, slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 200)...)
			s.runUntil("the start is committed", func() bool { return s.findOpen(0, id) != nil })
			s.requirePendingCancellation(id)
			if expectedCode == abortcode.Terminated {
				s.Terminate(id)
			}
			s.requireOutcome(id, expectedCode)
		})
	}
}

func TestCancellationWithUnreachableParticipantDoesNotBlockItsBatch(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		id := s.startSuspended(0, newTransfer(s.createAccount(1, 100), "", 100), newReceive(s.newName("key", 0)))
		s.World.RunFor(settleTime)
		s.dropChunks(0, 1)
		// Only the first attempt has an effect.
		for _, expectedCode := range []reprisev1.ErrorCode{
			reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, reprisev1.ErrorCode_ERROR_CODE_OVERLOADED,
		} {
			results := s.waitForResults(s.submitOnce(s.FindLeader(0), &reprisev1.SubmitRequest{
				Starts:        []*reprisev1.StartRequest{newStart(s.newName("local", 0), 0)},
				Cancellations: []*reprisev1.CancelRequest{{Id: id}},
			}))
			s.require(results[0].Error == nil, "the attempt of a start that involves no other group fails with {%v}", results[0].Error)
			s.require(results[1].Error.GetCode() == expectedCode, "the cancellation has the result {%v}, expected %v", results[1], expectedCode)
			isFirst := expectedCode == reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
			s.require(results[1].Error.GetCausedAbort() == isFirst, "the result is {%v}, expected caused_abort %t", results[1], isFirst)
		}
		s.require(s.WaitForResult(s.Cancel(id)).Error == nil && s.findOpen(0, id) == nil, "the retries do not end with the outcome")
		s.require(s.requireOutcome(id, abortcode.Cancelled).ReleasePending, "the outcome lacks release_pending")
		s.World.SetMessageFilter(nil)
	})
}

// cancelBehindRemoteMessage cancels a transaction of group 0 after group 1 has acknowledged its message, which takes
// transitTime. It returns the code of the outcome.
func (s *scenario) cancelBehindRemoteMessage(isPublication bool, transitTime time.Duration) string {
	key := s.newName("key", 1)
	wait, name, send := newReceive(key), script.JobsChannel, s.Send
	if isPublication {
		wait, name, send = newSubscription(key), script.NewsTopic, s.Publish
	}
	id := s.startSuspended(0, wait)
	s.World.RunFor(settleTime)
	s.dropChunks(1, 0)
	s.WaitForResult(send(newMessage(name, key, "proof")))
	s.Cancel(id)
	s.World.RunFor(transitTime)
	s.World.SetMessageFilter(nil)
	return s.WaitForOutcome(id).ErrorCode
}

func TestCancellationFollowsMessageOfOtherGroup(t *testing.T) {
	for _, isPublication := range []bool{false, true} {
		// With the longer transitTime, the first attempt of the cancellation stays pending.
		for _, transitTime := range []time.Duration{settleTime, 700 * time.Millisecond} {
			runSchedule(t, fmt.Sprint("publication ", isPublication, " ", transitTime), simulator.Options{GroupCount: 2}, func(s *scenario) {
				code := s.cancelBehindRemoteMessage(isPublication, transitTime)
				s.require(code == committed, "the transaction ends with %q although its message was acknowledged first", code)
			})
		}
	}
}

func TestCancellationWaitsForUnreachableTopicOwner(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		id := s.startSuspended(0, newSubscription(s.newName("key", 1)))
		s.dropChunks(1, 0)
		s.requirePendingCancellation(id)
		s.World.RunFor(30 * time.Second)
		s.requirePendingCancellation(id)
		s.World.SetMessageFilter(nil)
		s.requireOutcome(id, abortcode.Cancelled)
	})
}

func TestCancellationWaitsForOneAttemptOfAQuote(t *testing.T) {
	for status, expectedCode := range map[int]string{0: committed, http.StatusServiceUnavailable: abortcode.Cancelled} {
		runSchedule(t, expectedCode, simulator.Options{}, func(s *scenario) {
			id, requestCount := s.attemptCancellationDuringRequests([]simulator.FetchFaults{{HTTPStatus: status, ReplyDelay: time.Second}}, quote)
			s.requireOutcome(id, expectedCode)
			s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
		})
	}
}

func TestCancellationFollowsLongDelayedMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		if code := s.cancelBehindRemoteMessage(false, 3*time.Second); code != committed {
			s.t.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
	})
}

// attemptCancellation sends a cancellation to the leader of group 0 once.
func (s *scenario) attemptCancellation(id string) *reprisev1.Error {
	return s.submitWrite(&reprisev1.SubmitRequest{Cancellations: []*reprisev1.CancelRequest{{Id: id}}})
}

func TestNoNonIdempotentRequestFollowsCancellation(t *testing.T) {
	payments := slices.Repeat([]script.Instruction{{Kind: script.KindFetch, Key: script.OneShotEndpoint}}, 30)
	countRequests := func(s *scenario) (requestCount *int) {
		requestCount = new(0)
		s.FetchFaults.ReplyDelay = 80 * time.Millisecond
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			if stage == simulator.FetchSending {
				*requestCount++
			}
		}
		return requestCount
	}
	runSchedule(t, "request in flight", simulator.Options{}, func(s *scenario) {
		id, requestCount := s.startSuspended(0, append([]script.Instruction{newReceive("key")}, payments...)...), countRequests(s)
		s.requireProofAccepted("key")
		s.runUntil("a request is sent", func() bool { return *requestCount > 0 })
		s.attemptCancellation(id)
		s.requireOutcome(id, abortcode.Cancelled)
		s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
	})
	runSchedule(t, "between attempts", simulator.Options{}, func(s *scenario) {
		steps := slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 14)
		id, requestCount := s.startSuspended(0, slices.Concat([]script.Instruction{newReceive("key")}, steps, payments)...), countRequests(s)
		s.setTaskDuration(40 * time.Millisecond)
		s.requireProofAccepted("key")
		s.require(s.attemptCancellation(id) != nil, "the first attempt succeeds, expected a refusal")
		s.World.RunFor(3 * time.Second)
		s.Cancel(id)
		s.requireOutcome(id, abortcode.Cancelled)
		s.require(*requestCount == 0, "requestCount is %d, expected 0", *requestCount)
	})
}

func TestCancellationStopsSeriesOfIdempotentPayments(t *testing.T) {
	for _, replyDelay := range []time.Duration{80 * time.Millisecond, 700 * time.Millisecond} {
		runSchedule(t, replyDelay.String(), simulator.Options{}, func(s *scenario) {
			s.FetchFaults.ReplyDelay = replyDelay
			id, requestCount := s.startPaymentSeries(script.IdempotentEndpoint)
			s.attemptCancellation(id)
			s.requireOutcome(id, abortcode.Cancelled)
			s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
		})
	}
}

func TestCancellationStopsSeriesOfPaymentsBesidePollingBranch(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, requestCount := s.attemptCancellationDuringRequests([]simulator.FetchFaults{{ReplyDelay: time.Second}},
			script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
				slices.Repeat([]script.Instruction{newPayment(script.IdempotentEndpoint, 0)}, 30),
				slices.Repeat([]script.Instruction{newSelect(400 * time.Millisecond)}, 30),
			}})
		s.requireOutcome(id, abortcode.Cancelled)
		s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
	})
}

func TestCancellationStopsSeriesOfPaymentsWithIntermediateSteps(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		series := slices.Repeat([]script.Instruction{newPayment(script.IdempotentEndpoint, 0), {Kind: script.KindNow}}, 30)
		id, requestCount := s.attemptCancellationDuringRequests([]simulator.FetchFaults{{ReplyDelay: time.Second}}, series...)
		s.requireOutcome(id, abortcode.Cancelled)
		s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
	})
}

func TestCancellationWaitsForLastPaymentInFlight(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = 80 * time.Millisecond
		id, requestCount := s.startPaymentSeries(script.IdempotentEndpoint)
		s.runUntil("the last request is sent", func() bool { return *requestCount == 30 })
		s.Cancel(id)
		s.requireOutcome(id, committed)
	})
}

func TestOtherBranchDoesNotLetCancellationOvertakeMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = 1500 * time.Millisecond
		id := s.startSuspended(0, script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
			{newReceive("key"), {Kind: script.KindFetch, Key: script.IdempotentEndpoint}},
			{newSelect(time.Second)},
		}})
		s.requireProofAccepted("key")
		s.Cancel(id)
		s.requireOutcome(id, committed)
	})
}

func TestCancellationFinishesAtAnyRetryInterval(t *testing.T) {
	for _, interval := range []time.Duration{3 * time.Second, 125 * time.Second} {
		runSchedule(t, interval.String(), simulator.Options{GroupCount: 2}, func(s *scenario) {
			id := s.startSuspended(0, newReceive(s.newName("key", 1)))
			s.dropChunks(1, 0)
			s.requirePendingCancellation(id)
			s.requirePendingCancellation(id)
			s.World.SetMessageFilter(nil)
			s.World.RunFor(interval)
			s.require(s.findOpen(0, id) == nil, "the transaction is open %v after the attempts", interval)
			s.requireRepeatedCancellation(id)
		})
	}
}

// cancelBehindReportedCommit cancels a receiver in group 0 after group 1 has reported the commit of a sender, whose
// decision has not reached owner. It returns the code of the receiver's outcome.
func (s *scenario) cancelBehindReportedCommit(owner int, isTopic bool) string {
	source := script.Source{IsTopic: isTopic, Key: s.newName("key", owner)}
	id := s.startSuspended(0, newSelect(0, source))
	s.World.RunFor(settleTime)
	s.dropChunks(owner, 1)
	sender := s.startScript(1, script.Instruction{Kind: script.KindSend, Sources: []script.Source{source}, Amount: 1, Duration: time.Minute})
	s.World.RunFor(settleTime)
	s.dropChunks(1, owner)
	s.requireOutcome(sender, committed)
	s.require(s.findOpen(0, id).IsSuspended(), "the message has already arrived")
	s.Cancel(id)
	s.World.RunFor(settleTime)
	s.World.SetMessageFilter(nil)
	return s.WaitForOutcome(id).ErrorCode
}

func TestCancellationFollowsMessageOfReportedCommit(t *testing.T) {
	for _, c := range []struct {
		owner   int
		isTopic bool
	}{{0, false}, {0, true}, {2, false}, {2, true}} {
		runSchedule(t, fmt.Sprintf("%+v", c), simulator.Options{GroupCount: 3}, func(s *scenario) {
			code := s.cancelBehindReportedCommit(c.owner, c.isTopic)
			s.require(code == committed, "the receiver ends with %q although the sender's commit was reported first", code)
		})
	}
}

func TestSleepOfOtherBranchDoesNotLetCancellationOvertakeMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = time.Second
		code := s.cancelBesideOtherBranch(newSelect(50 * time.Millisecond))
		s.require(code == committed, "the transaction ends with %q although its message was acknowledged first", code)
	})
}
