package schedules

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func (s *scenario) requireDissentRefuses(account string, dissenters []*simulator.Node) {
	s.t.Helper()
	for endTime := s.World.Now() + 2500*time.Millisecond; s.World.Now() < endTime; {
		s.payWithMismatch(account, abortcode.ReplayMismatch, dissenters...)
		s.requireSkipped(nil)
	}
}

func TestReplicasAreAwaitedWhileTheirRoundTripGrows(t *testing.T) {
	runSchedule(t, "within the attestation timeout", simulator.Options{}, func(s *scenario) {
		account, distant := s.createAccount(0, 1000), s.listPeers(s.waitForSettledLeader())[:2]
		s.requireAllAttest(account)
		s.setDistance(40*time.Millisecond, distant...)
		// The attestations take 30 ms more than the 20 ms of the link, so they miss the timeout of a near replica.
		s.delayAttestations(50*time.Millisecond, distant...)
		s.requireDissentRefuses(account, distant)
		s.World.SetMessageFilter(nil)
	})
	// Until their first delayed message arrives, the replicas do not differ from paused ones.
	runSchedule(t, "beyond the attestation timeout", simulator.Options{}, func(s *scenario) {
		const roundTrip = 200 * time.Millisecond
		account, distant := s.createAccount(0, 1000), s.listPeers(s.waitForSettledLeader())[:2]
		s.setDistance(roundTrip, distant...)
		s.commitTransactions(0, 1)
		slow := reprisev1.SkipReason_SKIP_REASON_SLOW
		expected := skipReasons{distant[0].ID.Slot: slow, distant[1].ID.Slot: slow}
		s.requireSkipped(expected)
		s.World.RunFor(roundTrip)
		// They are awaited again, but the client of the commit may not have asked for the status yet.
		s.payWithMismatch(account, abortcode.ReplayMismatch, distant...)
		s.requireSkipped(expected)
		s.payWithMismatch(account, abortcode.ReplayMismatch, distant...)
		s.payWithMismatch(account, abortcode.ReplayMismatch, distant...)
		s.requireDissentRefuses(account, distant)
	})
}

func TestReplicasThatRestartFarAwayAreAwaited(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		account, leader := s.createAccount(0, 1000), s.waitForSettledLeader()
		distant := s.listPeers(leader)[:2]
		stopNodes(distant...)
		s.moveToSite(200*time.Millisecond, distant...)
		s.World.RunFor(time.Second)
		restartNodes(distant...)
		s.runUntil("no replica is skipped", func() bool { return len(leader.GetReplica().GetReport().SkippedReplicas) == 0 })
		s.waitUntilCurrent(distant...)
		s.requireDissentRefuses(account, distant)
	})
}

func TestRestartedLeaderAwaitsReplicasWhoseStatusHasNotArrived(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		account, leader := s.createAccount(0, 1000), s.waitForSettledLeader()
		distant, near := s.listPeers(leader)[:2], append(s.listPeers(leader)[2:], leader)
		s.moveToSite(200*time.Millisecond, distant...)
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			isLost := decodeFrame(message).Status != nil || isRaftMessage(message, raftpb.MsgPreVote, raftpb.MsgVote)
			return !isLost || !slices.Contains(listIDs(distant...), message.From)
		})
		stopNodes(near...)
		restartNodes(near...)
		s.payWithMismatch(account, abortcode.ReplayMismatch, distant...)
		s.World.SetMessageFilter(nil)
	})
}

func TestRestartedLeaderAwaitsNoReplicaThatRefusesConnections(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.waitForSettledLeader()
		nodes := s.GetGroup(0)
		stopNodes(nodes...)
		restartNodes(nodes[1:]...)
		s.World.RunFor(100 * time.Millisecond)
		s.World.ReportUnreachable(nodes[0].ID)
		s.runUntil("a node leads", func() bool { return s.FindLeader(0) != nil })
		startTime := s.World.Now()
		s.commitTransactions(0, 1)
		s.require(s.World.Now()-startTime < 400*time.Millisecond, "the first commit has taken %v, expected less than 400ms", s.World.Now()-startTime)
		restartNodes(nodes[0])
	})
}
