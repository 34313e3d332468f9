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
