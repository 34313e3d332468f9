package schedules

import (
	"fmt"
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

func TestCancellationAbortsTransactionThatStaysRunnable(t *testing.T) {
	// With the longer taskDuration, the first attempt of the cancellation is refused.
	for _, taskDuration := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
		runSchedule(t, taskDuration.String(), simulator.Options{}, func(s *scenario) {
			s.setTaskDuration(taskDuration)
			id := s.startScript(0, slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 200)...)
			s.World.RunFor(200 * time.Millisecond)
			s.Cancel(id)
			s.requireOutcome(id, abortcode.Cancelled)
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
		// With the longer transitTime, the first attempt of the cancellation is refused.
		for _, transitTime := range []time.Duration{settleTime, 700 * time.Millisecond} {
			runSchedule(t, fmt.Sprint("publication ", isPublication, " ", transitTime), simulator.Options{GroupCount: 2}, func(s *scenario) {
				code := s.cancelBehindRemoteMessage(isPublication, transitTime)
				s.require(code == committed, "the transaction ends with %q although its message was acknowledged first", code)
			})
		}
	}
}

func TestUnreachableOwnerDelaysOnlyTheFirstCancellation(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		wait := newSubscription(s.newName("key", 1))
		first, second := s.startSuspended(0, wait), s.startSuspended(0, wait)
		s.dropChunks(1, 0)
		s.require(s.WaitForResult(s.Cancel(first)).Error == nil, "the first cancellation fails")
		request := &reprisev1.SubmitRequest{Cancellations: []*reprisev1.CancelRequest{{Id: second}}}
		err := s.waitForResults(s.submitOnce(s.FindLeader(0), request))[0].Error
		s.require(err == nil, "the first attempt of the second cancellation fails with {%v}", err)
		s.World.SetMessageFilter(nil)
	})
}

func TestCancellationWaitsOnlyForFetchThatFollowsMessage(t *testing.T) {
	for _, expectedCode := range []string{committed, abortcode.Cancelled} {
		runSchedule(t, expectedCode, simulator.Options{}, func(s *scenario) {
			instructions := []script.Instruction{{Kind: script.KindFetch, Key: script.IdempotentEndpoint}}
			if expectedCode == committed {
				s.WaitForResult(s.Send(newMessage(script.JobsChannel, "key", "proof")))
				instructions = slices.Insert(instructions, 0, newReceive("key"))
			}
			isSent := false
			s.FetchFaults.ReplyDelay = 300 * time.Millisecond
			s.Hooks.OnFetch = func(*simulator.Node, simulator.FetchStage, platform.FetchRequest) { isSent = true }
			id := s.startScript(0, instructions...)
			s.runUntil("the request is sent", func() bool { return isSent })
			s.Cancel(id)
			s.requireOutcome(id, expectedCode)
		})
	}
}

// The home cannot tell a delayed message from none, and must not make a cancellation depend on an unreachable group.
func TestKnownIssueCancellationOvertakesLongDelayedMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		var violation error
		if code := s.cancelBehindRemoteMessage(false, 3*time.Second); code != committed {
			violation = fmt.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}
