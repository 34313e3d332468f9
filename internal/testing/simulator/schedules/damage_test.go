package schedules

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// The checks compare every outcome, read, request and chunk with those of an undamaged copy of each group.
func TestDamagedReplicaMovesNoMoneyAndStopsNoOther(t *testing.T) {
	for _, damage := range simulator.Damages {
		for _, target := range []struct {
			name              string
			group, entryCount int
			isLeader          bool
		}{{"home leader", 0, 6, true}, {"participant leader", 1, 3, true}, {"participant follower", 1, 2, false}} {
			for entryNumber := range target.entryCount {
				name := fmt.Sprintf("%s of the %s at entry %d", damage, target.name, entryNumber)
				runSchedule(t, name, simulator.Options{GroupCount: 2}, func(s *scenario) {
					damaged := s.WaitForLeader(target.group)
					if !target.isLeader {
						damaged = s.listPeers(damaged)[0]
					}
					s.payWithDamage(damaged, damage, entryNumber)
				})
			}
		}
	}
}

func (s *scenario) payWithDamage(damaged *simulator.Node, damage simulator.Damage, entryNumber int) {
	accounts, id := []string{s.createAccount(1, 100), s.newName("payee", 0)}, s.newName("payment", 0)
	s.World.RunFor(settleTime)
	fetch := script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint}
	s.Start(id, script.ProgramName, newScript(newTransfer(accounts[0], accounts[1], 70), fetch), 0)
	s.injectAtEntry(&s.Hooks.OnCommit, damaged.ID.Group, func(*enginepb.Entry) bool {
		entryNumber--
		return entryNumber < 0
	}, func(*simulator.Node) { damaged.DamageState(damage, accounts[0]) })

	concurrentRead := s.readOnce(damaged, accounts...)
	s.requireOutcome(id, committed)
	s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 31)), abortcode.InsufficientFunds)
	s.waitForRead(concurrentRead)
	s.requireBalances(accounts, 30, 70)
	s.WaitUntil("the damaged replica has recovered", func() bool { return s.CountLostDisks(damaged.ID.Group) == 0 })
	for _, node := range s.ListNodes() {
		s.require(node == damaged || node.GetStartCount() == 1, "node %v has restarted: %v", node.ID, node.GetLastError())
	}
}

// failApply makes the nodes fail the assertion 0 <= reserved at the reservation of a payment, whose ID it returns.
func (s *scenario) failApply(accounts []string, nodes ...*simulator.Node) (id string) {
	for _, node := range nodes {
		node.DamageState(simulator.DamagedReservedTotals, accounts[0])
	}
	id = s.startScript(0, newTransfer(accounts[0], accounts[1], 70))
	s.runUntil("Apply has failed", func() bool {
		return !slices.ContainsFunc(nodes, func(node *simulator.Node) bool { return !hasAlarm(node, "applying log entry") })
	})
	return id
}

func TestReplicaIsRebuiltAfterPanicOnlyIfMajorityHasPassedEntry(t *testing.T) {
	for _, failingCount := range []int{1, 3, 5} {
		runSchedule(t, fmt.Sprint(failingCount, " failing"), simulator.Options{}, func(s *scenario) {
			accounts, leader := []string{s.createAccount(0, 100), s.newName("payee", 0)}, s.WaitForLeader(0)
			failing := append([]*simulator.Node{leader}, s.listPeers(leader)...)[:failingCount]
			id := s.failApply(accounts, failing...)
			for _, node := range failing {
				s.runUntil("the replica has stopped", func() bool { return node.GetLastError() != nil })
				isRebuilt := errors.Is(node.GetLastError(), platform.ErrCorrupt)
				s.require(isRebuilt == (failingCount == 1), "node %v has stopped with: %v", node.ID, node.GetLastError())
			}
			s.requireOutcome(id, committed)
			s.requireBalances(accounts, 30, 70)
		})
	}
}

func TestDamagedLeaderOfBareMajorityReloadsItsState(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		accounts, leader := []string{s.createAccount(0, 100), s.newName("payee", 0)}, s.WaitForLeader(0)
		stopNodes(s.listPeers(leader)[:2]...)
		leader.AlterState(accounts[0])
		s.World.RunFor(time.Millisecond)
		s.requireBalances(accounts, 100, 0)
		s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 70)), committed)
		cause := leader.GetLastError()
		s.require(cause != nil && !errors.Is(cause, platform.ErrCorrupt), "the leader has stopped with: %v", cause)
	})
}

func TestSnapshotWithDamagedOpenTransactionIsNotConfirmed(t *testing.T) {
	options := frequentSnapshots
	options.GroupCount = 2
	runSchedule(t, "", options, func(s *scenario) {
		accounts := []string{s.createAccount(1, 100), s.newName("payee", 0)}
		damaged := s.listPeers(s.WaitForLeader(0))[0]
		s.World.RunFor(6 * time.Second)
		s.dropChunks(0, 1)
		id := s.startScript(0, newTransfer(accounts[0], accounts[1], 70))
		s.runUntil("the follower has the transaction", func() bool { return damaged.GetStatus().OpenTransactionCount > 0 })
		damaged.DamageState(simulator.DamagedInputs)
		damageIndex := damaged.GetStatus().AppliedIndex

		for damaged.GetStartCount() == 1 {
			snapshotIndex := damaged.GetStatus().SnapshotIndex
			s.require(snapshotIndex <= damageIndex, "the snapshot at %d has the damage of index %d", snapshotIndex, damageIndex)
			s.commitTransactions(0, 1)
		}
		s.World.SetMessageFilter(nil)
		s.requireOutcome(id, committed)
	})
}

func TestDamagedReceiptCountDoesNotStopAnotherGroup(t *testing.T) {
	for _, damagedCount := range []int{1, 2} {
		runSchedule(t, fmt.Sprint(damagedCount, " damaged"), simulator.Options{GroupCount: 2}, func(s *scenario) {
			accounts, leader := []string{s.createAccount(1, 100), s.newName("payee", 0)}, s.WaitForLeader(0)
			followers := s.listPeers(s.WaitForLeader(1))
			for _, damaged := range followers[:damagedCount] {
				s.World.Partition(listIDs(damaged), listIDs(s.listPeers(damaged)...))
				damaged.DamageState(simulator.DamagedStreams)
			}

			// A new leader asks every node of the other groups what it has received.
			leader.Crash()
			s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 70)), committed)
		})
	}
}
