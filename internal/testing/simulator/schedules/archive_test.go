package schedules

import (
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The simulator checks at each request with effects that a restore at that moment would know of it.
func runArchiveSchedule(t *testing.T, settings topology.Settings, schedule func(*scenario)) {
	runSchedule(t, "", simulator.Options{GroupCount: 2, HasArchive: true, Settings: settings}, func(s *scenario) {
		s.requireOutcome(s.startArchivedPayment(), committed)
		s.requireExactRestore()
		schedule(s)
	})
}

func (s *scenario) startArchivedPayment() (id string) {
	return s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint})
}

func (s *scenario) selectArchiveCut() *archive.Selection {
	s.t.Helper()
	cut, err := s.Archive.SelectCut()
	s.require(err == nil, "the archive has no cut: %v", err)
	return cut
}

func (s *scenario) requireExactRestore() {
	s.t.Helper()
	cause := s.selectArchiveCut().LossCause
	s.require(cause == "", "a restore is lossy: %s", cause)
}

func TestPaymentsWaitForAnArchiveOutageThatOverflowsTheLog(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{SnapshotLogBytes: 512}, func(s *scenario) {
		s.Archive.IsUnreachable = func(*simulator.Node) bool { return true }
		requestCount, id := s.countRequests(), s.startArchivedPayment()
		s.World.RunFor(3 * archive.MaxLag)
		s.require(*requestCount == 0 && s.hasAlarm("archive"), "%d requests are sent, expected none and an alarm", *requestCount)
		s.Archive.IsUnreachable = nil
		s.requireOutcome(id, committed)
		s.World.RunFor(3 * archive.MaxLag)
		s.requireExactRestore()
	})
}

func TestLeaderThatCannotUploadHandsOver(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		leader := s.WaitForLeader(0)
		s.Archive.IsUnreachable = func(node *simulator.Node) bool { return node == leader }
		s.requireOutcome(s.startArchivedPayment(), committed)
		s.requireExactRestore()
	})
}

func TestUnarchivedGroupMakesARestoreLossyButStopsNoPayment(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		s.Archive.IsUnreachable = func(node *simulator.Node) bool { return node.ID.Group == 1 }
		s.requireOutcome(s.startScript(0, s.newRemoteUpdate()), committed)
		s.requireOutcome(s.startArchivedPayment(), committed)
		s.require(s.selectArchiveCut().LossCause != "", "a restore is exact, although its cut lacks a payment")
		s.Archive.IsUnreachable = nil
		s.World.RunFor(3 * time.Second)
		s.requireExactRestore()
	})
}

func TestSealedSourceStops(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		requestCount := s.countRequests()
		s.require(archive.Seal(&s.Archive.Store, "simulated.restored-plan", 2) == nil, "the seal has failed")
		s.startArchivedPayment()
		s.World.RunFor(archive.LeaseDuration)
		s.require(*requestCount == 0 && s.FindLeader(0) == nil && s.FindLeader(1) == nil,
			"%d requests are sent, expected none and no leader", *requestCount)

		// The final checks need a cluster that serves.
		for _, group := range []string{"0", "1"} {
			names := s.Archive.Store.ListRecursively("cluster-simulated/group-" + group + "/log/")
			s.require(s.Archive.Store.Delete(names[len(names)-1]) == nil, "the seal cannot be deleted")
		}
		for _, node := range s.ListNodes() {
			node.Crash()
		}
	})
}

func TestReleasedRequestNeedsTheArchiveLease(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		s.FetchFaults.ConnectDelay = 2 * archive.LeaseDuration
		// countRequests would include the attempt that only waits for its connection.
		requestCount, id := new(0), s.startArchivedPayment()
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			if stage == simulator.FetchServed {
				*requestCount++
			}
		}
		s.World.RunFor(2 * time.Second)
		s.Archive.IsUnreachable = func(*simulator.Node) bool { return true }
		s.World.RunFor(3 * archive.LeaseDuration)
		s.require(*requestCount == 0, "%d requests are sent without a lease, expected none", *requestCount)
		s.Archive.IsUnreachable, s.FetchFaults.ConnectDelay = nil, 0
		s.requireOutcome(id, committed)
	})
}

func TestKnownIssueShortenedArchiveRetentionDeletesNoSegment(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{SnapshotLogBytes: 2 << 10}, func(s *scenario) {
		const prefix = "cluster-simulated/group-0/"
		s.Archive.Declaration.Retention = topology.Duration(3 * time.Second)
		for _, node := range s.ListNodes() {
			node.Crash()
		}
		firstName := s.Archive.Store.ListRecursively(prefix + "log/")[0]
		for range 40 {
			s.World.RunFor(time.Second)
			s.requireExactRestore()
		}
		s.require(s.Archive.Store.ListRecursively(prefix + "log/")[0] == firstName, "%s is deleted, so the known issue is fixed: require the deletion", firstName)
		for _, name := range s.Archive.Store.ListRecursively(prefix + "files/") {
			s.require(s.Archive.Store.Delete(name) == nil, "%s cannot be deleted", name)
		}
		_, err := s.Archive.SelectCut()
		s.require(err != nil && strings.Contains(err.Error(), prefix+"files/"), "the error is %v, expected the name of a file", err)
	})
}
