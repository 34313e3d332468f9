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

var quote = script.Instruction{Kind: script.KindFetch, Key: script.ReadOnlyEndpoint}

func newPayment(endpoint string, timeout time.Duration) script.Instruction {
	return script.Instruction{Kind: script.KindFetch, Key: endpoint, Duration: timeout}
}

// attemptCancellationDuringDebit starts a transaction that executes instructions after a proof and a request of 1 s.
// It returns while that request is in flight, after one attempt to cancel. Later requests are answered at once.
func (s *scenario) attemptCancellationDuringDebit(deadline time.Duration, instructions ...script.Instruction) (id string, requestCount *int) {
	id, requestCount = s.newName("debit", 0), new(0)
	s.FetchFaults.ReplyDelay = time.Second
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchSending {
			*requestCount++
		}
	}
	prefix := []script.Instruction{newReceive("key"), newPayment(script.IdempotentEndpoint, 0)}
	err := s.submitWrite(&reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(id, deadline, append(prefix, instructions...)...)}})
	s.require(err == nil, "the start fails with {%v}", err)
	s.sendTo(script.Source{Key: "key"})
	s.runUntil("the debit is sent", func() bool { return *requestCount > 0 })
	s.require(s.attemptCancellation(id) != nil, "the first attempt succeeds, expected an error")
	s.FetchFaults.ReplyDelay = 0
	return id, requestCount
}

func TestDisableCancellationMustPrecedeTheNextPayment(t *testing.T) {
	disable := script.Instruction{Kind: script.KindDisableCancellation}
	for _, isPaymentFirst := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("isPaymentFirst ", isPaymentFirst), simulator.Options{}, func(s *scenario) {
			instructions, expectedCode, expectedCount := []script.Instruction{disable, newPayment(script.OneShotEndpoint, 3*time.Second)}, committed, 2
			if isPaymentFirst {
				instructions = []script.Instruction{{Kind: script.KindParallel, Branches: [][]script.Instruction{
					{newPayment(script.IdempotentEndpoint, 0)}, {{Kind: script.KindNow}, disable},
				}}}
				expectedCode, expectedCount = abortcode.Cancelled, 1
			}
			id, requestCount := s.attemptCancellationDuringDebit(0, instructions...)
			s.requireOutcome(id, expectedCode)
			s.require(*requestCount == expectedCount, "requestCount is %d, expected %d", *requestCount, expectedCount)
		})
	}
}

// requireRepeatedCancellation requires that a retry learns that an earlier attempt has aborted the transaction.
func (s *scenario) requireRepeatedCancellation(id string) {
	s.t.Helper()
	result := s.WaitForResult(s.Cancel(id))
	s.require(result.Error == nil && result.Duplicate && result.GetWasCancelled(), "the retry has {%v}, expected duplicate and was_cancelled", result)
}

func TestUnsentPaymentCausesNoOutcomeButCancelled(t *testing.T) {
	for _, endpoint := range []string{script.OneShotEndpoint, script.IdempotentEndpoint} {
		newBranches := func(kind script.Kind, timeout time.Duration, other ...script.Instruction) script.Instruction {
			return script.Instruction{Kind: kind, Branches: [][]script.Instruction{{newPayment(endpoint, timeout)}, other}}
		}
		for _, c := range []struct {
			name        string
			deadline    time.Duration
			instruction script.Instruction
		}{
			{"timeout", 0, newPayment(endpoint, time.Second)},
			{"deadline", 3 * time.Second, newPayment(endpoint, 0)},
			{"race with sleep", 0, newBranches(script.KindRace, 0, newSelect(time.Second))},
			{"race with later message", 0, newBranches(script.KindRace, 0, newReceive("later"))},
			{"disabled during timeout", 0, newBranches(script.KindParallel, time.Second,
				script.Instruction{Kind: script.KindNow}, script.Instruction{Kind: script.KindDisableCancellation})},
		} {
			runSchedule(t, endpoint+" "+c.name, simulator.Options{}, func(s *scenario) {
				id, requestCount := s.attemptCancellationDuringDebit(c.deadline, c.instruction)
				s.World.RunFor(time.Second)
				s.sendTo(script.Source{Key: "later"})
				s.requireOutcome(id, abortcode.Cancelled)
				s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
				s.requireRepeatedCancellation(id)
			})
		}
	}
}

func TestOnlyMessageBeforeCancellationReleasesQuote(t *testing.T) {
	for owner := range 2 {
		for _, c := range []struct{ isTopic, isLate bool }{{false, false}, {false, true}, {true, true}} {
			runSchedule(t, fmt.Sprintf("owner %d %+v", owner, c), simulator.Options{GroupCount: 2}, func(s *scenario) {
				source := script.Source{IsTopic: c.isTopic, Key: s.newName("order", owner)}
				expectedCode, expectedCount := abortcode.Cancelled, 1
				if !c.isLate {
					s.sendTo(source)
					expectedCode, expectedCount = committed, 2
				}
				id, requestCount := s.attemptCancellationDuringDebit(0, newSelect(0, source), quote)
				if c.isLate {
					s.World.RunFor(time.Second)
					s.sendTo(source)
					s.World.RunFor(settleTime)
					restartNodes(s.failGroup(0, true)...)
				}
				s.requireOutcome(id, expectedCode)
				s.require(*requestCount == expectedCount, "requestCount is %d, expected %d", *requestCount, expectedCount)
			})
		}
	}
}

// The receive is younger than the payment in flight, and its message precedes the cancellation.
func TestMessageToOtherBranchReleasesNoPayment(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = time.Second
		payment := newPayment(script.IdempotentEndpoint, 0)
		id := s.startSuspended(0, script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
			{payment, payment}, {{Kind: script.KindNow}, newReceive("key")},
		}})
		s.requireProofAccepted("key")
		s.World.RunFor(settleTime)
		s.Cancel(id)
		s.requireOutcome(id, abortcode.Cancelled)
	})
}

func TestCancellationFollowsPreparedMessageWithManyWaiters(t *testing.T) {
	const waiterCount = 40
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		source := script.Source{Key: s.newName("key", 2)}
		ids, batch := s.startBurst(waiterCount, newSelect(0, source)), &reprisev1.SubmitRequest{}
		s.World.RunFor(settleTime)
		s.dropChunks(2, 1)
		sender := s.startScript(1, script.Instruction{Kind: script.KindSend, Sources: []script.Source{source}, Amount: waiterCount, Duration: time.Minute})
		s.World.RunFor(settleTime)
		s.dropChunks(1, 2)
		s.requireOutcome(sender, committed)
		for _, id := range ids {
			batch.Cancellations = append(batch.Cancellations, &reprisev1.CancelRequest{Id: id})
		}
		s.submitOnce(s.FindLeader(0), batch)
		s.World.RunFor(settleTime)
		s.World.SetMessageFilter(nil)
		for _, id := range ids {
			s.requireOutcome(id, committed)
		}
	})
}

func TestTimeoutAfterDisableCancellationCompletesNoRequest(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, _ := s.attemptCancellationDuringDebit(0,
			script.Instruction{Kind: script.KindDisableCancellation}, newPayment(script.IdempotentEndpoint, time.Second))
		s.FetchFaults.ReplyDelay = 2 * time.Second
		s.requireOutcome(id, committed)
	})
}

func TestRetryAfterDisableCancellationIsRefused(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, _ := s.attemptCancellationDuringDebit(0, script.Instruction{Kind: script.KindDisableCancellation}, newSelect(3*time.Second))
		s.World.RunFor(time.Second)
		s.requireCancellationError(id, reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION)
		s.requireOutcome(id, committed)
	})
}

func TestCancellationFollowsMessageWithRequestInFlight(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = time.Second
		id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
			{newPayment(script.IdempotentEndpoint, 0), {Kind: script.KindDisableCancellation}},
			{newSelect(300 * time.Millisecond), newPayment(script.IdempotentEndpoint, 8*time.Second)},
		}})
		s.requireProofAccepted("key")
		s.require(s.attemptCancellation(id) != nil, "the first attempt succeeds, expected an error")
		s.requireOutcome(id, committed)
	})
}

func TestUnsentPaymentLosesNoRace(t *testing.T) {
	payment := newPayment(script.IdempotentEndpoint, 0)
	for name, otherBranch := range map[string][]script.Instruction{
		"sleep": {newSelect(1200 * time.Millisecond), newReceive("earlier"), newSelect(2 * time.Second)},
		"reply": {newSelect(300 * time.Millisecond), payment},
	} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			s.FetchFaults.ReplyDelay = time.Second
			s.sendTo(script.Source{Key: "earlier"})
			id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{
				{payment, payment}, append(slices.Clone(otherBranch), script.Instruction{Kind: script.KindFail}),
			}})
			s.requireProofAccepted("key")
			s.World.RunFor(400 * time.Millisecond)
			s.require(s.attemptCancellation(id) != nil, "the first attempt succeeds, expected an error")
			s.FetchFaults.ReplyDelay = 0
			s.requireOutcome(id, abortcode.Cancelled)
		})
	}
}

func TestDisableCancellationAfterUnsentPaymentHasNoEffect(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = time.Second
		payment, sleep := newPayment(script.IdempotentEndpoint, 0), newSelect(700*time.Millisecond)
		id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{
			{payment, payment}, {sleep, payment, {Kind: script.KindDisableCancellation}, sleep, {Kind: script.KindFail}},
		}})
		s.requireProofAccepted("key")
		s.World.RunFor(800 * time.Millisecond)
		s.require(s.attemptCancellation(id) != nil, "the first attempt succeeds, expected an error")
		s.requireOutcome(id, abortcode.Cancelled)
	})
}

func TestCancellationAwaitsRequestInFlightUntilItsTimeout(t *testing.T) {
	for _, c := range []struct {
		endpoint   string
		replyCount int
	}{{script.OneShotEndpoint, 0}, {script.IdempotentEndpoint, 0}, {script.IdempotentEndpoint, 1}} {
		sleep, payment := newSelect(time.Second), newPayment(c.endpoint, 0)
		for name, instruction := range map[string]script.Instruction{
			"timeout": newPayment(c.endpoint, time.Second),
			"race":    {Kind: script.KindRace, Branches: [][]script.Instruction{{payment}, {sleep}}},
			"disable": {Kind: script.KindParallel, Branches: [][]script.Instruction{{payment}, {sleep, {Kind: script.KindDisableCancellation}}}},
		} {
			runSchedule(t, fmt.Sprint(c, name), simulator.Options{}, func(s *scenario) {
				requestCount := 0
				s.FetchFaults.ReplyDelay = 1500 * time.Millisecond
				s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
					if stage == simulator.FetchSending {
						requestCount++
					}
				}
				quotes := slices.Repeat([]script.Instruction{newPayment(script.IdempotentEndpoint, 0)}, c.replyCount)
				id := s.startSuspended(0, append(slices.Insert(quotes, 0, newReceive("key")), instruction)...)
				s.requireProofAccepted("key")
				s.runUntil("the payment is sent", func() bool { return requestCount > c.replyCount })
				s.requireCancellationError(id, reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
				if name == "timeout" {
					s.requireAbortAfterRequests(id, abortcode.Cancelled, c.replyCount+1)
				} else {
					s.requireOutcome(id, committed)
				}
			})
		}
	}
}

func TestMessageBeforeCancellationWinsRaceAgainstFailingRequest(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.HTTPStatus = http.StatusServiceUnavailable
		steps := slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 8)
		id := s.startSuspended(0, script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{
			{newPayment(script.IdempotentEndpoint, 0)}, slices.Insert(steps, 0, newReceive("key")),
		}})
		s.setTaskDuration(40 * time.Millisecond)
		s.requireProofAccepted("key")
		s.Cancel(id)
		s.requireOutcome(id, committed)
	})
}

func TestUnsentPaymentLosesNoRaceAgainstLock(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		update := script.Instruction{Kind: script.KindUpdate, Key: "entry", Duration: time.Minute}
		s.startSuspended(0, update, newReceive("release"))
		id, _ := s.attemptCancellationDuringDebit(0, script.Instruction{
			Kind: script.KindRace, Branches: [][]script.Instruction{{newPayment(script.OneShotEndpoint, 0)}, {update}},
		})
		s.World.RunFor(time.Second)
		s.sendTo(script.Source{Key: "release"})
		s.requireOutcome(id, abortcode.Cancelled)
	})
}

func TestCancellationFollowsMessageWithUncontendedLock(t *testing.T) {
	for owner := range 2 {
		runSchedule(t, fmt.Sprint("owner ", owner), simulator.Options{GroupCount: 2}, func(s *scenario) {
			s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
				if stage == simulator.FetchServed {
					s.FetchFaults.ReplyDelay += 700 * time.Millisecond
				}
			}
			update := script.Instruction{Kind: script.KindUpdate, Key: s.newName("entry", owner), Duration: time.Minute}
			steps := []script.Instruction{quote, {Kind: script.KindRace, Branches: [][]script.Instruction{{quote}, {update}}}}
			id := s.startSuspended(0, slices.Insert(steps, 0, newReceive(s.FindTransactionID("key", 0)))...)
			s.sendTo(script.Source{Key: s.FindTransactionID("key", 0)})
			s.World.RunFor(150 * time.Millisecond)
			s.Cancel(id)
			s.requireOutcome(id, committed)
		})
	}
}
