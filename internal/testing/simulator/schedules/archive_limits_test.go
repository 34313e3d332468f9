package schedules

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestKnownIssueRollbackInTheDisasterLooksExact(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		earlierNames := s.Archive.Store.ListRecursively("")
		s.requireOutcome(s.startArchivedPayment(), committed)
		for _, name := range s.Archive.Store.ListRecursively("") {
			if !slices.Contains(earlierNames, name) {
				defer s.deleteLastObjects(name, 1)()
			}
		}
		var violation error
		if cut, err := s.Archive.SelectCut(); err == nil && cut.LossCause == "" {
			violation = errors.New("an exact restore lacks a payment")
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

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
