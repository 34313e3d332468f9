package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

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

func TestDisableCancellationEndsSuspension(t *testing.T) {
	disable := script.Instruction{Kind: script.KindDisableCancellation}
	for _, options := range []simulator.Options{{}, {InitialFormatVersion: formatversion.MinActive}} {
		for _, isParallel := range []bool{false, true} {
			runSchedule(t, fmt.Sprint(options.InitialFormatVersion, " parallel ", isParallel), options, func(s *scenario) {
				instructions := []script.Instruction{disable, newPayment(script.OneShotEndpoint, 3*time.Second)}
				if isParallel {
					instructions = []script.Instruction{{Kind: script.KindParallel, Branches: [][]script.Instruction{
						{newPayment(script.IdempotentEndpoint, 0)}, {{Kind: script.KindNow}, disable},
					}}}
				}
				id, requestCount := s.attemptCancellationDuringDebit(0, instructions...)
				s.World.RunFor(time.Second)
				s.require(*requestCount == 2, "requestCount is %d after DisableCancellation, expected 2", *requestCount)
				s.requireOutcome(id, committed)
			})
		}
	}
}

func TestSuspensionCausesNoOutcomeButCancelled(t *testing.T) {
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
				for _, isDuplicate := range []bool{false, true} {
					result := s.WaitForResult(s.Cancel(id))
					s.require(result.Error == nil && result.Duplicate == isDuplicate, "the retry has {%v}, expected duplicate %t", result, isDuplicate)
				}
			})
		}
	}
}

func TestRefusedCancellationOfVersion3LetsRequestPrecedeItsTimeout(t *testing.T) {
	runSchedule(t, "", simulator.Options{InitialFormatVersion: formatversion.MinActive}, func(s *scenario) {
		id, requestCount := s.attemptCancellationDuringDebit(0, newPayment(script.OneShotEndpoint, time.Second))
		s.requireOutcome(id, committed)
		s.require(*requestCount == 2, "requestCount is %d, expected 2", *requestCount)
	})
}

func TestOnlyMessageBeforeCancellationReleasesPayment(t *testing.T) {
	for owner := range 2 {
		for _, c := range []struct{ isTopic, isLate bool }{{false, false}, {false, true}, {true, true}} {
			runSchedule(t, fmt.Sprintf("owner %d %+v", owner, c), simulator.Options{GroupCount: 2}, func(s *scenario) {
				source := script.Source{IsTopic: c.isTopic, Key: s.newName("order", owner)}
				expectedCode, expectedCount := abortcode.Cancelled, 1
				if !c.isLate {
					s.sendTo(source)
					expectedCode, expectedCount = committed, 2
				}
				id, requestCount := s.attemptCancellationDuringDebit(0, newSelect(0, source), newPayment(script.IdempotentEndpoint, 0))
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
