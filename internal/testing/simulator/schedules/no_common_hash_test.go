package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestGroupWithoutACommonHashRaisesAnAlarmAndReloads(t *testing.T) {
	for _, downCount := range []int{0, 2} {
		runSchedule(t, fmt.Sprint("downCount=", downCount), frequentSnapshots, func(s *scenario) {
			accounts := []string{s.createAccount(0, 100), s.newName("payee", 0)}
			s.commitTransactions(0, 10)
			leader := s.WaitForLeader(0)
			peers := s.listPeers(leader)
			for _, node := range peers[:downCount] {
				node.HoldDown(time.Minute)
				node.Crash()
			}
			altered := append(peers[downCount:], leader)
			for _, node := range altered {
				node.AlterState()
			}
			id := s.startScript(0, newTransfer(accounts[0], accounts[1], 30))

			s.WaitUntil("every replica has the alarm", func() bool {
				return !slices.ContainsFunc(altered, func(node *simulator.Node) bool { return !hasAlarm(node, "no common state hash") })
			})
			s.requireOutcome(id, committed)
			s.requireBalances(append(accounts, "unused"), 70, 30, 0)
		})
	}
}

// Each altered replica has a peer that confirms its hash. While the fifth node is down, no hash has a majority either.
func TestTwoEquallyAlteredFollowersRaiseAnAlarmAndRecover(t *testing.T) {
	for _, downCount := range []int{0, 1} {
		runSchedule(t, fmt.Sprint("downCount=", downCount), frequentSnapshots, func(s *scenario) {
			accounts, peers := []string{s.createAccount(0, 100)}, s.listPeers(s.WaitForLeader(0))
			altered, stopped := peers[:2], peers[2:][:downCount]
			stopNodes(stopped...)
			for _, node := range altered {
				node.AlterStateBy(1)
			}
			for _, node := range altered {
				s.WaitUntil("the replica has the alarm", func() bool { return hasAlarm(node, "but the majority's is") })
			}
			restartNodes(stopped...)
			s.WaitUntil("the replicas have recovered", func() bool { return s.CountLostDisks(0) == 0 })
			s.commitTransactions(0, 1)
			s.requireBalances(append(accounts, "unused"), 100, 0)
		})
	}
}
