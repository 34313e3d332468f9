package schedules

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// The repair of lost map values is deterministic, so two replicas can differ from the others in the same way.
func TestTwoEquallyAlteredReplicasAreRebuiltAtVersion4(t *testing.T) {
	runSchedule(t, "", simulator.Options{InitialFormatVersion: formatversion.MinActive}, func(s *scenario) {
		accounts, leader := []string{s.createAccount(0, 100)}, s.WaitForLeader(0)
		s.World.RunFor(time.Second)
		minority := []*simulator.Node{leader, s.listPeers(leader)[0]}
		leader.GetReplica().Upgrades.RaiseFormatVersion(formatversion.Version4, func(uint32, *request.Error) {})
		for _, node := range minority {
			node.AlterStateBy(1)
		}
		for _, node := range minority {
			s.WaitUntil("the replica restarts", func() bool { return node.GetStartCount() > 1 })
		}
		s.WaitUntil("the replicas are rebuilt", func() bool { return s.CountLostDisks(0) == 0 })
		s.commitTransactions(0, 1)
		s.require(s.Checker.GetState(0).HasVersion4(), "the group lacks format version 4")
		s.requireBalances(accounts, 100)
	})
}

func TestRaiseWithoutMajorityStateDoesNotSucceed(t *testing.T) {
	runSchedule(t, "", simulator.Options{InitialFormatVersion: formatversion.MinActive}, func(s *scenario) {
		s.createAccount(0, 100)
		s.World.RunFor(time.Second)
		leader, successCount := s.WaitForLeader(0), 0
		countSuccess := func(_ uint32, err *request.Error) {
			if err == nil {
				successCount++
			}
		}
		leader.GetReplica().Upgrades.RaiseFormatVersion(formatversion.Version4, countSuccess)
		for index, node := range append(s.listPeers(leader)[:3], leader) {
			node.AlterStateBy(int64(1 + index/2))
		}
		s.World.RunFor(500 * time.Millisecond)
		leader.GetReplica().Upgrades.RaiseFormatVersion(formatversion.Version4, countSuccess)
		s.World.RunFor(500 * time.Millisecond)
		s.require(successCount == 0, "%d raises have succeeded, expected none", successCount)
		stopNodes(s.ListNodes()...)
		restartNodes(s.ListNodes()...)
	})
}

func TestKnownIssueUpgradeWithoutMajorityStateStalls(t *testing.T) {
	runKnownIssue(t, simulator.Options{InitialFormatVersion: formatversion.MinActive}, func(s *scenario, hasThreeStates bool) error {
		account := s.createAccount(0, 100)
		s.World.RunFor(time.Second)
		leader := s.WaitForLeader(0)
		leader.GetReplica().Upgrades.RaiseFormatVersion(formatversion.Version4, func(uint32, *request.Error) {})
		if hasThreeStates {
			for index, node := range append(s.listPeers(leader)[:3], leader) {
				node.AlterStateBy(int64(1 + index/2))
			}
		}
		s.World.RunFor(10 * time.Second)
		hasStalled := true
		s.Read(newReadKeys(account), func(*reprisev1.ReadResponse) { hasStalled = false })
		s.World.RunFor(20 * time.Second)
		// Unlike a repaired snapshot, the alteration ends with the process.
		stopNodes(s.ListNodes()...)
		restartNodes(s.ListNodes()...)
		if hasStalled {
			return errors.New("a group in which no three replicas have the same state answers nothing")
		}
		return nil
	})
}
