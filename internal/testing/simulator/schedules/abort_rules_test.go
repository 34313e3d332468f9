package schedules

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// countRequests counts the attempts from now on.
func (s *scenario) countRequests() (requestCount *int) {
	requestCount = new(0)
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchSending {
			*requestCount++
		}
	}
	return requestCount
}

// startDelayedPayment starts input in group 0, and returns while its first request is in flight for 2 s.
func (s *scenario) startDelayedPayment(input script.Script, deadline time.Duration) (id string, requestCount *int) {
	id, requestCount = s.newName("payment", 0), s.countRequests()
	s.FetchFaults.ReplyDelay = 2 * time.Second
	s.Start(id, script.ProgramName, input, deadline)
	s.runUntil("a request is sent", func() bool { return *requestCount > 0 })
	s.World.RunFor(settleTime)
	s.FetchFaults = simulator.FetchFaults{}
	return id, requestCount
}

func newProtectedScript(instructions ...script.Instruction) script.Script {
	return script.Script{ForbidsAbort: true, Instructions: instructions}
}

func (s *scenario) requireAbortAfterRequests(id, expectedCode string, expectedCount int) *reprisev1.SideEffects {
	s.t.Helper()
	details := s.requireOutcome(id, expectedCode).SideEffects
	s.require(len(details.GetSentRequests()) == expectedCount, "the abort has {%v}, expected %d requests", details, expectedCount)
	return details
}

func (s *scenario) hasAlarm(kind string) bool {
	return slices.ContainsFunc(s.FindLeader(0).GetReplica().GetReport().Alarms, func(alarm replica.Alarm) bool { return alarm.Kind == kind })
}

func TestDeadlineWaitsForPayment(t *testing.T) {
	for _, endpoint := range []string{script.IdempotentEndpoint, script.OneShotEndpoint} {
		payment := newPayment(endpoint, 0)
		for _, c := range []struct {
			name, expectedCode string
			next               script.Instruction
		}{
			{"quote", committed, quote},
			{"wait", abortcode.Deadline, newReceive("idle")},
			{"payment", abortcode.Deadline, payment},
		} {
			for _, forbidsAbort := range []bool{false, true} {
				runSchedule(t, fmt.Sprint(endpoint, " then ", c.name, " forbidsAbort ", forbidsAbort), simulator.Options{}, func(s *scenario) {
					input := script.Script{ForbidsAbort: forbidsAbort, DisablesCancellation: true, Instructions: []script.Instruction{payment, c.next}}
					id, requestCount := s.startDelayedPayment(input, time.Second)
					s.World.RunFor(1300 * time.Millisecond)
					s.require(s.findOpen(0, id).GetMissedDeadline() != 0 && s.hasAlarm("overdue"), "the transaction is not reported as overdue")
					if c.expectedCode == committed {
						s.requireOutcome(id, committed)
					} else {
						s.require(s.requireAbortAfterRequests(id, c.expectedCode, 1).SentRequests[0].HasReply, "the request has no reply")
					}
					s.require(*requestCount == 1 || c.expectedCode == committed, "requestCount is %d, expected 1", *requestCount)
					s.require(!s.hasAlarm("overdue"), "the alarm outlasts the transaction")
				})
			}
		}
	}
}

func TestResultOfAttemptDecidesCancellation(t *testing.T) {
	for _, endpoint := range []string{script.IdempotentEndpoint, script.OneShotEndpoint} {
		for _, status := range []int{0, http.StatusTooManyRequests} {
			runSchedule(t, fmt.Sprint(endpoint, " status ", status), simulator.Options{}, func(s *scenario) {
				s.FetchFaults.HTTPStatus = status
				id, requestCount := s.startDelayedPayment(newProtectedScript(newPayment(endpoint, 0), newReceive("key")), 0)
				s.requirePendingCancellation(id)
				result := s.WaitForResult(s.Cancel(id))
				if status == 0 {
					s.require(result.Error.GetCode() == rpc.FailedPrecondition, "the result is {%v}, expected a refusal", result)
					s.sendTo(script.Source{Key: "key"})
					s.requireOutcome(id, committed)
				} else {
					s.requireAbortAfterRequests(id, abortcode.Cancelled, 0)
				}
				s.require(*requestCount == 1, "requestCount is %d, expected 1", *requestCount)
			})
		}
	}
}

func TestTerminateListsRequestInFlightAndStartsFollowUp(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		input := newScript(newPayment(script.OneShotEndpoint, 0))
		input.DisablesCancellation, input.FollowUp = true, new(newScript(s.newTallyCredit(1)))
		id, _ := s.startDelayedPayment(input, 0)
		s.WorkerFaults.IsQueuedForever = func(*simulator.Node, *programpb.Task) bool { return true }
		s.require(s.WaitForResult(s.Terminate(id)).Error == nil, "the termination fails")
		restartNodes(s.failGroup(0, true)...)
		s.WorkerFaults.IsQueuedForever = nil
		details := s.requireAbortAfterRequests(id, abortcode.Terminated, 1)
		values, expected := s.requireReport(details.FollowUpId).Values, []any{id, abortcode.Terminated, details.SentRequests[0].IdempotencyKey}
		s.require(slices.Equal(values, expected), "the follow-up has read %v, expected %v", values, expected)
	})
}

func TestPanicWaitsForPaymentOfOtherBranch(t *testing.T) {
	for _, forbidsAbort := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("forbidsAbort ", forbidsAbort), simulator.Options{}, func(s *scenario) {
			input := newScript(script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
				{newPayment(script.IdempotentEndpoint, 0)}, {newSelect(500 * time.Millisecond), {Kind: script.KindPanic}},
			}})
			input.ForbidsAbort = forbidsAbort
			id, _ := s.startDelayedPayment(input, 0)
			s.World.RunFor(time.Second)
			s.require(s.findOpen(0, id).IsHeld() && s.hasAlarm("held"), "the transaction is not reported as held")
			expectedCode := abortcode.Panic
			if forbidsAbort {
				s.World.RunFor(5 * time.Second)
				s.requireCancellationError(id, rpc.FailedPrecondition)
				s.Terminate(id)
				expectedCode = abortcode.Terminated
			}
			s.require(s.requireAbortAfterRequests(id, expectedCode, 1).SentRequests[0].HasReply, "the request has no reply")
		})
	}
}

func TestCommitListsPaymentOfCancelledBranch(t *testing.T) {
	for _, isReplyRecorded := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("isReplyRecorded ", isReplyRecorded), simulator.Options{}, func(s *scenario) {
			id, _ := s.startDelayedPayment(newProtectedScript(script.Instruction{Kind: script.KindRace, Branches: [][]script.Instruction{
				{newPayment(script.OneShotEndpoint, 0)}, {newSelect(time.Second)},
			}}), 0)
			s.WorkerFaults.IsQueuedForever = func(*simulator.Node, *programpb.Task) bool { return isReplyRecorded }
			s.World.RunFor(3 * time.Second)
			s.WorkerFaults.IsQueuedForever = nil
			listed := s.requireOutcome(id, committed).SideEffects.GetSentRequests()
			s.require(len(listed) == 1 && !listed[0].HasReply, "the commit lists %v, expected one request without a reply", listed)
		})
	}
}
