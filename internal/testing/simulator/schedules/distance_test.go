package schedules

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func (s *scenario) setDistance(roundTrip time.Duration, distant ...*simulator.Node) {
	for _, node := range distant {
		for _, peer := range s.listPeers(node) {
			if !slices.Contains(distant, peer) {
				s.World.SetLinkDelay(node.ID, peer.ID, roundTrip/2)
				s.World.SetLinkDelay(peer.ID, node.ID, roundTrip/2)
			}
		}
	}
}

// moveToSite returns once the leader has measured the round trip.
func (s *scenario) moveToSite(roundTrip time.Duration, distant ...*simulator.Node) {
	s.setDistance(roundTrip, distant...)
	s.World.RunFor(2 * time.Second)
}

type skipReasons = map[int]reprisev1.SkipReason

func (s *scenario) requireSkipped(expected skipReasons) {
	s.t.Helper()
	actual := skipReasons{}
	for _, skipped := range s.WaitForLeader(0).GetReplica().GetReport().SkippedReplicas {
		actual[skipped.Slot] = reprisev1.SkipReason(skipped.Reason)
	}
	s.require(maps.Equal(actual, expected), "the skipped replicas are %v, expected %v", actual, expected)
}

// payWithMismatch runs a payment on which the given nodes take another path.
func (s *scenario) payWithMismatch(from, expectedCode string, nodes ...*simulator.Node) *reprisev1.Transaction {
	s.t.Helper()
	for _, node := range nodes {
		node.ExecutionAlteration = simulator.AlteredEffects
		defer func() { node.ExecutionAlteration = simulator.NoAlteration }()
	}
	return s.requireOutcome(s.startScript(0, newTransfer(from, "payee", 2)), expectedCode)
}

func (s *scenario) requireAllAttest(from string) {
	s.t.Helper()
	attesters := s.payWithMismatch(from, committed).Audit.Attesters
	s.require(len(attesters) == platform.GroupSize, "the attesters are %v, expected all five", attesters)
}

func TestDistantReplicasAreAwaited(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond, 300 * time.Millisecond} {
		runSchedule(t, roundTrip.String(), simulator.Options{}, func(s *scenario) {
			account, leader := s.createAccount(0, 1000), s.WaitForLeader(0)
			distant, near := s.listPeers(leader)[:2], append(s.listPeers(leader)[2:], leader)
			s.moveToSite(roundTrip, distant...)
			for range 20 {
				s.payWithMismatch(account, abortcode.ReplayMismatch, distant...)
				s.payWithMismatch(account, abortcode.ReplayMismatch, near...)
				s.requireAllAttest(account)
				s.requireSkipped(nil)
			}
		})
	}
}

func TestSkippedReplicaIsReportedAndAwaitedAgainOnceHealthy(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		account, follower := s.createAccount(0, 1000), s.listPeers(s.WaitForLeader(0))[0]
		s.moveToSite(30*time.Millisecond, follower)
		for _, test := range []struct {
			reason     reprisev1.SkipReason
			begin, end func()
		}{
			{reprisev1.SkipReason_SKIP_REASON_DOWN, func() { stopNodes(follower) }, func() { restartNodes(follower) }},
			{
				reprisev1.SkipReason_SKIP_REASON_CATCHING_UP,
				func() { follower.SetDiskStalled(true) }, func() { follower.SetDiskStalled(false) },
			},
			{
				reprisev1.SkipReason_SKIP_REASON_SLOW,
				func() { s.delayAttestations(200*time.Millisecond, follower) }, func() { s.World.SetMessageFilter(nil) },
			},
		} {
			test.begin()
			for endTime := s.World.Now() + 4*time.Second; s.World.Now() < endTime; {
				s.commitTransactions(0, 1)
			}
			s.requireSkipped(skipReasons{follower.ID.Slot: test.reason})
			test.end()
			s.waitUntilCurrent(follower)
			s.World.RunFor(3 * time.Second)
			s.requireSkipped(nil)
			s.requireAllAttest(account)
		}
	})
}

func TestOnlyConsecutiveSoleMismatchesExclude(t *testing.T) {
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		account, follower := s.createAccount(0, 1000), s.listPeers(s.WaitForLeader(0))[0]
		for range 4 {
			s.payWithMismatch(account, abortcode.ReplayMismatch, follower)
			s.payWithMismatch(account, abortcode.ReplayMismatch, follower)
			s.requireAllAttest(account)
		}

		// The commits of another program say nothing about this one.
		for range 3 {
			s.payWithMismatch(account, abortcode.ReplayMismatch, follower)
			s.createAccount(0, 1)
		}
		s.requireSkipped(skipReasons{follower.ID.Slot: reprisev1.SkipReason_SKIP_REASON_EXCLUDED})
		s.payWithMismatch(account, committed, follower)
	})
}
