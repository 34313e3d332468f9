package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func isNotBackfill(message simulation.Message) bool {
	return message.Channel != platform.ChannelHistory
}

// compactLogs makes nodes discard the entries that they have at the call.
func (s *scenario) compactLogs(nodes ...*simulator.Node) {
	s.t.Helper()
	for range 3 {
		s.writeSnapshots(nodes...)
	}
	s.World.RunFor(time.Second)
}

func (s *scenario) requireDuplicateStart(id string) {
	s.t.Helper()
	s.require(s.WaitForResult(s.Start(id, script.ProgramName, newScript(s.newTallyCredit(0)), 0)).Duplicate, "%s starts again", id)
}

func TestInstalledSnapshotKeepsTheHistoryOfAcknowledgedEntries(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		leader := s.WaitForLeader(0)
		peers := s.listPeers(leader)
		lost, witness, lagging := []*simulator.Node{leader, peers[0]}, peers[1], peers[2:]

		// Three nodes acknowledge a commit. The other two later get a snapshot, but no history.
		stopNodes(lagging...)
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			return isNotBackfill(message) && (message.To != witness.ID || message.Channel != platform.ChannelReplica)
		})
		// Without the statuses of its peers, the witness stays in its first snapshot, and syncs no later history.
		s.compactLogs(lost...)
		id := s.commitTransactions(0, 1)[0]
		s.compactLogs(lost...)
		stopNodes(witness)
		restartNodes(lagging...)
		s.compactLogs(lost...)

		s.World.SetMessageFilter(isNotBackfill)
		restartNodes(witness)
		s.runUntil("the witness installs a snapshot", func() bool { return witness.GetStatus().SnapshotIndex > 0 })
		witness.Crash()
		for _, node := range lost {
			node.WipeDisk()
		}
		s.World.SetMessageFilter(nil)
		s.requireDuplicateStart(id)
	})
}

func TestLearnerIsNotPromotedForTheHistoryOfALaggingPeer(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		leader := s.WaitForLeader(0)
		peers := s.listPeers(leader)
		rebuilt, incomplete, lagging := peers[1], peers[2], peers[3]
		stopNodes(incomplete, lagging)
		id := s.commitTransactions(0, 1)[0]
		s.compactLogs(leader, peers[0], rebuilt)

		// The history of the lagging peer is complete for its old position.
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			return isNotBackfill(message) && (message.To != lagging.ID || message.Channel != platform.ChannelSnapshot)
		})
		restartNodes(incomplete, lagging)
		s.WaitUntil("a snapshot is installed", func() bool { return incomplete.GetStatus().SnapshotIndex > 0 })
		rebuilt.WipeDisk()
		isPromoted := func() bool { return rebuilt.GetStatus().Role == "follower" }
		s.require(!s.World.RunUntil(isPromoted, 10*time.Second), "the learner is promoted while two nodes have the history")
		s.require(rebuilt.GetStatus().SnapshotIndex > 0, "the learner has no snapshot")

		s.World.SetMessageFilter(func(message simulation.Message) bool {
			return isNotBackfill(message) || message.To == rebuilt.ID || message.From == rebuilt.ID
		})
		s.runUntil("the learner is promoted", isPromoted)
		rebuilt.Crash()
		leader.WipeDisk()
		peers[0].WipeDisk()
		s.World.SetMessageFilter(nil)
		s.requireDuplicateStart(id)
	})
}

func TestVoterThatHasLostItsHistoryIsRebuilt(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		s.commitAfterSnapshots()
		s.World.RunFor(2 * time.Second)
		node := s.listPeers(s.WaitForLeader(0))[0]
		node.Crash()
		node.AllowRebuild()
		s.require(node.GetFileSystem().RemoveAll("/node/history/manifest") == nil, "the manifest cannot be removed")
		s.runUntil("the node has a role", func() bool { return node.GetStatus().Role == "follower" || node.GetStatus().Role == "learner" })
		s.require(node.GetStatus().Role == "learner", "the node reports its recovery without the history that it had")
	})
}
