package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestEquallyLoadedReplicasAreAllAwaited(t *testing.T) {
	for _, taskDuration := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond} {
		runSchedule(t, fmt.Sprint(taskDuration), simulator.Options{}, func(s *scenario) {
			ids := s.startBurst(200, burstSubscription)
			for i, follower := range s.listPeers(s.FindLeader(0)) {
				follower.TaskDuration = taskDuration * time.Duration(5+i) / 5
			}
			s.Publish(newMessage(script.NewsTopic, burstKey, "publication"))
			for _, id := range ids {
				attesters := s.requireOutcome(id, committed).Audit.Attesters
				s.require(len(attesters) == 5, "%s has the attesters %v, expected all five", id, attesters)
			}
		})
	}
}

func TestExcludedReplicaIsNotReadyUntilItAgreesAgain(t *testing.T) {
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		account, follower := s.createAccount(0, 1000), s.listPeers(s.WaitForLeader(0))[0]
		isReady := func() bool { return follower.GetReplica().GetReport().ReadinessError == nil }
		for range 3 {
			s.payWithMismatch(account, abortcode.ReplayMismatch, follower)
		}
		for _, idleTime := range []time.Duration{time.Second, 11 * time.Minute} {
			s.World.RunFor(idleTime)
			s.require(!isReady(), "the excluded replica is ready")
		}
		s.payWithMismatch(account, committed)
		s.runUntil("the replica is ready", isReady)
	})
}
