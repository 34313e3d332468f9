package schedules

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// rejectDuringShutdown stops nodes gracefully, while the idempotent service rejects one request per startInterval.
// It returns an error unless every fetch fails with certainty.
func (s *scenario) rejectDuringShutdown(startInterval time.Duration, nodes ...*simulator.Node) error {
	s.FetchFaults.HTTPStatus = http.StatusNotFound
	var ids []string
	for elapsed, isPrepared := time.Duration(0), false; !isPrepared; elapsed += time.Millisecond {
		s.require(elapsed < 1500*time.Millisecond, "the shutdown is not prepared after %v", elapsed)
		if elapsed%startInterval == 0 {
			ids = append(ids, s.startIdempotentFetch(0))
		}
		s.World.RunFor(time.Millisecond)
		if elapsed >= 100*time.Millisecond {
			isPrepared = true
			for _, node := range nodes {
				isPrepared = node.GetReplica().PrepareShutdown() && isPrepared
			}
		}
	}
	// A leader still executes steps while it finishes the writes in progress.
	ids = append(ids, s.startIdempotentFetch(0))
	s.World.RunFor(50 * time.Millisecond)
	stopNodes(nodes...)
	restartNodes(nodes...)
	for _, id := range ids {
		if status := s.waitForFirstChoice(id).Status; status != programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED {
			return fmt.Errorf("the rejected fetch of %s ends with %v", id, status)
		}
	}
	return nil
}

func (s *scenario) startIdempotentFetch(timeout time.Duration) (id string) {
	return s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint, Duration: timeout})
}

func TestShutdownKeepsRejectionsCertain(t *testing.T) {
	for _, stopsGroup := range []bool{false, true} {
		for _, sharedStatus := range []int{0, http.StatusNotFound} {
			runSchedule(t, fmt.Sprint(stopsGroup, sharedStatus), simulator.Options{}, func(s *scenario) {
				s.commitTransactions(0, 1)
				nodes := []*simulator.Node{s.WaitForLeader(0)}
				if stopsGroup {
					nodes = s.GetGroup(0)
				}
				s.FetchFaults.SurplusHTTPStatus, s.FetchFaults.ReplyDelay = sharedStatus, 200*time.Millisecond
				err := s.rejectDuringShutdown(20*time.Millisecond, nodes...)
				s.require(err == nil, "%v", err)
			})
		}
	}
}

func TestSlowIdempotentRequestBarelyDelaysAFetchWithATimeout(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 1)
		node := s.WaitForLeader(0)
		leader := node.GetReplica()
		defer restartNodes(node)
		defer stopNodes(node)
		s.FetchFaults.ReplyDelay = 5 * time.Second
		s.startIdempotentFetch(0)
		s.World.RunFor(100 * time.Millisecond)
		s.FetchFaults.ReplyDelay = 0
		leader.PrepareShutdown()
		id := s.startIdempotentFetch(700 * time.Millisecond)
		s.WaitUntil("the shutdown is prepared", leader.PrepareShutdown)
		leader.StepDown()
		status := s.waitForFirstChoice(id).Status
		s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v", status)
	})
}

func TestIdempotentRequestsResumeIfNoHandoverFollowsTheDrain(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 1)
		leader := s.WaitForLeader(0)
		s.WaitUntil("the fetches are drained", leader.GetReplica().DrainFetches)
		id := s.startIdempotentFetch(0)
		s.World.RunFor(4 * time.Second)
		s.require(s.findOpen(0, id) == nil, "the fetch is pending 4s after the drain")
		s.requireOutcome(id, committed)
		stopNodes(leader)
		restartNodes(leader)
	})
}

func TestKnownIssueMaintenanceMakesASlowRejectionUncertain(t *testing.T) {
	runKnownIssue(t, simulator.Options{}, func(s *scenario, isSlow bool) error {
		s.commitTransactions(0, 1)
		s.FetchFaults.ReplyDelay = 900 * time.Millisecond
		if isSlow {
			s.FetchFaults.ReplyDelay = 2 * time.Second
		}
		return s.rejectDuringShutdown(time.Hour, s.WaitForLeader(0))
	})
}
