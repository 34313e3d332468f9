package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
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

func TestFollowerThatStopsDuringItsReplayGetsNoLoadAllowance(t *testing.T) {
	const taskDuration, maxDelay = 300 * time.Millisecond, 80 * time.Millisecond
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, followers := s.startSuspended(0, newReceive("key")), s.listPeers(s.FindLeader(0))
		for _, follower := range followers {
			follower.TaskDuration = taskDuration
		}
		s.WaitForResult(s.Send(newMessage(script.JobsChannel, "key", "proof")))
		startTime := s.World.Now()
		s.World.RunFor(taskDuration - 10*time.Millisecond)
		stopNodes(followers[0])
		s.runUntil("the transaction has ended", func() bool { return s.findOpen(0, id) == nil })
		delay := s.World.Now() - startTime - taskDuration
		s.require(delay <= maxDelay, "the commit is %v behind the majority, expected at most %v", delay, maxDelay)
		s.setTaskDuration(0)
		restartNodes(followers[0])
		s.requireOutcome(id, committed)
	})
}

func TestTaskCheckAvoidsASkippedFollower(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids, leader := s.startBurst(8, burstSubscription), s.FindLeader(0)
		follower, checkedIDs := s.listPeers(leader)[0], map[string]bool{}
		stopNodes(follower)
		s.commitTransactions(0, 1)
		s.WorkerFaults.KillsWorker = func(node *simulator.Node, task *programpb.Task) bool {
			if node != leader && isBurstTask(node, task) {
				checkedIDs[task.TransactionId] = true
			}
			return isBurstTask(node, task)
		}
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
		s.World.RunFor(80 * time.Millisecond)
		s.require(len(checkedIDs) == len(ids), "followers have executed %d tasks, expected %d", len(checkedIDs), len(ids))
		restartNodes(follower)
		s.cancelBurst(ids)
	})
}

func TestNewLeaderAwaitsAnEquallyLoadedReplica(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, leader := s.startSuspended(0, newReceive("key")), s.FindLeader(0)
		for i, follower := range s.listPeers(leader) {
			follower.TaskDuration = time.Duration(4+6*(i/3)) * time.Second
		}
		s.WaitForResult(s.Send(newMessage(script.JobsChannel, "key", "proof")))
		s.World.RunFor(4500 * time.Millisecond)
		stopNodes(leader)
		attesters := s.requireOutcome(id, committed).Audit.Attesters
		s.require(len(attesters) == 4, "the attesters are %v, expected the four running replicas", attesters)
		s.setTaskDuration(0)
		restartNodes(leader)
	})
}

func TestExcludedFollowerConfirmsNoFailure(t *testing.T) {
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		account, follower := s.createAccount(0, 1000), s.listPeers(s.WaitForLeader(0))[0]
		for range 3 {
			s.payWithMismatch(account, abortcode.ReplayMismatch, follower)
		}
		ids, isAsked := s.startBurst(8, burstSubscription), false
		s.WorkerFaults.KillsWorker = func(node *simulator.Node, task *programpb.Task) bool {
			isAsked = isAsked || node == follower && isBurstTask(node, task)
			return isBurstTask(node, task)
		}
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
		s.World.RunFor(2 * time.Second)
		s.require(!isAsked, "the excluded follower has executed a failed task")
		s.cancelBurst(ids)
	})
}
