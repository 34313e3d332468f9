package schedules

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func (s *scenario) waitForCheckpoints(backup *simulator.Backup) {
	s.t.Helper()
	s.runUntil("every group has a checkpoint", func() bool { return !slices.Contains(backup.Checkpoints, nil) })
}

// The request to group 1 is late, so the messages of a transfer reach it first and must make it cut.
func TestMessageFromALaterEpochMakesItsReceiverCut(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		from, to := s.createAccount(0, 100), s.createAccount(1, 1)
		backup := s.BeginBackup(func(group int) time.Duration { return time.Duration(group) * 5 * time.Second })
		s.runUntil("group 0 has cut", func() bool { return backup.Cuts[0] != nil })
		s.requireOutcome(s.startScript(0, newTransfer(from, to, 10)), committed)
		s.require(backup.Cuts[1] == nil && s.Checker.GetState(1).GetBackupCut().GetEpoch() == backup.Epoch, "group 1 has not cut before its request")
		s.waitForCheckpoints(backup)
		for group, cut := range backup.Cuts {
			s.require(int(cut.Slot) != s.FindLeader(group).ID.Slot, "the leader of group %d has written the checkpoint", group)
		}
	})
}

func TestAbandonedCheckpointIsDeleted(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		backup := s.BeginBackup(func(int) time.Duration { return 0 })
		s.waitForCheckpoints(backup)
		countCheckpoints := func() (count int) {
			for _, node := range s.GetGroup(0) {
				if exists, _ := disk.Exists(node.GetFileSystem(), "/node/checkpoint.tmp/1/memory"); exists {
					count++
				}
			}
			return count
		}
		s.World.RunFor(50 * time.Second)
		s.require(countCheckpoints() == 1, "%d nodes have a checkpoint before the idle timeout, expected 1", countCheckpoints())
		s.World.RunFor(15 * time.Second)
		s.require(countCheckpoints() == 0, "the checkpoint has outlasted the idle timeout")

		// The restart replays the cut.
		holder := s.GetGroup(0)[backup.Cuts[0].Slot]
		holder.Crash()
		s.World.RunFor(2 * time.Second)
		s.require(holder.GetStatus().Role == "follower" && countCheckpoints() == 0, "node %v has written the old checkpoint again, or has not restarted", holder.ID)
	})
}

// A follower whose state is damaged must not offer it, whether or not it has noticed yet.
func TestCheckpointOfADamagedStateIsNeverOffered(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		account := s.createAccount(0, 100)
		s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) {
			if cut := entry.BackupCut; cut != nil {
				s.GetGroup(0)[cut.Slot].AlterState()
			}
		}
		backup := s.BeginBackup(func(int) time.Duration { return 0 })
		s.World.RunFor(2 * time.Second)
		s.require(backup.Cuts[0] != nil && backup.Checkpoints[0] == nil, "the backup has the cut {%v} and the checkpoint {%v}", backup.Cuts[0], backup.Checkpoints[0])
		s.requireBalances([]string{account}, 100)
	})
}

// The checker restores the backup, and requires that a message before the resumption precedes each timeout.
func TestRestoredWaitKeepsItsTimeoutAfterARejection(t *testing.T) {
	result := simulator.Run(simulator.Options{Seed: 1, GroupCount: 2}, func(c *simulator.Cluster) {
		s := &scenario{Cluster: c, t: t}
		for owner := range c.GetGroupCount() {
			source := script.Source{Key: s.newName("channel", owner)}
			sendInvalid := script.Instruction{Kind: script.KindSend, Sources: []script.Source{source}, Amount: 1, IsUntyped: true}
			s.requireOutcome(s.startScript(owner, sendInvalid), committed)
			s.startScript(0, newSelect(2*settleTime+waitTimeout, source))
		}
		s.World.RunFor(settleTime)
		s.waitForCheckpoints(s.BeginBackup(func(int) time.Duration { return 0 }))
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	for _, event := range []string{"restored wait with a rejection", "message precedes a timeout after a restore"} {
		if count := result.Coverage[event]; count != 2 {
			t.Errorf("the event %q occurs %d times, expected 2", event, count)
		}
	}
}
