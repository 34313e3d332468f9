package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestKnownIssueSlowResponsiveFollowerDelaysEveryCommit(t *testing.T) {
	const taskDuration, maxDelay, commitCount = 200 * time.Millisecond, 80 * time.Millisecond, 5
	runKnownIssue(t, simulator.Options{}, func(s *scenario, hasSlowFollower bool) error {
		minDelay := time.Hour
		for index := range commitCount {
			key := fmt.Sprint("key", index)
			id, followers := s.startSuspended(0, newReceive(key)), s.listPeers(s.FindLeader(0))
			for _, follower := range followers {
				follower.TaskDuration = taskDuration
			}
			if hasSlowFollower {
				followers[0].TaskDuration = 3 * taskDuration
			}
			s.WaitForResult(s.Send(newMessage(script.JobsChannel, key, "proof")))
			startTime := s.World.Now()
			s.runUntil("the transaction has ended", func() bool { return s.findOpen(0, id) == nil })
			minDelay = min(minDelay, s.World.Now()-startTime-taskDuration)
			s.setTaskDuration(0)
			s.requireOutcome(id, committed)
		}
		if minDelay > maxDelay {
			return fmt.Errorf("each of %d commits is at least %v behind the majority, expected at most %v", commitCount, minDelay, maxDelay)
		}
		return nil
	})
}

const exclusionAlarmText = "was repeatedly the only dissenter"

// excludeRecoveredFollower returns a follower of group 0 that is excluded, but executes correctly again.
func (s *scenario) excludeRecoveredFollower() *simulator.Node {
	payer, follower := s.createAccount(0, 100), s.listPeers(s.WaitForLeader(0))[0]
	follower.ExecutionAlteration = simulator.AlteredEffects
	for range 3 {
		s.requireOutcome(s.startScript(0, newTransfer(payer, s.newName("payee", 0), 1)), abortcode.ReplayMismatch)
	}
	s.WaitUntil("the exclusion is reported", func() bool { return hasAlarm(follower, exclusionAlarmText) })
	follower.ExecutionAlteration = 0
	return follower
}

func TestKnownIssueNewLeaderRestartsTheExclusionTimeout(t *testing.T) {
	const exclusionTimeout = 10 * time.Minute
	runKnownIssue(t, longAttestationWait, func(s *scenario, hasLeaderChange bool) error {
		follower := s.excludeRecoveredFollower()
		startTime := s.World.Now()
		s.World.RunFor(time.Minute)
		if leader := s.WaitForLeader(0); hasLeaderChange {
			stopNodes(leader)
			s.waitForSuccessor(leader)
			restartNodes(leader)
		}
		s.World.RunFor(time.Minute)
		s.commitTransactions(0, 1)
		s.World.RunFor(startTime + exclusionTimeout + 10*time.Second - s.World.Now())
		if hasAlarm(follower, exclusionAlarmText) {
			return fmt.Errorf("replica %v is excluded %v after its last dissent, expected %v", follower.ID, s.World.Now()-startTime, exclusionTimeout)
		}
		return nil
	})
}

func TestKnownIssueReplacementMachineInheritsTheExclusion(t *testing.T) {
	runKnownIssue(t, longAttestationWait, func(s *scenario, isExcluded bool) error {
		follower := s.listPeers(s.WaitForLeader(0))[0]
		if isExcluded {
			follower = s.excludeRecoveredFollower()
		}
		follower.WipeDisk()
		s.WaitUntil("the replica is rebuilt", func() bool { return s.CountLostDisks(0) == 0 })
		s.commitTransactions(0, 3)
		s.World.RunFor(10 * time.Second)
		if hasAlarm(s.WaitForLeader(0), exclusionAlarmText) {
			return fmt.Errorf("the replacement of replica %v is excluded without a dissent", follower.ID)
		}
		return nil
	})
}
