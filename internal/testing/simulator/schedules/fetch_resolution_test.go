package schedules

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// startProtectedFetch starts a transaction that accepts no unknown outcome, and sleeps after its fetch.
func (s *scenario) startProtectedFetch(endpoint string) (id string) {
	id = s.newName("payer", 0)
	s.Start(id, script.ProgramName, script.Script{ForbidsAbort: true, Instructions: []script.Instruction{
		{Kind: script.KindFetch, Key: endpoint}, {Kind: script.KindSelect, Duration: 5 * time.Second},
	}}, 0)
	return id
}

func (s *scenario) waitForUnresolvedRequest() (request *reprisev1.UnresolvedRequest) {
	for attemptCount := 0; request == nil; attemptCount++ {
		s.require(attemptCount < 200, "no request is unresolved")
		s.ListUnresolvedRequests(0, func(requests []*reprisev1.UnresolvedRequest) {
			if len(requests) > 0 {
				request = requests[0]
			}
		})
		s.World.RunFor(100 * time.Millisecond)
	}
	return request
}

// resolveWithPrice returns the refusal of the resolution, or nil.
func (s *scenario) resolveWithPrice(request *reprisev1.UnresolvedRequest, price int) *reprisev1.Error {
	return s.submitResolution(&enginepb.FetchResolution{
		TransactionId: request.TransactionId, IdempotencyKey: request.Key, Action: enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY,
		HttpStatus: http.StatusOK, Reply: fmt.Appendf(nil, `{"price":%d}`, price),
	})
}

func (s *scenario) submitResolution(resolution *enginepb.FetchResolution) (refusal *reprisev1.Error) {
	isAnswered := false
	s.Resolve(resolution, func(err *reprisev1.Error) { refusal, isAnswered = err, true })
	s.WaitUntil("the resolution is answered", func() bool { return isAnswered })
	if refusal.GetCode() == rpc.NotLeader {
		return s.submitResolution(resolution)
	}
	return refusal
}

func (s *scenario) requireUnresolvedAlarm(expected bool) {
	s.t.Helper()
	s.World.RunFor(time.Second)
	alarms := fmt.Sprint(s.WaitForLeader(0).GetReplica().GetReport().Alarms)
	s.require(strings.Contains(alarms, "tx resolve") == expected, "the alarms are %s", alarms)
}

func TestReplyThatIsLostInACrashWaitsForAnOperator(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.Hooks.OnFetch = func(node *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			if stage == simulator.FetchServed {
				stopNodes(node)
				restartNodes(node)
			}
		}
		id := s.startProtectedFetch(script.OneShotEndpoint)
		request := s.waitForUnresolvedRequest()
		s.requireUnresolvedAlarm(true)
		s.WaitForLeader(0).GetReplica().StepDown()
		s.World.RunFor(2 * time.Second)
		s.requireUnresolvedAlarm(true)
		s.require(s.resolveWithPrice(request, -1).GetCode() == rpc.InvalidArgument, "a reply that the program rejects is accepted")
		s.require(s.resolveWithPrice(request, 7) == nil, "the resolution is refused")
		s.require(s.resolveWithPrice(request, 7) == nil, "its repetition is refused")
		s.require(s.resolveWithPrice(request, 8).GetCode() == rpc.FailedPrecondition, "another answer is accepted")
		s.requireUnresolvedAlarm(false)
		choice := s.waitForFirstChoice(id)
		s.require(choice.IsFromOperator && string(choice.Value) == `{"price":7}`, "the recorded answer is %v", choice)
	})
}

func TestResolutionIsRefusedDuringAnAttemptAndStopsLaterOnes(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.HTTPStatus, s.FetchFaults.RetryAfter, s.FetchFaults.ReplyDelay = 503, 2*time.Second, 2*time.Second
		id := s.startProtectedFetch(script.IdempotentEndpoint)
		request := s.waitForUnresolvedRequest()
		s.waitForFetchStage(simulator.FetchServed)
		s.require(s.resolveWithPrice(request, 7).GetCode() == rpc.FailedPrecondition, "a resolution during an attempt is accepted")
		s.waitForFetchStage(simulator.FetchDelivered)
		s.World.RunFor(100 * time.Millisecond)
		s.require(s.resolveWithPrice(request, 7) == nil, "a resolution between attempts is refused")
		s.requireFetchStatus(id, fetchSucceeded)
	})
}

func TestRepeatedSendSucceedsAfterItsReply(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.FetchFaults.HTTPStatus = http.StatusBadGateway
		id := s.startProtectedFetch(script.OneShotEndpoint)
		send := &enginepb.FetchResolution{
			TransactionId: id, IdempotencyKey: s.waitForUnresolvedRequest().Key, Action: enginepb.ResolutionAction_RESOLUTION_ACTION_SEND,
		}
		s.FetchFaults.HTTPStatus = 0
		s.require(s.submitResolution(send) == nil, "the resolution is refused")
		s.runUntil("the reply is recorded", func() bool { return len(s.findOpen(0, id).SentRequests) == 1 })
		s.require(s.submitResolution(send) == nil, "its repetition is refused")
		send = proto.CloneOf(send)
		send.CallId++
		s.require(s.submitResolution(send).GetCode() == rpc.FailedPrecondition, "another call is accepted")
	})
}
