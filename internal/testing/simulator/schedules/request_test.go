package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// runRequestSchedule runs schedule for both kinds of endpoint, and counts the requests that nodes begin to send.
func runRequestSchedule(t *testing.T, schedule func(s *scenario, fetch script.Instruction, requestCount *int)) {
	for _, endpoint := range []string{script.IdempotentEndpoint, script.OneShotEndpoint} {
		runSchedule(t, endpoint, simulator.Options{}, func(s *scenario) {
			requestCount := 0
			s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
				if stage == simulator.FetchSending {
					requestCount++
				}
			}
			schedule(s, script.Instruction{Kind: script.KindFetch, Key: endpoint}, &requestCount)
		})
	}
}

func TestDivergingLeaderSendsNoRequestAndIsExcluded(t *testing.T) {
	runRequestSchedule(t, func(s *scenario, fetch script.Instruction, requestCount *int) {
		leader := s.WaitForLeader(0)
		leader.ExecutionAlteration = simulator.AlteredRequests
		for range 3 {
			s.requireOutcome(s.startScript(0, fetch), abortcode.ReplayMismatch)
		}
		s.require(*requestCount == 0, "%d requests were sent, expected none", *requestCount)
		s.runUntil("the excluded replica stops leading", func() bool { return !leader.GetReplica().IsLeading() })
		s.WaitForLeader(0)
		s.requireOutcome(s.startScript(0, fetch), committed)
		s.require(*requestCount == 1, "%d requests were sent, expected 1", *requestCount)
	})
}

func TestDivergingFollowerStopsNoRequest(t *testing.T) {
	runRequestSchedule(t, func(s *scenario, fetch script.Instruction, requestCount *int) {
		for i, follower := range s.listPeers(s.WaitForLeader(0)) {
			follower.ExecutionAlteration = simulator.AlteredRequests
			s.requireOutcome(s.startScript(0, fetch), committed)
			s.require(*requestCount == i+1, "%d requests were sent, expected %d", *requestCount, i+1)
			follower.ExecutionAlteration = simulator.NoAlteration
		}
	})
}

func TestNewLeaderAttestsInheritedRequest(t *testing.T) {
	runRequestSchedule(t, func(s *scenario, fetch script.Instruction, requestCount *int) {
		for expectedCount, expectedCode := range []string{abortcode.ReplayMismatch, committed} {
			leader := s.WaitForLeader(0)
			if expectedCode != committed {
				leader.ExecutionAlteration = simulator.AlteredRequests
			}
			id := s.newName("inherited", 0)
			starts := []*reprisev1.StartRequest{newStart(id, time.Hour, fetch)}
			s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: starts})
			s.runUntil("the fetch is committed", func() bool { return s.findOpen(0, id) != nil })
			stopNodes(leader)
			s.requireOutcome(id, expectedCode)
			s.require(*requestCount == expectedCount, "%d requests were sent, expected %d", *requestCount, expectedCount)
			leader.ExecutionAlteration = simulator.NoAlteration
			restartNodes(leader)
			s.waitUntilCurrent(leader)
		}
	})
}

// The entry that issues the fetch also answers the other branch, so a replay of the whole record lists no operation.
func TestRequestIsAttestedOnPrefixOfRecord(t *testing.T) {
	runRequestSchedule(t, func(s *scenario, fetch script.Instruction, requestCount *int) {
		now := script.Instruction{Kind: script.KindNow}
		start := newStart(s.newName("held", 0), 5*time.Second, now, now, now, now, script.Instruction{
			Kind: script.KindParallel, Branches: [][]script.Instruction{{fetch}, {now, {Kind: script.KindHold}}},
		})
		s.submitOnce(s.WaitForLeader(0), &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{start}})
		s.runUntil("the request is sent", func() bool { return *requestCount == 1 })
		s.requireOutcome(start.Id, abortcode.Deadline)
	})
}
