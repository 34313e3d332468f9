package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

var frequentSnapshots = simulator.Options{Settings: topology.Settings{SnapshotLogBytes: 2 << 10}, SegmentBytes: 8 << 10}

// corruptFiles stops a node and inverts a byte near the start of each file below a directory.
func (s *scenario) corruptFiles(node *simulator.Node, directory string) {
	node.Crash()
	flipCount := 0
	for _, file := range node.GetDisk().ListFiles() {
		if strings.Contains(file.Path, directory) && file.Size > 0 {
			s.require(node.GetDisk().FlipByte(file.Path, min(file.Size/2, 600)) == nil, "%s cannot be changed", file.Path)
			flipCount++
		}
	}
	s.require(flipCount > 0, "node %v has no file below %s", node.ID, directory)
	// RollBackDisk tells the checks that this node may be rebuilt.
	node.RollBackDisk(node.GetDisk().SaveImage())
}

func TestTwoLostDisksAreRebuiltAndCarryTheGroup(t *testing.T) {
	for name, damage := range map[string]func(*scenario, *simulator.Node, *simulation.Image){
		"empty":       func(_ *scenario, node *simulator.Node, _ *simulation.Image) { node.WipeDisk() },
		"rolled back": func(_ *scenario, node *simulator.Node, backup *simulation.Image) { node.RollBackDisk(backup) },
		"rolled back and rebooted": func(_ *scenario, node *simulator.Node, backup *simulation.Image) {
			node.RollBackDisk(backup)
			node.LosePower()
		},
		"corrupt log":      func(s *scenario, node *simulator.Node, _ *simulation.Image) { s.corruptFiles(node, "/log/") },
		"corrupt snapshot": func(s *scenario, node *simulator.Node, _ *simulation.Image) { s.corruptFiles(node, "/state/") },
		"corrupt history":  func(s *scenario, node *simulator.Node, _ *simulation.Image) { s.corruptFiles(node, "/history/") },
	} {
		runSchedule(t, name, frequentSnapshots, func(s *scenario) {
			accounts := []string{s.createAccount(0, 100), s.newName("payee", 0)}
			leader := s.WaitForLeader(0)
			peers := s.listPeers(leader)
			damaged, witness, lagging := []*simulator.Node{leader, peers[0]}, peers[1], peers[2:]
			backups := []*simulation.Image{damaged[0].GetDisk().SaveImage(), damaged[1].GetDisk().SaveImage()}

			// Only three nodes have the acknowledged writes, and two of them lose their disks.
			stopNodes(lagging...)
			ids := s.commitTransactions(0, 30)
			suspended := s.startSuspended(0, newTransfer(accounts[0], accounts[1], 30), newReceive("key"))
			s.World.RunFor(time.Second)
			s.require(leader.GetStatus().SnapshotIndex > 0, "the leader has no snapshot")
			stopNodes(witness)
			for i, node := range damaged {
				damage(s, node, backups[i])
			}

			// Four nodes are up, but none can prove that it has those writes. They must not elect a leader.
			restartNodes(lagging...)
			s.require(!s.World.RunUntil(func() bool { return s.FindLeader(0) != nil }, 5*time.Second), "the group serves without the witness")
			restartNodes(witness)
			s.waitUntilCurrent(s.GetGroup(0)...)

			// The rebuilt nodes are now needed for a majority, and one of them must lead. It knows every ID.
			stopNodes(witness, lagging[0])
			s.WaitUntil("a rebuilt node leads", func() bool {
				if current := s.FindLeader(0); current == lagging[1] {
					current.Call(current.GetReplica().StepDown)
				}
				return slices.Contains(damaged, s.FindLeader(0))
			})
			for _, id := range ids {
				s.require(s.WaitForResult(s.Start(id, script.ProgramName, newScript(s.newTallyCredit(0)), 0)).Duplicate, "%s starts again", id)
			}
			s.Send(newMessage(script.JobsChannel, "key", "proof"))
			s.requireOutcome(suspended, committed)
			s.requireBalances(accounts, 70, 30)
		})
	}
}

func TestPowerCutOfWholeClusterDuringCommit(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		accounts := s.createTransferAccounts()
		id := s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 30))
		s.injectAtEntry(&s.Hooks.OnProposal, payerGroup, hasDirectCommit, func(*simulator.Node) {
			for _, node := range s.ListNodes() {
				node.LosePower()
			}
		})
		s.require(s.findOpen(homeGroup, id) == nil && s.Checker.GetState(payerGroup).GetUsage().ParticipationCount == 1, "the commit is not half applied")
		s.requireBalances(accounts, 70, 35)
		s.requireOutcome(id, committed)
	})
}

func TestFullOrStalledDisk(t *testing.T) {
	for cause, setFault := range map[string]func(*simulator.Node, bool){
		"no space": func(node *simulator.Node, isFaulty bool) { node.GetDisk().SetFull(isFaulty) },
		"stalled":  (*simulator.Node).SetDiskStalled,
	} {
		requireCause := func(s *scenario, node *simulator.Node) {
			s.t.Helper()
			status := node.GetStatus()
			s.require(strings.Contains(status.Reason, cause) && status.Role != "leader", "node %v has the status {%v}", node.ID, status)
		}

		runSchedule(t, cause+" on the leader", frequentSnapshots, func(s *scenario) {
			leader := s.WaitForLeader(0)
			setFault(leader, true)
			s.commitTransactions(0, 1)
			s.waitForSuccessor(leader)
			s.commitTransactions(0, 30)
			s.World.RunFor(3 * time.Second)
			requireCause(s, leader)

			// The node recovers with its own data: the checks forbid a rebuild. It then counts toward the majority.
			setFault(leader, false)
			s.waitUntilCurrent(leader)
			stopNodes(s.listPeers(leader)[:2]...)
			s.commitTransactions(0, 1)
		})

		for _, firstPeer := range []int{0, 1} {
			runSchedule(t, fmt.Sprint(cause, " on three nodes, leader spared ", firstPeer == 1), frequentSnapshots, func(s *scenario) {
				leader := s.WaitForLeader(0)
				faulty := append([]*simulator.Node{leader}, s.listPeers(leader)...)[firstPeer:][:3]
				for _, node := range faulty {
					setFault(node, true)
				}
				id := s.newName("start", 0)
				first := s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(id, 0)}})
				repeated := s.Start(id, script.ProgramName, newScript(), 0)
				s.World.RunFor(8 * time.Second)
				s.require(first.results[0].Error != nil && repeated.Result == nil, "a start is acknowledged with two working disks")
				for _, node := range faulty {
					requireCause(s, node)
					setFault(node, false)
				}
				s.requireOutcome(id, committed)
			})
		}
	}
}

func TestTwoCrashesRightAfterNodeReportsRecovery(t *testing.T) {
	runSchedule(t, "", frequentSnapshots, func(s *scenario) {
		s.commitTransactions(0, 10)
		leader := s.WaitForLeader(0)
		peers := s.listPeers(leader)
		peers[0].WipeDisk()

		// An operator goes on to other machines in the instant in which the status allows it.
		s.runUntil("the node reports its recovery", func() bool {
			status := peers[0].GetStatus()
			return status.Role == "follower" && status.HistoryComplete
		})
		stopNodes(leader, peers[1])
		s.commitTransactions(0, 1)
	})
}
