package schedules

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestReplayCheckCoversTheLastAcknowledgment(t *testing.T) {
	for name, stopNode := range map[string]func(*simulator.Node){"crash": (*simulator.Node).Crash, "power loss": (*simulator.Node).LosePower} {
		runSchedule(t, name, rareSnapshots, func(s *scenario) {
			accounts := s.commitAfterSnapshots()
			s.plantDefect(simulator.StorageDefect{LostAccount: accounts[0]})
			for _, node := range s.ListNodes() {
				stopNode(node)
			}
			s.require(!s.World.RunUntil(func() bool { return s.FindLeader(0) != nil }, 70*time.Second), "a leader serves another state")
			s.removeDefect()
			s.requireBalances(accounts, 70, 30)
		})
	}
}

// No logged hash precedes the stored one here, so only the stored hash shows that each replica has had another state.
func TestReplayCheckNamesADifferenceInTheLastConfirmedEntry(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		accounts := []string{s.createAccount(0, 100), s.newName("payee", 0), s.createAccount(0, 5)}
		s.writeSnapshots(s.ListNodes()...)
		var decisionIndex uint64
		s.Hooks.OnCommit = func(_ *simulator.Node, entry *enginepb.Entry) {
			if len(entry.Decisions) > 0 {
				decisionIndex = s.Checker.GetLastIndex(0)
			}
		}
		s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 30)), committed)
		s.World.RunFor(500 * time.Millisecond)
		s.plantDefect(simulator.StorageDefect{AccountLostAtDecision: accounts[2]})
		for _, node := range s.ListNodes() {
			node.Crash()
		}
		// Once three nodes have halted, no leader tells the others that the entry has committed.
		namesCause := func(node *simulator.Node) bool { return hasAlarm(node, "the replay of the log differs") }
		s.runUntil("a majority names the cause", func() bool {
			return len(slices.DeleteFunc(slices.Clone(s.ListNodes()), namesCause)) <= platform.GroupSize-platform.Majority
		})
		s.World.RunFor(5 * time.Second)
		for _, node := range s.ListNodes() {
			s.require(namesCause(node) || node.GetStatus().AppliedIndex < decisionIndex, "node %v has applied the entry, and names no cause", node.ID)
		}
		s.removeDefect()
		s.requireBalances(accounts, 70, 30, 5)
	})
}
