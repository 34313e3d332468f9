package schedules

import (
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// The leader stops before the surplus 429 arrives.
func TestHandoverKeepsTheClaimAfterASurplusRefusal(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 1)
		leader := s.WaitForLeader(0)
		s.FetchFaults.SurplusHTTPStatus, s.FetchFaults.ReplyDelay = http.StatusTooManyRequests, 300*time.Millisecond
		id := s.startIdempotentFetch(0)
		s.World.RunFor(200 * time.Millisecond)
		s.FetchFaults = simulator.FetchFaults{HTTPStatus: http.StatusConflict}
		s.WaitUntil("the shutdown is prepared", leader.GetReplica().PrepareShutdown)
		stopNodes(leader)
		restartNodes(leader)
		s.World.RunFor(5 * time.Second)
		s.FetchFaults.HTTPStatus = 0
		status := s.waitForFirstChoice(id).Status
		s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v, expected OK", status)
	})
}

// A stopping node steps down only after the writes in progress, and the cancellation waits for an idempotent request.
func TestCancellationDuringAHandoverDelaysNoOtherFetch(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		target := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
		leader := s.WaitForLeader(0)
		defer restartNodes(leader)
		defer stopNodes(leader)
		s.WaitUntil("the shutdown is prepared", leader.GetReplica().PrepareShutdown)
		s.WaitForResult(s.Send(newMessage(script.JobsChannel, "key", "proof")))
		id := s.startIdempotentFetch(400 * time.Millisecond)
		s.waitForResults(s.submitOnce(leader, &reprisev1.SubmitRequest{Cancellations: []*reprisev1.CancelRequest{{Id: target}}}))
		leader.GetReplica().StepDown()
		status := s.waitForFirstChoice(id).Status
		s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the unrelated fetch ends with %v, expected OK", status)
	})
}
