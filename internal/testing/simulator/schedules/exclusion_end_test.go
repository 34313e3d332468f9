package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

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

func TestNewLeaderContinuesTheExclusionTimeout(t *testing.T) {
	const exclusionTimeout = 10 * time.Minute
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		follower, payer := s.excludeRecoveredFollower(), s.createAccount(0, 100)
		s.World.RunFor(3 * time.Minute)
		follower.ExecutionAlteration = simulator.AlteredEffects
		s.requireOutcome(s.startScript(0, newTransfer(payer, s.newName("payee", 0), 1)), committed)
		s.World.RunFor(time.Second)
		follower.ExecutionAlteration = 0
		lastDissentTime, leader := s.World.Now(), s.WaitForLeader(0)
		s.World.RunFor(time.Minute)
		stopNodes(leader)
		s.waitForSuccessor(leader)
		restartNodes(leader)
		s.World.RunFor(time.Minute)
		s.commitTransactions(0, 1)
		for _, age := range []time.Duration{exclusionTimeout - 10*time.Second, exclusionTimeout + 10*time.Second} {
			s.World.RunFor(lastDissentTime + age - s.World.Now())
			if isExcluded := hasAlarm(follower, exclusionAlarmText); isExcluded != (age < exclusionTimeout) {
				s.t.Errorf("%v after the last dissent, isExcluded is %v", age, isExcluded)
			}
		}
	})
}

func TestRebuiltReplicaIsExcludedOnlyUntilItAgrees(t *testing.T) {
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		s.excludeRecoveredFollower().WipeDisk()
		s.WaitUntil("the replica is rebuilt", func() bool { return s.CountLostDisks(0) == 0 })
		for _, commitCount := range []int{0, 3} {
			s.commitTransactions(0, commitCount)
			s.World.RunFor(10 * time.Second)
			if isExcluded := hasAlarm(s.WaitForLeader(0), exclusionAlarmText); isExcluded != (commitCount == 0) {
				s.t.Errorf("after %d commits, isExcluded is %v", commitCount, isExcluded)
			}
		}
	})
}
