package schedules

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// attemptCancellationDuringRequests executes instructions after a message, and attempts to cancel once while the last
// of the requests with faults is in flight. Later requests are answered at once.
func (s *scenario) attemptCancellationDuringRequests(faults []simulator.FetchFaults, instructions ...script.Instruction) (id string, requestCount *int) {
	requestCount = new(0)
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage != simulator.FetchSending {
			return
		}
		s.FetchFaults = simulator.FetchFaults{}
		if *requestCount < len(faults) {
			s.FetchFaults = faults[*requestCount]
		}
		*requestCount++
	}
	id = s.startSuspended(0, append([]script.Instruction{newReceive("key")}, instructions...)...)
	s.requireProofAccepted("key")
	s.runUntil("the requests are sent", func() bool { return *requestCount == len(faults) })
	s.requireCancellationError(id, reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	return id, requestCount
}

func newSlowFailure(status int) simulator.FetchFaults {
	return simulator.FetchFaults{HTTPStatus: status, ReplyDelay: time.Second}
}

func TestFailedRequestIsNotRetriedDuringCancellation(t *testing.T) {
	payment := newPayment(script.IdempotentEndpoint, 0)
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		for replyCount := range 2 {
			runSchedule(t, fmt.Sprint(status, " replyCount ", replyCount), simulator.Options{}, func(s *scenario) {
				faults := append(make([]simulator.FetchFaults, replyCount), newSlowFailure(status))
				id, requestCount := s.attemptCancellationDuringRequests(faults, payment, payment, payment)
				s.World.RunFor(2 * time.Second)
				s.requireRepeatedCancellation(id)
				s.requireOutcome(id, abortcode.Cancelled)
				s.require(*requestCount == len(faults), "requestCount is %d, expected %d", *requestCount, len(faults))
			})
		}
	}
}

func newPaymentWithFailingTimeout() script.Instruction {
	return script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{
		{newPayment(script.IdempotentEndpoint, 0)}, {newSelect(3 * time.Second), {Kind: script.KindFail}},
	}}
}

// If the retry were only withheld, the sleep would win.
func TestRetryOfRequestInFlightLosesNoRace(t *testing.T) {
	runSchedule(t, "only request", simulator.Options{}, func(s *scenario) {
		faults := []simulator.FetchFaults{{}, newSlowFailure(http.StatusServiceUnavailable)}
		id, requestCount := s.attemptCancellationDuringRequests(faults, newPayment(script.IdempotentEndpoint, 0), newPaymentWithFailingTimeout())
		s.requireOutcome(id, abortcode.Cancelled)
		s.require(*requestCount == 2, "requestCount is %d, expected 2", *requestCount)
	})
	runSchedule(t, "beside an awaited request", simulator.Options{}, func(s *scenario) {
		id, _ := s.attemptCancellationBesideFailure()
		s.requireOutcome(id, committed)
	})
}

// attemptCancellationBesideFailure has two requests in flight, of which one fails before the other is answered.
// instructions follow both.
func (s *scenario) attemptCancellationBesideFailure(instructions ...script.Instruction) (id string, requestCount *int) {
	faults := []simulator.FetchFaults{newSlowFailure(http.StatusServiceUnavailable), {ReplyDelay: 1500 * time.Millisecond}}
	parallel := script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
		{newPaymentWithFailingTimeout()}, {newSelect(100 * time.Millisecond), newPayment(script.IdempotentEndpoint, 0)},
	}}
	return s.attemptCancellationDuringRequests(faults, append([]script.Instruction{parallel}, instructions...)...)
}

func TestRequestThatFailedBeforeCancellationIsNotRetried(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.HTTPStatus = http.StatusServiceUnavailable
		payment := newPayment(script.IdempotentEndpoint, 0)
		id := s.startSuspended(0, script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{{payment}, {newReceive("key"), payment}}})
		s.World.RunFor(settleTime)
		s.Cancel(id)
		s.runUntil("the cancellation is logged", func() bool { return s.findOpen(0, id) == nil || s.Checker.GetState(0).HasDelayedAborts() })
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			s.require(stage != simulator.FetchSending, "an attempt follows the cancellation")
		}
		s.requireAbortAfterRequests(id, abortcode.Cancelled, 1)
	})
}

// If the throttled request were withheld, the sleep would win, and the Cancel would cause an abort that is not its own.
func TestThrottledRequestLosesNoRaceDuringCancellation(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		faults := []simulator.FetchFaults{newSlowFailure(http.StatusTooManyRequests), {ReplyDelay: 3500 * time.Millisecond}}
		id, _ := s.attemptCancellationDuringRequests(faults, script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
			{newPaymentWithFailingTimeout()}, {newSelect(100 * time.Millisecond), quote},
		}})
		s.requireOutcome(id, committed)
	})
}
