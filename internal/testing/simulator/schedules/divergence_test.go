package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/topology"
)

// longAttestationWait outlasts the random delays of the simulated disks, so that every replica answers in time.
var longAttestationWait = simulator.Options{Settings: topology.Settings{AttestationTimeout: topology.Duration(200 * time.Millisecond)}}

func (s *scenario) countStarts() (startCount int) {
	for _, node := range s.ListNodes() {
		startCount += node.GetStartCount()
	}
	return startCount
}

func TestDivergingReplicaIsRefusedAndThenExcluded(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		for alteration, expectedText := range map[simulator.Alteration]string{simulator.AlteredEffects: "other effects", simulator.AlteredChoices: "choice 0"} {
			runSchedule(t, fmt.Sprintf("leader %t, %s", isLeader, expectedText), longAttestationWait, func(s *scenario) {
				accounts := []string{s.createAccount(0, 100), s.newName("payee", 0)}
				faulty, startCount := s.WaitForLeader(0), s.countStarts()
				if !isLeader {
					faulty = s.listPeers(faulty)[0]
				}
				faulty.ExecutionAlteration = alteration

				// Three transactions are refused with a message that names the replica and the difference.
				for range 3 {
					message := s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 100)), abortcode.ReplayMismatch).ErrorMessage
					s.require(strings.Contains(message, faulty.ID.String()) && strings.Contains(message, expectedText), "the message is %q", message)
					s.requireBalances(accounts, 100, 0)
				}

				// Then the replica is excluded and does not lead, and the correct execution commits.
				s.WaitUntil("the exclusion is reported", func() bool { return hasAlarm(faulty, fmt.Sprintf("%v was repeatedly the only dissenter", faulty.ID)) })
				s.waitForSuccessor(faulty)
				outcome := s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 100)), committed)
				s.require(!slices.Contains(outcome.Audit.Attesters, uint32(faulty.ID.Slot)), "the attesters are %v", outcome.Audit.Attesters)
				s.requireBalances(accounts, 0, 100)
				s.require(s.countStarts() == startCount, "a node has restarted")
			})
		}
	}
}

func TestLateMismatchingReplicaAppliesCertifiedEffects(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		accounts := []string{s.createAccount(0, 100), s.newName("payee", 0)}
		late := s.listPeers(s.WaitForLeader(0))[0]
		late.ExecutionAlteration, late.TaskDuration = simulator.AlteredEffects, 500*time.Millisecond

		s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 30)), committed)
		s.require(!hasAlarm(late, "differs from the log"), "the replay has ended before the decision")
		s.WaitUntil("the replica raises an alarm", func() bool { return hasAlarm(late, "differs from the log") })

		s.World.RunFor(2 * time.Second)
		s.waitUntilCurrent(s.GetGroup(0)...)
		s.require(late.GetStatus().StateHash == s.WaitForLeader(0).GetStatus().StateHash && late.GetStartCount() == 1, "the status is {%v}", late.GetStatus())
		s.requireBalances(accounts, 70, 30)
		late.TaskDuration = 0
	})
}

func TestNondeterministicProgramTakesNoReplicaDown(t *testing.T) {
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		accounts := []string{s.createAccount(0, 100), s.newName("payee", 0)}
		nodes, startCount, term := s.GetGroup(0), s.countStarts(), s.WaitForLeader(0).GetStatus().Term

		// In each transaction one or two replicas take another path. The worst case comes first: each replica in
		// turn is the only mismatching replica often enough to be excluded.
		for i := range 45 {
			mismatchingReplicas := []int{i / 3}
			if i >= 3*len(nodes) {
				mismatchingReplicas = s.World.Random().Perm(len(nodes))[:1+i%2]
			}
			for _, slot := range mismatchingReplicas {
				nodes[slot].ExecutionAlteration = simulator.AlteredEffects
			}
			s.WaitForOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 1)))
			for _, node := range nodes {
				node.ExecutionAlteration = simulator.NoAlteration
			}
			s.World.RunFor(settleTime)
			// A matching replay ends a series of mismatches.
			if i%3 == 2 || i >= 3*len(nodes) {
				s.commitTransactions(0, 1)
			}
		}

		// The checks have verified that whatever committed is the majority's execution.
		s.require(s.Checker.GetState(0).GetExclusion() != nil, "no replica was excluded")
		s.require(s.countStarts() == startCount, "a node has restarted")
		s.require(s.WaitForLeader(0).GetStatus().Term <= term+1, "the leadership has moved more than once")
	})
}

func TestAlteredStateStopsServingAndIsRebuiltOneAtATime(t *testing.T) {
	for _, firstPeer := range []int{0, 1} {
		runSchedule(t, fmt.Sprint("leader spared ", firstPeer == 1), frequentSnapshots, func(s *scenario) {
			accounts := []string{s.createAccount(0, 100), s.newName("payee", 0)}
			s.commitTransactions(0, 10)
			leader := s.WaitForLeader(0)
			altered := append([]*simulator.Node{leader}, s.listPeers(leader)...)[firstPeer:][:2]
			for _, node := range altered {
				node.AlterState()
			}
			id := s.startScript(0, newTransfer(accounts[0], accounts[1], 30))

			s.World.RunFor(1700 * time.Millisecond)
			for _, node := range altered {
				const cause = "but the majority's is"
				hasNoticed := hasAlarm(node, cause) || strings.Contains(fmt.Sprint(node.GetLastError()), cause)
				s.require(hasNoticed && !node.GetStatus().Serving, "the status is {%v}", node.GetStatus())
			}
			s.runUntil("both are rebuilt", func() bool {
				rebuildingCount := 0
				for _, node := range altered {
					if !slices.Contains([]string{"follower", "candidate", "leader"}, node.GetStatus().Role) {
						rebuildingCount++
					}
				}
				s.require(rebuildingCount <= 1, "both replicas have given up their votes")
				return s.CountLostDisks(0) == 0
			})
			s.requireOutcome(id, committed)
			s.requireBalances(append(accounts, "altered"), 70, 30, 0)
		})
	}
}
