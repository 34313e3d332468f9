package schedules

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The history is buffered until a snapshot syncs it.
var frequentHistorySyncs = simulator.Options{GroupCount: 1, Settings: topology.Settings{SnapshotLogBytes: 1 << 10}}

func failHistoryWrites(node *simulator.Node) {
	node.GetDisk().SetAccessCheck(func(operation, path string) error {
		if operation == "write" && strings.Contains(path, "/history/") {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestLeaderThatCannotWriteItsHistoryHandsOver(t *testing.T) {
	runSchedule(t, "", frequentHistorySyncs, func(s *scenario) {
		faulty := s.WaitForLeader(0)
		failHistoryWrites(faulty)
		s.commitTransactions(0, 10)
		s.waitForSuccessor(faulty)
		s.require(hasAlarm(faulty, syscall.ENOSPC.Error()), "the node has no alarm")
		s.require(faulty.GetReplica().GetReport().ReadinessError != nil, "the node is ready")
		faulty.GetDisk().SetAccessCheck(nil)
		s.WaitUntil("the alarm ends", func() bool { return !hasAlarm(faulty, syscall.ENOSPC.Error()) })
	})
}

func TestStorageFaultOfAllNodesDoesNotKeepMovingLeadership(t *testing.T) {
	runSchedule(t, "", frequentHistorySyncs, func(s *scenario) {
		for _, node := range s.GetGroup(0) {
			failHistoryWrites(node)
			defer node.GetDisk().SetAccessCheck(nil)
		}
		s.commitTransactions(0, 10)
		s.World.RunFor(20 * time.Second)
		term := s.WaitForLeader(0).GetStatus().Term
		s.World.RunFor(time.Minute)
		s.require(s.WaitForLeader(0).GetStatus().Term == term, "the leadership has moved again")
	})
}

func TestLeaderWithAnExpiredCertificateHandsOver(t *testing.T) {
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		faulty := s.WaitForLeader(0)
		faulty.GetReplica().SetCertificateExpiry(faulty.GetWallTime().Add(30 * time.Second))
		s.World.RunFor(10 * time.Second)
		s.require(faulty.GetReplica().IsLeading(), "the node has handed over 20 s before the expiry")
		s.World.RunFor(20 * time.Second)
		s.require(s.WaitForLeader(0) != faulty, "the node leads after the expiry")
		s.require(faulty.GetReplica().GetReport().ReadinessError != nil, "the node is ready")
		faulty.GetReplica().SetCertificateExpiry(faulty.GetWallTime().Add(time.Hour))
		s.require(faulty.GetReplica().CanLead(), "the node cannot lead after a renewal")
	})
}

func TestLeaderWithSlowDiskHandsOverBetweenClaimedRequests(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 3)
		leader := s.WaitForLeader(0)
		setStealPercent(0, s.listPeers(leader)...)
		s.World.RunFor(10 * time.Second)
		leader.SetDiskDelay(100 * time.Millisecond)
		var ids []string
		for range 30 {
			ids = append(ids, s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint}))
			s.World.RunFor(time.Second)
		}
		s.require(s.WaitForLeader(0) != leader, "the node with the slow disk leads after 30 s")
		for _, id := range ids {
			s.requireOutcome(id, committed)
		}
	})
}

func TestLeaderWithSlowDiskHandsOverDuringLongClaimedRequests(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader := s.WaitForLeader(0)
		setStealPercent(0, s.listPeers(leader)...)
		s.FetchFaults.ReplyDelay = 12 * time.Second
		var ids []string
		for index := range 7 {
			if index == 2 {
				leader.SetDiskDelay(100 * time.Millisecond)
			}
			ids = append(ids, s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint}))
			s.World.RunFor(6 * time.Second)
		}
		s.require(s.WaitForLeader(0) != leader, "the node with the slow disk leads after 30 s")
		for _, id := range ids {
			s.requireFetchStatus(id, fetchSucceeded)
		}
	})
}
