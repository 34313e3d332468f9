package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestLeaderWhoseLeaseExpiresInTransitHandsOver(t *testing.T) {
	for _, roundTrip := range []time.Duration{800 * time.Millisecond, 1100 * time.Millisecond} {
		runSchedule(t, roundTrip.String(), simulator.Options{}, func(s *scenario) {
			leader := s.WaitForLeader(0)
			var ids []string
			for step := range time.Duration(120) {
				// The delay grows over one second, because a sudden one could cause an election.
				for _, peer := range s.listPeers(leader) {
					s.World.SetLinkDelay(leader.ID, peer.ID, roundTrip/2*min(step, 10)/10)
					s.World.SetLinkDelay(peer.ID, leader.ID, roundTrip/2*min(step, 10)/10)
				}
				ids = append(ids, s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint}))
				s.World.RunFor(100 * time.Millisecond)
			}
			s.require(s.WaitForLeader(0) != leader, "node %v still leads at a round trip of %v", leader.ID, roundTrip)
			s.requireOutcome(ids[0], committed)
			s.moveToSite(0, leader)
		})
	}
}

func TestGroupWithOnlySlowLinksSendsFetches(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		setDelays := func(delay time.Duration) {
			for _, node := range s.GetGroup(0) {
				for _, peer := range s.listPeers(node) {
					s.World.SetLinkDelay(node.ID, peer.ID, delay)
				}
			}
			s.World.RunFor(2 * time.Second)
		}
		s.commitTransactions(0, 1)
		setDelays(400 * time.Millisecond)
		id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
		s.World.RunFor(15 * time.Second)
		s.require(s.findOpen(0, id) == nil, "the fetch is pending after 15s with a round trip of 800ms on every link")
		s.requireOutcome(id, committed)
		setDelays(0)
	})
}
