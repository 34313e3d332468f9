package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestSealReachesAGroupWithoutTheStore(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		s.Archive.IsUnreachable = func(node *simulator.Node) bool { return node.ID.Group == 1 }
		s.require(archive.Seal(&s.Archive.Store, "simulated.restored-plan") == nil, "the seal has failed")
		s.World.RunFor(3 * time.Second)
		s.require(s.FindLeader(1) == nil, "group 1 has a leader, expected none")
		s.Archive.IsUnreachable = nil
		err := s.RemoveSeals()
		s.require(err == nil, "the seals cannot be removed: %v", err)
	})
}
