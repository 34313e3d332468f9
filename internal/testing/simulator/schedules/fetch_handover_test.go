package schedules

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func (s *scenario) waitForFetchStage(expected simulator.FetchStage) {
	isReached := false
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		isReached = isReached || stage == expected
	}
	s.WaitUntil("the attempt reaches its stage", func() bool { return isReached })
}

func TestResultOfAnAttemptSurvivesAChangeOfLeader(t *testing.T) {
	changes := map[string]func(s *scenario, leader *simulator.Node){
		"handover": func(_ *scenario, leader *simulator.Node) { leader.GetReplica().StepDown() },
		"two handovers": func(s *scenario, leader *simulator.Node) {
			leader.GetReplica().StepDown()
			s.World.RunFor(time.Second)
			s.WaitForLeader(0).GetReplica().StepDown()
		},
		"shutdown": func(s *scenario, leader *simulator.Node) {
			s.WaitUntil("the shutdown is prepared", leader.GetReplica().PrepareShutdown)
			stopNodes(leader)
			restartNodes(leader)
		},
	}
	changes["shutdown after a handover"] = func(s *scenario, leader *simulator.Node) {
		leader.GetReplica().StepDown()
		s.World.RunFor(time.Second)
		changes["shutdown"](s, leader)
	}
	for name, changeLeader := range changes {
		for _, endpoint := range []string{script.OneShotEndpoint, script.IdempotentEndpoint} {
			for status, expected := range map[int]programpb.ChoiceStatus{0: fetchSucceeded, http.StatusNotFound: fetchFailed} {
				runSchedule(t, fmt.Sprint(name, " ", endpoint, " ", status), simulator.Options{}, func(s *scenario) {
					s.FetchFaults.HTTPStatus, s.FetchFaults.ReplyDelay = status, 4*time.Second
					id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: endpoint})
					s.waitForFetchStage(simulator.FetchServed)
					s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
						s.require(stage != simulator.FetchServed, "the request is sent again")
					}
					changeLeader(s, s.WaitForLeader(0))
					s.requireFetchStatus(id, expected)
				})
			}
		}
	}
}

func TestSuccessorSendsTheUnsentClaimOfItsPredecessor(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader := s.WaitForLeader(0)
		s.FetchFaults.Timeout = 10 * time.Second
		s.Hooks.OnFetch = func(node *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			if stage == simulator.FetchSending && node == leader {
				leader.Pause()
				s.Schedule(5*time.Second, leader.Resume)
			}
		}
		s.requireFetchStatus(s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint}), fetchSucceeded)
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
