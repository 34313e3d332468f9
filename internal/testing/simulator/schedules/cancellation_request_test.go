package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// startPaymentSeries starts a transaction that sends 30 requests to endpoint after a message. It returns once the first
// is sent.
func (s *scenario) startPaymentSeries(endpoint string) (id string, requestCount *int) {
	requestCount = new(0)
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchSending {
			*requestCount++
		}
	}
	payments := slices.Repeat([]script.Instruction{{Kind: script.KindFetch, Key: endpoint}}, 30)
	id = s.startSuspended(0, slices.Insert(payments, 0, newReceive("key"))...)
	s.requireProofAccepted("key")
	s.runUntil("a request is sent", func() bool { return *requestCount > 0 })
	return id, requestCount
}

// attemptCancellationDuringPayment returns once the first payment of a series has its reply.
func (s *scenario) attemptCancellationDuringPayment(endpoint string) (id string, requestCount *int) {
	s.FetchFaults.ReplyDelay = time.Second
	id, requestCount = s.startPaymentSeries(endpoint)
	s.require(s.attemptCancellation(id) != nil, "the first attempt succeeds, expected an error")
	s.World.RunFor(time.Second)
	s.require(*requestCount == 1, "requestCount is %d under the first leader, expected 1", *requestCount)
	return id, requestCount
}

func (s *scenario) requireCancellationError(id string, expectedCode reprisev1.ErrorCode) *reprisev1.Error {
	s.t.Helper()
	err := s.attemptCancellation(id)
	s.require(err.GetCode() == expectedCode, "the attempt has the error {%v}, expected %v", err, expectedCode)
	return err
}

func (s *scenario) requirePendingCancellation(id string) {
	s.t.Helper()
	err := s.requireCancellationError(id, rpc.OutcomeUnknown)
	s.require(err.GetCancellationPending(), "the error {%v} lacks cancellation_pending", err)
}

func TestNewLeaderSendsNoRequestDuringCancellation(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, requestCount := s.attemptCancellationDuringPayment(script.OneShotEndpoint)
		stoppedNodes := s.failGroup(0, false)
		s.World.RunFor(3 * time.Second)
		restartNodes(stoppedNodes...)
		s.requireRepeatedCancellation(id)
		s.requireOutcome(id, abortcode.Cancelled)
		s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
	})
}

func TestGroupCompletesCancellationWithoutRetry(t *testing.T) {
	for _, endpoint := range []string{script.OneShotEndpoint, script.IdempotentEndpoint} {
		for _, restartsGroup := range []bool{false, true} {
			runSchedule(t, fmt.Sprint(endpoint, " restart ", restartsGroup), simulator.Options{}, func(s *scenario) {
				id, requestCount := s.attemptCancellationDuringPayment(endpoint)
				if restartsGroup {
					restartNodes(s.failGroup(0, true)...)
				}
				s.requireOutcome(id, abortcode.Cancelled)
				s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
			})
		}
	}
}

func TestNewLeaderCompletesBulkCancellation(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		ids, batch := s.startBurst(300, newReceive(s.newName("key", 1))), &reprisev1.SubmitRequest{}
		for _, id := range ids {
			batch.Cancellations = append(batch.Cancellations, &reprisev1.CancelRequest{Id: id})
		}
		s.dropChunks(1, 0)
		for _, result := range s.waitForResults(s.submitOnce(s.FindLeader(0), batch)) {
			s.require(result.Error.GetCode() == reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the result is {%v}, expected outcome_unknown", result)
		}
		restartNodes(s.failGroup(0, true)...)
		s.World.SetMessageFilter(nil)
		for _, id := range ids {
			s.requireOutcome(id, abortcode.Cancelled)
		}
	})
}

func TestAbandonedCancellationFollowsMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = time.Second
		id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
		s.requireProofAccepted("key")
		s.requireCancellationError(id, reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
		s.requireOutcome(id, committed)
		s.require(!s.Checker.GetState(0).HasDelayedAborts(), "the cancellation outlasts the commit")
		s.World.RunFor(10 * time.Second)
		s.requireCancellationError(id, reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION)
	})
}

// cancelWithoutTimeout is like submitOnce, whose timeout is shorter than that of a real client.
func (s *scenario) cancelWithoutTimeout(id string) *attempt {
	a, leader := &attempt{}, s.FindLeader(0)
	leader.Post(0, func() {
		message := &reprisev1.SubmitRequest{Cancellations: []*reprisev1.CancelRequest{{Id: id}}}
		checkReply, batch := s.Checker.BeginSubmit(message), rpc.FromSubmitRequest(message)
		replicaapi.PrepareWrites(batch, nil, nil)(leader.GetReplica(), func(results []request.WriteResult, err *reprisev1.Error) {
			s.require(err == nil, "the cancellation of %s fails with {%v}", id, err)
			response := rpc.ToSubmitResponse(batch, results)
			checkReply(response, nil)
			a.results = response.Cancellations
		})
	})
	return a
}

// A retry would be identical to the request of another caller, for whom the transaction has already aborted.
func TestSingleCancellationThatCausesAbortNeedsNoRetry(t *testing.T) {
	const maxExtendedAbortWaiters = 8
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		var ids []string
		for range maxExtendedAbortWaiters + 2 {
			ids = append(ids, s.startSuspended(0, newTransfer(s.createAccount(1, 100), "", 100), newReceive(s.newName("key", 0))))
		}
		s.World.RunFor(settleTime)
		s.dropChunks(0, 1)
		for _, isDuplicate := range []bool{false, true} {
			result := s.waitForResults(s.cancelWithoutTimeout(ids[0]))[0]
			s.require(result.Error == nil && result.Duplicate == isDuplicate, "the result is {%v}, expected duplicate %t", result, isDuplicate)
			s.require(s.findOpen(0, ids[0]) == nil, "the transaction is open after the answer")
		}

		// Further ones must not occupy all batches that a client has in flight.
		var attempts []*attempt
		for _, id := range ids[2:] {
			attempts = append(attempts, s.cancelWithoutTimeout(id))
		}
		s.World.RunFor(settleTime)
		err := s.requireCancellationError(ids[1], reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
		s.require(err.GetCausedAbort(), "the error {%v} lacks caused_abort", err)
		for _, waiting := range attempts {
			result := s.waitForResults(waiting)[0]
			s.require(result.Error == nil && !result.Duplicate, "the result is {%v}, expected success without duplicate", result)
		}
		s.World.SetMessageFilter(nil)
	})
}
