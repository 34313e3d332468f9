package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// A full record drops its rejected payloads, so the audit of an open transaction would not be a prefix of the final one.
func TestOnlyFinishedTransactionHasAuditedRecord(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id := s.startSuspended(0, newReceive("first"), newReceive("second"))
		getRecord := func() []byte {
			var result *reprisev1.LookupResponse
			s.LookupAt(s.FindLeader(0), []string{id}, func(response *reprisev1.LookupResponse, _ *reprisev1.Error) { result = response })
			s.runUntil("the look-up succeeds", func() bool { return result != nil })
			return result.Transactions[0].GetAudit().GetRecord()
		}
		s.requireProofAccepted("first")
		s.World.RunFor(settleTime)
		s.require(len(s.findOpen(0, id).Record) > 0, "the message is not recorded")
		s.require(len(getRecord()) == 0, "the open transaction has an audited record")
		s.requireProofAccepted("second")
		s.requireOutcome(id, committed)
		s.require(len(getRecord()) > 0, "the finished transaction has no audited record")
	})
}
