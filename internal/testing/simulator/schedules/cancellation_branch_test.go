package schedules

import (
	"cmp"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestCancellationFollowsMessageWithQuotesInTwoBranches(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		if code := s.cancelBesideOtherBranch(quote); code != committed {
			s.t.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
	})
}

// cancelBesideOtherBranch cancels a transaction whose message starts two branches: one with instruction, and one that
// fetches after 8 steps. It returns the code of the outcome.
func (s *scenario) cancelBesideOtherBranch(instruction script.Instruction) string {
	steps := slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 8)
	id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
		append(steps, quote), {instruction},
	}})
	s.setTaskDuration(40 * time.Millisecond)
	s.requireProofAccepted("key")
	s.Cancel(id)
	return s.WaitForOutcome(id).ErrorCode
}

func TestRetryOfLongCancellationGetsRefusal(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = 1500 * time.Millisecond
		steps := slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 12)
		id := s.startSuspended(0, slices.Insert(steps, 0, newReceive("key"), quote)...)
		s.setTaskDuration(250 * time.Millisecond)
		s.requireProofAccepted("key")
		s.requirePendingCancellation(id)
		s.requireOutcome(id, committed)
		s.requireCancellationError(id, rpc.FailedPrecondition)
	})
}

func TestCancellationFollowsMessageBesideFailingRequest(t *testing.T) {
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
			{newPayment(script.IdempotentEndpoint, 0)}, {newReceive("key"), quote},
		}})
		s.requireProofAccepted("key")
		s.Cancel(id)
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			s.t.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
	})
}

// Until the last payment is issued, the log equals that of a transaction that needs the retry to commit.
func TestFailedRequestIsRetriedBesideAwaitedWork(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, requestCount := s.attemptCancellationBesideFailure(newPayment(script.IdempotentEndpoint, 0))
		s.requireAbortAfterRequests(id, abortcode.Cancelled, 2)
		s.require(*requestCount == 3, "requestCount is %d, expected 3", *requestCount)
	})
}

func TestCancellationStopsAtUnawaitedPayment(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		var updates []script.Instruction
		for range 12 {
			updates = append(updates, script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", 0), Duration: time.Minute})
		}
		s.setTaskDuration(40 * time.Millisecond)
		id, requestCount := s.attemptCancellationDuringDebit(0, script.Instruction{
			Kind: script.KindRace, Branches: [][]script.Instruction{{newPayment(script.OneShotEndpoint, 0), {Kind: script.KindFail}}, updates},
		})
		if s.WaitForOutcome(id).ErrorCode == committed {
			s.t.Errorf("the transaction commits with requestCount %d, expected an abort", *requestCount)
		}
	})
}

func TestNewLeaderDoesNotRetryFailedRequestDuringCancellation(t *testing.T) {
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
		if *requestCount > 1 {
			s.t.Errorf("the cancelled transaction has requestCount %d, expected 1", *requestCount)
		}
	})
}

func TestCancellationWaitsForRemoteLockBesideFailedRequest(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		s.FetchFaults.HTTPStatus = http.StatusServiceUnavailable
		s.dropChunks(1, 0)
		id := s.startAfterMessage(script.Instruction{
			Kind: script.KindRace, Branches: [][]script.Instruction{{newPayment(script.IdempotentEndpoint, 0)}, {s.newRemoteUpdate()}},
		})
		s.Cancel(id)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			s.t.Errorf("the transaction ends with %q although its lock was free", code)
		}
	})
}
