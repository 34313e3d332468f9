package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// The leader dies as soon as the outcome is known, so its successor may inherit the end of the recipient unapplied.
func TestSendToEndedRecipientNeverSucceedsAcrossAFailover(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		recipient := s.startSuspended(0, newReceive("key"))
		leader := s.WaitForLeader(0)
		s.Send(newMessage(script.JobsChannel, "key", "last"))
		s.requireOutcome(recipient, committed)
		message := newMessage(script.JobsChannel, recipient, "late")
		message.Recipient = recipient
		request := &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{message}}
		attempts := []*attempt{s.submitOnce(leader, request)}
		leader.Crash()
		leader.HoldDown(settleTime)
		for range 200 {
			for _, node := range s.listPeers(leader) {
				attempts = append(attempts, s.submitOnce(node, request))
			}
			s.World.RunFor(settleTime / 100)
		}
		for index, a := range attempts {
			s.require(s.waitForResults(a)[0].Error != nil, "attempt %d has succeeded", index)
		}
		firstCode := attempts[0].results[0].Error.GetCode()
		s.require(firstCode == rpc.OutcomeUnknown, "the interrupted attempt has the code %v, expected outcome_unknown", firstCode)
		retry := s.waitForResults(s.submitOnce(s.WaitForLeader(0), request))[0]
		s.require(retry.Error.GetCode() == rpc.FailedPrecondition, "the retry has the result {%v}, expected failed_precondition", retry)
	})
}

// The repetitions are so frequent that some await their look-up when the shard is frozen.
func TestRepeatedMessageToAnEndedRecipientIsNotRejectedDuringAMove(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		recipient := s.startSuspended(0, newReceive("key"))
		var requests []*reprisev1.SubmitRequest
		for index := range 50 {
			message := newMessage(script.JobsChannel, recipient, fmt.Sprint(index))
			message.Recipient = recipient
			s.WaitForResult(s.Send(message))
			requests = append(requests, &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{message}})
		}
		s.Send(newMessage(script.JobsChannel, "key", "last"))
		s.requireOutcome(recipient, committed)
		leader := s.WaitForLeader(0)
		s.beginMove(1, recipient)
		var attempts []*attempt
		for s.Checker.GetState(1).GetShardMap().GetHome(recipient) != 1 {
			attempts = append(attempts, s.submitOnce(leader, requests[len(attempts)%len(requests)]))
			s.require(len(attempts) < 50_000, "the shard has not moved")
			s.World.RunFor(100 * time.Microsecond)
		}
		for index, a := range attempts {
			result := s.waitForResults(a)[0]
			s.require(result.Duplicate || result.Error.GetShardMapEpoch() != 0,
				"attempt %d has the result {%v}, expected a duplicate or a redirect", index, result)
		}
	})
}
