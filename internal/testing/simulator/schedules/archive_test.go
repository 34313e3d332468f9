package schedules

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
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

// deleteLastObjects returns the function that stores the objects again.
func (s *scenario) deleteLastObjects(prefix string, count int) (undo func()) {
	store, contents := &s.Archive.Store, map[string][]byte{}
	names := store.ListRecursively(prefix)
	for _, name := range names[max(0, len(names)-count):] {
		object, err := store.Open(name)
		s.require(err == nil, "%s cannot be opened: %v", name, err)
		contents[name], err = io.ReadAll(object)
		s.require(errors.Join(err, store.Delete(name)) == nil, "%s cannot be deleted", name)
	}
	return func() {
		for name, content := range contents {
			err := store.Create(name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
			s.require(err == nil, "%s cannot be created: %v", name, err)
		}
	}
}

func (s *scenario) requireRestoreError(expectedText string) {
	s.t.Helper()
	cut, err := s.Archive.SelectCut()
	s.require(err != nil && strings.Contains(err.Error(), expectedText), "a restore selects %+v with the error %v, expected an error that names %s", cut, err, expectedText)
}

func TestLostEndOfTheArchivedLogIsNamed(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			for _, lostCount := range []int{2, 5, math.MaxInt} {
				undo := s.deleteLastObjects("cluster-simulated/group-0/log/", lostCount)
				s.requireRestoreError("cluster-simulated/group-0/log/")
				undo()
			}
		}
		s.requireOutcome(s.startArchivedPayment(), committed)
		s.Hooks.OnFetch = nil
		s.runUntil("each segment has its receipt", func() bool {
			countLogObjects := func(prefix string) int {
				return len(s.Archive.Store.ListRecursively(prefix+"group-0/log/")) + len(s.Archive.Store.ListRecursively(prefix+"group-1/log/"))
			}
			return countLogObjects("cluster-simulated/") == countLogObjects("cluster-simulated/receipts/")
		})
		for _, prefix := range []string{"cluster-simulated/group-0/log/", "cluster-simulated/group-1/log/"} {
			names := s.Archive.Store.ListRecursively(prefix)
			undo := s.deleteLastObjects(prefix, 1)
			s.requireRestoreError(names[len(names)-1] + " is missing")
			undo()
		}
		undo := s.deleteLastObjects("cluster-simulated/group-1/", math.MaxInt)
		s.requireRestoreError("cluster-simulated/group-1/log/")
		undo()
		defer s.deleteLastObjects("cluster-simulated/receipts/", math.MaxInt)()
		cut := s.selectArchiveCut()
		s.require(!cut.HasAllRequests && strings.Contains(cut.LossCause, "/receipts/"), "a restore without receipts selects %+v, expected a lossy one", cut)
	})
}

func TestGroupThatLosesSegmentsWithTheirReceiptsIsNamed(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		const logPrefix, receiptPrefix = "cluster-simulated/group-1/log/", "cluster-simulated/receipts/group-1/"
		earlierCount := len(s.Archive.Store.ListRecursively(logPrefix))
		s.requireOutcome(s.startScript(0, s.newRemoteUpdate()), committed)
		s.requireOutcome(s.startArchivedPayment(), committed)
		s.World.RunFor(3 * time.Second)
		for _, lostCount := range []int{len(s.Archive.Store.ListRecursively(logPrefix)) - earlierCount, math.MaxInt} {
			undoSegments, undoReceipts := s.deleteLastObjects(logPrefix, lostCount), s.deleteLastObjects(receiptPrefix, lostCount)
			s.requireRestoreError("cluster-simulated/group-1/log lacks its latest segments")
			undoSegments()
			undoReceipts()
		}
		s.requireExactRestore()
	})
}

func TestGroupThatLosesOnlyLocalPaymentsWithTheirReceiptsIsNamed(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		const logPrefix, receiptPrefix = "cluster-simulated/group-0/log/", "cluster-simulated/receipts/group-0/"
		s.World.RunFor(3 * time.Second)
		earlierCount := len(s.Archive.Store.ListRecursively(logPrefix))
		s.requireOutcome(s.startArchivedPayment(), committed)
		s.World.RunFor(1500 * time.Millisecond)
		lostCount := len(s.Archive.Store.ListRecursively(logPrefix)) - earlierCount
		defer s.deleteLastObjects(logPrefix, lostCount)()
		defer s.deleteLastObjects(receiptPrefix, lostCount)()
		s.requireRestoreError("cluster-simulated/group-0/log lacks its latest segments")
	})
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
		s.require(archive.Seal(&s.Archive.Store, "simulated.restored-plan") == nil, "the seal has failed")
		s.startArchivedPayment()
		s.World.RunFor(archive.LeaseDuration)
		s.require(*requestCount == 0 && s.FindLeader(0) == nil && s.FindLeader(1) == nil,
			"%d requests are sent, expected none and no leader", *requestCount)

		s.Archive.IsUnreachable = func(*simulator.Node) bool { return true }
		for _, node := range s.ListNodes() {
			node.Crash()
		}
		s.World.RunFor(archive.LeaseDuration)
		s.require(s.FindLeader(0) == nil && s.FindLeader(1) == nil, "a group has a leader after a restart without the archive, expected none")

		// The final checks need a cluster that serves.
		s.Archive.IsUnreachable = nil
		err := s.RemoveSeals()
		s.require(err == nil, "the seals cannot be removed: %v", err)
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

func TestArchiveRetentionDeletesOnlyWhatNoRestoreNeeds(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{SnapshotLogBytes: 2 << 10}, func(s *scenario) {
		const prefix = "cluster-simulated/group-0/"
		s.Archive.Declaration.Retention = topology.Duration(3 * time.Second)
		for _, node := range s.ListNodes() {
			node.Crash()
		}
		initialNames := map[string][]string{}
		for _, directory := range []string{prefix + "log/", prefix + "snapshots/", prefix + "files/", "cluster-simulated/receipts/group-0/"} {
			initialNames[directory] = s.Archive.Store.ListRecursively(directory)
		}
		var cutTimes []int64
		for second := range 40 {
			s.World.RunFor(time.Second)
			s.requireExactRestore()
			_, latestTime := s.selectArchiveCut().GetTimes()
			cutTimes = append(cutTimes, latestTime)
			target := archive.Target{ClusterID: "simulated.restored-plan", Time: cutTimes[max(0, second-3)]}
			_, err := archive.SelectCut(&s.Archive.Store, target)
			s.require(err == nil, "after %d s, the start of the retention cannot be restored: %v", second, err)
		}
		for directory, names := range initialNames {
			remaining := s.Archive.Store.ListRecursively(directory)
			// Later snapshots share the unchanged files.
			keptNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(remaining, name) })
			s.require(len(keptNames) == 0 || directory == prefix+"files/" && len(keptNames) < len(names), "%q exist, expected their deletion", keptNames)
		}
		defer s.deleteLastObjects(prefix+"files/", math.MaxInt)()
		s.requireRestoreError(prefix + "files/")
	})
}
