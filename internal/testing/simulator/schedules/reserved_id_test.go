package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestChildOfACommittedParentIsNeverUnknown(t *testing.T) {
	runSchedule(t, "", threeGroups, func(s *scenario) {
		child, childScript := s.newName("child", childGroup), newScript(newReceive("unused"))
		parent := s.startScript(homeGroup, script.Instruction{Kind: script.KindStart, Key: child, Child: &childScript})
		// The child's home has prepared, and does not learn of the commit.
		dropCommit := func(*simulator.Node) { s.dropChunks(homeGroup, childGroup) }
		s.injectAtEntry(&s.Hooks.OnCommit, childGroup, hasStartCheck, dropCommit)
		s.requireOutcome(parent, committed)

		var response *reprisev1.LookupResponse
		var refusal *reprisev1.Error
		beginLookup := func() {
			response, refusal = nil, nil
			s.LookupAt(s.WaitForLeader(childGroup), []string{child},
				func(answer *reprisev1.LookupResponse, err *reprisev1.Error) { response, refusal = answer, err })
		}
		isAnswered := func() bool { return response != nil || refusal != nil }
		cancellation := s.Cancel(child)
		beginLookup()
		s.runUntil("the look-up times out", isAnswered)
		s.require(refusal.GetCode() == reprisev1.ErrorCode_ERROR_CODE_OVERLOADED && cancellation.Result == nil,
			"the look-up gives {%v}, {%v} and the cancellation {%v}", response, refusal, cancellation.Result)

		beginLookup()
		s.World.RunFor(100 * time.Millisecond)
		s.World.SetMessageFilter(nil)
		s.runUntil("the look-up is answered", isAnswered)
		const notFound = reprisev1.TransactionStatus_TRANSACTION_STATUS_NOT_FOUND
		s.require(refusal == nil && response.Transactions[0].Status != notFound,
			"the look-up gives {%v}, {%v}, expected the child", response, refusal)
		s.requireOutcome(child, abortcode.Cancelled)
	})
}
