package schedules

import (
	"cmp"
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
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The record does not name branches, so engine.GetMessagePhase takes the second fetch for the next of a series.
func TestKnownIssueReplyToOtherBranchLetsCancellationOvertakeMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		var violation error
		if code := s.cancelBesideOtherBranch(script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint}); code != committed {
			violation = fmt.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

// cancelBesideOtherBranch cancels a transaction whose message starts two branches: one with instruction, and one that
// fetches after 8 steps. It returns the code of the outcome.
func (s *scenario) cancelBesideOtherBranch(instruction script.Instruction) string {
	steps := slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 8)
	id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
		append(steps, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint}), {instruction},
	}})
	s.setTaskDuration(40 * time.Millisecond)
	s.requireProofAccepted("key")
	s.Cancel(id)
	return s.WaitForOutcome(id).ErrorCode
}

// The wait exceeds maxFinalResultDelay. After outcome_unknown, a client with NeedsFinalResult reports every refusal with
// that code.
func TestKnownIssueLongWaitHidesRefusalFromLegacyClient(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = 1500 * time.Millisecond
		steps := slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 12)
		id := s.startSuspended(0, slices.Insert(steps, 0, newReceive("key"), newPayment(script.IdempotentEndpoint, 0))...)
		s.setTaskDuration(250 * time.Millisecond)
		s.requireProofAccepted("key")
		err := s.waitForResults(s.cancelWithoutTimeout(id, true))[0].Error
		s.requireOutcome(id, committed)
		var violation error
		if err.GetCode() == reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			violation = fmt.Errorf("the first attempt has the error {%v}, expected failed_precondition", err)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

// engine.State.observeCompetingChoice counts every reply, because a suspended retry might have preceded it.
func TestKnownIssueFailingRequestLetsCancellationOvertakeMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		var failingKey string
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, request platform.FetchRequest) {
			failingKey = cmp.Or(failingKey, request.IdempotencyKey)
			switch {
			case stage != simulator.FetchSending:
			case request.IdempotencyKey == failingKey:
				s.FetchFaults = simulator.FetchFaults{HTTPStatus: http.StatusServiceUnavailable}
			default:
				s.FetchFaults = simulator.FetchFaults{ReplyDelay: 700 * time.Millisecond}
			}
		}
		id := s.startSuspended(0, script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{
			{newPayment(script.IdempotentEndpoint, 0)}, {newReceive("key"), newPayment(script.IdempotentEndpoint, 0)},
		}})
		s.requireProofAccepted("key")
		s.Cancel(id)
		var violation error
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			violation = fmt.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

// Until the last payment is issued, the log equals that of a transaction that needs the retry to commit.
func TestKnownIssueFailedRequestIsRetriedBesideAwaitedWork(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, requestCount := s.attemptCancellationBesideFailure(newPayment(script.IdempotentEndpoint, 0))
		s.requireOutcome(id, abortcode.Cancelled)
		var violation error
		if *requestCount > 2 {
			violation = fmt.Errorf("the cancelled transaction has requestCount %d, expected 2", *requestCount)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

// Without the cancellation, the reply precedes the last lock, and the program fails.
func TestKnownIssueRefusedCancellationDropsUnawaitedRequest(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		var updates []script.Instruction
		for range 12 {
			updates = append(updates, script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 0), Duration: time.Minute})
		}
		s.setTaskDuration(40 * time.Millisecond)
		id, requestCount := s.attemptCancellationDuringDebit(0, script.Instruction{
			Kind: script.KindRace, Branches: [][]script.Instruction{{newPayment(script.OneShotEndpoint, 0), {Kind: script.KindFail}}, updates},
		})
		var violation error
		if s.WaitForOutcome(id).ErrorCode == committed {
			violation = fmt.Errorf("the transaction commits with requestCount %d, expected an abort", *requestCount)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

// The log does not distinguish this failure from an attempt that was in flight when its leader stopped.
func TestKnownIssueNewLeaderRetriesFailedRequestDuringCancellation(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		payment := newPayment(script.IdempotentEndpoint, 0)
		id, requestCount := s.attemptCancellationDuringRequests([]simulator.FetchFaults{newSlowFailure(http.StatusServiceUnavailable)}, payment, payment)
		countRequest, hasFailed := s.Hooks.OnFetch, false
		s.Hooks.OnFetch = func(node *simulator.Node, stage simulator.FetchStage, request platform.FetchRequest) {
			countRequest(node, stage, request)
			hasFailed = hasFailed || stage == simulator.FetchDelivered
		}
		s.runUntil("the request has failed", func() bool { return hasFailed })
		stoppedNodes := s.failGroup(0, false)
		s.requireOutcome(id, abortcode.Cancelled)
		restartNodes(stoppedNodes...)
		var violation error
		if *requestCount > 1 {
			violation = fmt.Errorf("the cancelled transaction has requestCount %d, expected 1", *requestCount)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

// engine.State.ListAwaitedLockOwners is empty beside an exempt fetch, and the gate does not wait for a failed one.
func TestKnownIssueFailedRequestLetsCancellationOvertakeRemoteLock(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		s.FetchFaults.HTTPStatus = http.StatusServiceUnavailable
		s.dropChunks(1, 0)
		id := s.startAfterMessage(script.Instruction{
			Kind: script.KindRace, Branches: [][]script.Instruction{{newPayment(script.IdempotentEndpoint, 0)}, {s.newRemoteUpdate()}},
		})
		s.Cancel(id)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		var violation error
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			violation = fmt.Errorf("the transaction ends with %q although its lock was free", code)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}
