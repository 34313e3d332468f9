package schedules

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// rareSnapshots leaves it to writeSnapshots when a snapshot is written.
var rareSnapshots = simulator.Options{Settings: topology.Settings{SnapshotLogBytes: 32 << 10}, SegmentBytes: 8 << 10}

// fillLog appends more than the longest snapshot interval of rareSnapshots, in one entry.
func (s *scenario) fillLog() {
	s.t.Helper()
	padding := script.Instruction{Kind: script.KindNow, Destination: newIncompressibleText(50 << 10)}
	s.requireOutcome(s.startScript(0, padding), committed)
}

func (s *scenario) writeSnapshots(nodes ...*simulator.Node) {
	s.t.Helper()
	lastIndex := s.Checker.GetLastIndex(0)
	s.fillLog()
	for _, node := range nodes {
		s.WaitUntil("a snapshot is written", func() bool { return node.GetStatus().SnapshotIndex > lastIndex })
	}
}

func (s *scenario) plantDefect(defect simulator.StorageDefect) {
	for _, node := range s.ListNodes() {
		node.StorageDefect = defect
	}
}

func (s *scenario) waitForReason(expectedText string, nodes ...*simulator.Node) {
	s.t.Helper()
	for _, node := range nodes {
		s.WaitUntil("a reason contains "+expectedText, func() bool { return strings.Contains(node.GetStatus().Reason, expectedText) })
	}
}

// commitAfterSnapshots returns two accounts with the balances 70 and 30, whose transfer is only in the log.
func (s *scenario) commitAfterSnapshots() (accounts []string) {
	s.t.Helper()
	accounts = []string{s.createAccount(0, 100), s.newName("payee", 0)}
	s.writeSnapshots(s.ListNodes()...)
	s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 30)), committed)
	return accounts
}

// removeDefect restarts all nodes without their defect.
func (s *scenario) removeDefect() {
	s.plantDefect(simulator.StorageDefect{})
	stopNodes(s.ListNodes()...)
	restartNodes(s.ListNodes()...)
}

func TestUnloadableSnapshotDoesNotReplaceTheLog(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		accounts, lastIndex := s.commitAfterSnapshots(), s.Checker.GetLastIndex(0)
		s.plantDefect(simulator.StorageDefect{AltersCheckpoints: true})
		s.fillLog()
		s.World.RunFor(20 * time.Second)
		for _, node := range s.ListNodes() {
			status := node.GetStatus()
			s.require(status.SnapshotIndex <= lastIndex && hasAlarm(node, "does not load"), "the status is {%v}", status)
		}
		s.commitTransactions(0, 1)
		s.removeDefect()
		s.requireBalances(accounts, 70, 30)
	})
}

func TestLeaderWhoseSnapshotsAloneAreUnloadableIsRebuilt(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		accounts, leader := s.commitAfterSnapshots(), s.WaitForLeader(0)
		leader.StorageDefect.AltersCheckpoints = true
		leader.AllowRebuild()
		s.fillLog()
		s.WaitUntil("the leader is rebuilt", func() bool { return leader.GetStartCount() > 1 })
		leader.StorageDefect.AltersCheckpoints = false
		s.requireBalances(accounts, 70, 30)
	})
}

func TestUnloadableCheckpointIsNotOfferedToABackup(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.createAccount(0, 100)
		for _, hasDefect := range []bool{true, false} {
			s.plantDefect(simulator.StorageDefect{AltersCheckpoints: hasDefect})
			backup := s.BeginBackup(func(int) time.Duration { return 0 })
			s.World.RunFor(2 * time.Second)
			s.require((backup.Checkpoints[0] == nil) == hasDefect, "the checkpoint is {%v} with hasDefect = %t", backup.Checkpoints[0], hasDefect)
		}
	})
}

func TestReplicasKeepSnapshotsThatNoneCanLoad(t *testing.T) {
	runSchedule(t, "all restart", rareSnapshots, func(s *scenario) {
		accounts := s.commitAfterSnapshots()
		s.plantDefect(simulator.StorageDefect{AltersLoadedCheckpoints: true})
		stopNodes(s.ListNodes()...)
		restartNodes(s.ListNodes()...)
		s.World.RunFor(time.Minute)
		s.waitForReason("data intact", s.ListNodes()...)
		s.removeDefect()
		s.requireBalances(accounts, 70, 30)
	})
	// The peers serve, but their copies would not survive a restart either.
	runSchedule(t, "one diverges", rareSnapshots, func(s *scenario) {
		accounts, diverged := s.commitAfterSnapshots(), s.listPeers(s.WaitForLeader(0))[0]
		s.plantDefect(simulator.StorageDefect{AltersLoadedCheckpoints: true})
		diverged.AlterState()
		s.World.RunFor(20 * time.Second)
		s.require(diverged.GetStartCount() == 1, "the replica has restarted with %v", diverged.GetLastError())
		s.waitForReason("data intact", diverged)
		s.plantDefect(simulator.StorageDefect{})
		s.WaitUntil("the replica is rebuilt", func() bool { return s.CountLostDisks(0) == 0 })
		s.requireBalances(accounts, 70, 30)
	})
}

func TestReplicaStopsIfItsLogReplaysDifferently(t *testing.T) {
	for name, stopNode := range map[string]func(*simulator.Node){"crash": (*simulator.Node).Crash, "power loss": (*simulator.Node).LosePower} {
		for order, isRolling := range map[string]bool{" of all nodes": false, " of one node at a time": true} {
			runSchedule(t, name+order, rareSnapshots, func(s *scenario) {
				accounts, nodes := s.commitAfterSnapshots(), s.ListNodes()
				s.World.RunFor(500 * time.Millisecond)
				s.plantDefect(simulator.StorageDefect{LostAccount: accounts[0]})
				for _, node := range nodes {
					stopNode(node)
					if isRolling {
						s.World.RunFor(5 * time.Second)
					}
				}
				s.require(!s.World.RunUntil(func() bool { return s.FindLeader(0) != nil }, 70*time.Second), "a leader serves another state")
				s.WaitUntil("a node names the cause", func() bool {
					return slices.ContainsFunc(nodes, func(node *simulator.Node) bool { return hasAlarm(node, "the replay of the log differs") })
				})
				s.removeDefect()
				s.requireBalances(accounts, 70, 30)
			})
		}
	}
}

func TestReplicaWhoseCheckpointAloneIsUnloadableIsRebuilt(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.createAccount(0, 100)
		var damaged *simulator.Node
		s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) {
			if entry.BackupCut != nil {
				damaged = s.GetGroup(0)[entry.BackupCut.Slot]
				damaged.StorageDefect.AltersCheckpoints = true
				damaged.AllowRebuild()
			}
		}
		s.BeginBackup(func(int) time.Duration { return 0 })
		s.WaitUntil("the replica is rebuilt", func() bool { return damaged != nil && damaged.GetStartCount() > 1 })
		damaged.StorageDefect.AltersCheckpoints = false
	})
}

func TestRestartDeletesCheckpointsButNoBackup(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		node := s.GetGroup(0)[0]
		for path, isKept := range map[string]bool{
			"/node/backup/monday/manifest.json": true, "/node/backup/20270108/manifest.json": true,
			"/node/backup/7/memory": false, "/node/checkpoint.tmp/8/memory": false,
		} {
			node.Crash()
			s.require(node.GetFileSystem().MakeDirectories(filepath.Dir(path)) == nil &&
				disk.WriteFileAtomically(node.GetFileSystem(), path, nil) == nil, "%s cannot be written", path)
			s.WaitUntil("the node has restarted", node.IsRunning)
			exists, err := disk.Exists(node.GetFileSystem(), path)
			s.require(exists == isKept && err == nil, "%s exists: %t, with the error %v", path, exists, err)
		}
	})
}
