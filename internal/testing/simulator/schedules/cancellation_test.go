package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestCancellationIsAnsweredWithItsOutcome(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		id := s.startSuspended(0, newTransfer(s.createAccount(1, 100), "", 100), newReceive(s.newName("key", 0)))
		s.World.RunFor(settleTime)
		s.dropChunks(0, 1)
		s.World.After(settleTime, func() { s.World.SetMessageFilter(nil) })
		cancel := func() *attempt {
			return s.submitOnce(s.FindLeader(0), &reprisev1.SubmitRequest{Cancellations: []*reprisev1.CancelRequest{{Id: id}}})
		}
		first, duplicate := cancel(), cancel()
		s.runUntil("a cancellation is answered", func() bool { return first.results != nil || duplicate.results != nil })
		_, isOpen := s.Checker.GetState(0).FindTransactionNumber(id)
		s.require(!isOpen && s.Checker.GetState(1).GetUsage().ParticipationCount == 0, "the transaction is open or holds its reservation")
		for _, cancellation := range []*attempt{first, duplicate} {
			s.require(s.waitForResults(cancellation)[0].Error == nil, "the results are %v", cancellation.results)
		}
	})
}
