package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// readUnarchivedFollowUp reports whether a client reads the transfer of a follow-up within proposals.MaxAbortDelay, while an
// exact restore lacks the abort of its parent.
func (s *scenario) readUnarchivedFollowUp(isArchiveUnreachable bool) bool {
	const amount = 10
	source, destination := s.createAccount(0, amount), s.createAccount(0, 1)
	s.World.RunFor(2 * time.Second)
	s.Archive.IsUnreachable = func(*simulator.Node) bool { return isArchiveUnreachable }
	defer func() { s.Archive.IsUnreachable = nil }()
	earlierSequence, _ := s.Checker.GetState(0).GetHistoryPosition()
	parent, followUp := newScript(script.Instruction{Kind: script.KindFail}), newScript(newTransfer(source, destination, amount))
	parent.FollowUp = &followUp
	s.Start(s.newName("parent", 0), script.ProgramName, parent, 0)
	s.World.RunFor(proposals.MaxAbortDelay / 2)
	isTransferred := s.waitForRead(s.readOnce(s.WaitForLeader(0), destination)).balances[0] > amount
	s.require(isTransferred || isArchiveUnreachable, "the follow-up has not committed, although the archive is reachable")
	cut := s.selectArchiveCut()
	return isTransferred && cut.LossCause == "" && cut.Groups[0].Point.HistorySequence <= earlierSequence
}

func TestFollowUpWaitsUntilTheArchiveHasTheAbort(t *testing.T) {
	runArchiveSchedule(t, topology.Settings{}, func(s *scenario) {
		s.require(!s.readUnarchivedFollowUp(false), "a reachable archive lacks the abort")
		s.require(!s.readUnarchivedFollowUp(true), "an exact restore lacks an abort whose follow-up a client has read")
	})
}
