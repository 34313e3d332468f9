package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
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

// The suspension of claims is not replicated.
func TestKnownIssueNewLeaderSendsRequestsDuringCancellation(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = time.Second
		id, requestCount := s.startPaymentSeries(script.OneShotEndpoint)
		s.require(s.attemptCancellation(id) != nil, "the first attempt succeeds, expected a refusal")
		s.World.RunFor(time.Second)
		s.require(*requestCount == 1, "requestCount is %d before the leader fails, expected 1", *requestCount)
		stoppedNodes := s.failGroup(0, false)
		s.World.RunFor(3 * time.Second)
		var violation error
		if *requestCount > 1 {
			violation = fmt.Errorf("requestCount is %d within 5 s of the attempt, expected 1", *requestCount)
		}
		restartNodes(stoppedNodes...)
		s.Cancel(id)
		s.requireOutcome(id, abortcode.Cancelled)
		testkit.ExpectFailure(s.t, violation)
	})
}

// The later cancellation reuses the barrier of the refused one.
func TestKnownIssueCancellationAfterRefusedAttemptOvertakesMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		key := s.newName("key", 1)
		id := s.startSuspended(0, newReceive(key))
		s.World.RunFor(settleTime)
		s.dropChunks(1, 0)
		s.require(s.attemptCancellation(id) != nil, "the first attempt succeeds, expected a refusal")
		s.World.SetMessageFilter(nil)
		s.World.RunFor(10 * time.Second)
		s.dropChunks(1, 0)
		s.WaitForResult(s.Send(newMessage(script.JobsChannel, key, "proof")))
		s.Cancel(id)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		var violation error
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			violation = fmt.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

// engine.GetMessagePhase does not distinguish branches.
func TestKnownIssueSleepOfOtherBranchLetsCancellationOvertakeMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = time.Second
		steps := slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 8)
		id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
			append(steps, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint}),
			{newSelect(50 * time.Millisecond)},
		}})
		s.setTaskDuration(40 * time.Millisecond)
		s.requireProofAccepted("key")
		s.Cancel(id)
		var violation error
		if code := s.WaitForOutcome(id).ErrorCode; code != committed {
			violation = fmt.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}
