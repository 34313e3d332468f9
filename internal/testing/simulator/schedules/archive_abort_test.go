package schedules

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The simulator checks at each reported abort that the archive has its entry.

const maxArchivedLatency = 600 * time.Millisecond

func (s *scenario) disconnectArchive(groups ...int) {
	s.Archive.IsUnreachable = func(node *simulator.Node) bool { return slices.Contains(groups, node.ID.Group) }
}

func TestAbortWaitsForTheArchiveWithoutATimeout(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		id := s.startSuspended(0, newReceive("key"))
		s.disconnectArchive(0, 1)
		err := s.requireCancellationError(id, rpc.OutcomeUnknown)
		s.require(err.GetCancellationPending() && !err.GetCausedAbort(), "the error is {%v}, expected a pending cancellation", err)
		s.World.RunFor(engine.MaxArchiveWait)
		s.requireCancellationError(id, rpc.ArchiveUnavailable)
		s.World.RunFor(3 * archive.MaxLag)
		s.require(s.GetOutcome(id) == nil, "the abort is reported without the archive")
		s.disconnectArchive()
		s.requireOutcome(id, abortcode.Cancelled)
	})
}

func TestAbortWaitsForNoOtherGroupsLog(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		s.disconnectArchive(1)
		s.requireOutcome(s.startScript(0, s.newRemoteUpdate()), committed)
		startTime := s.World.Now()
		s.requireOutcome(s.startScript(0, script.Instruction{Kind: script.KindFail}), "requested_failure")
		s.requireDurationSince(startTime, maxArchivedLatency)
		s.disconnectArchive()
	})
}

func TestFollowUpWaitsUntilTheArchiveHasTheAbort(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		const amount = 10
		source, destination := s.createAccount(0, amount), s.createAccount(0, 1)
		s.disconnectArchive(0, 1)
		id, parent, followUp := s.newName("parent", 0), newScript(script.Instruction{Kind: script.KindFail}), newScript(newTransfer(source, destination, amount))
		parent.FollowUp = &followUp
		s.Start(id, script.ProgramName, parent, 0)
		s.World.RunFor(2 * archive.MaxLag)
		s.requireBalances([]string{source, destination}, amount, 1)
		_, isVisible := s.Checker.GetState(0).FindVisibleTransactionNumber(keyspace.NewFollowUpID(id))
		s.require(!isVisible, "a look-up finds the follow-up of an unarchived abort")
		s.disconnectArchive()
		s.requireOutcome(keyspace.NewFollowUpID(id), committed)
		s.requireBalances([]string{source, destination}, 0, amount+1)
	})
}

// Other payments keep an upload in progress, behind which a serial uploader would make each claim wait.
func TestPaymentNeedsThreeRoundTripsToTheStore(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		var ids []string
		var maxLatency time.Duration
		for range 60 {
			s.startScript(0, s.newRemoteUpdate()) // The cut then needs both logs.
			startTime, id := s.World.Now(), s.startArchivedPayment()
			s.OnOutcome(id, func(*reprisev1.Transaction) { maxLatency = max(maxLatency, s.World.Now()-startTime) })
			ids = append(ids, id)
			s.World.RunFor(47 * time.Millisecond)
		}
		s.runUntil("all payments have ended", s.newOutcomeCondition(ids))
		s.require(maxLatency <= maxArchivedLatency, "a payment takes %v, expected at most %v", maxLatency, maxArchivedLatency)
	})
}

func TestNewLeaderContinuesTheLogOfASlowStore(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		s.Archive.Latency = 2 * simulator.ArchiveLatency
		s.Hooks.OnFetch = func(node *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
			s.Hooks.OnFetch = nil
			s.World.After(0, node.Crash)
		}
		s.requireOutcome(s.startArchivedPayment(), committed)
		s.requireOutcome(s.startArchivedPayment(), committed)
		s.requireExactRestore()
	})
}
