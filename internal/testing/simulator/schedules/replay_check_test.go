package schedules

import (
	"testing"
	"time"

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
		s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 30)), committed)
		s.World.RunFor(500 * time.Millisecond)
		s.plantDefect(simulator.StorageDefect{AccountLostAtDecision: accounts[2]})
		for _, node := range s.ListNodes() {
			node.Crash()
		}
		for _, node := range s.ListNodes() {
			s.runUntil("each node names the cause", func() bool { return hasAlarm(node, "the replay of the log differs") })
		}
		s.removeDefect()
		s.requireBalances(accounts, 70, 30, 5)
	})
}
