package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Format version 3 has no command for a waiting cancellation.
func TestKnownIssueNewLeaderOfVersion3SendsRequestsDuringCancellation(t *testing.T) {
	runSchedule(t, "", simulator.Options{InitialFormatVersion: formatversion.MinActive}, func(s *scenario) {
		id, requestCount := s.attemptCancellationDuringPayment(script.OneShotEndpoint)
		stoppedNodes := s.failGroup(0, false)
		s.World.RunFor(3 * time.Second)
		var violation error
		if *requestCount > 1 {
			violation = fmt.Errorf("requestCount is %d within 5 s of the attempt, expected 1", *requestCount)
		}
		restartNodes(stoppedNodes...)
		s.WaitForResult(s.Cancel(id))
		testkit.ExpectFailure(s.t, violation)
	})
}

// The record does not name branches, so engine.GetMessagePhase takes the second fetch for the next of a series.
func TestKnownIssueReplyToOtherBranchLetsCancellationOvertakeMessage(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		var violation error
		if code := s.cancelBesideOtherBranch(script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint}); code != committed {
			violation = fmt.Errorf("the transaction ends with %q although its message was acknowledged first", code)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

// cancelBesideOtherBranch cancels a transaction whose message starts two branches: one with instruction, and one that
// fetches after 8 steps. It returns the code of the outcome.
func (s *scenario) cancelBesideOtherBranch(instruction script.Instruction) string {
	steps := slices.Repeat([]script.Instruction{{Kind: script.KindNow}}, 8)
	id := s.startSuspended(0, newReceive("key"), script.Instruction{Kind: script.KindParallel, Branches: [][]script.Instruction{
		append(steps, script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint}), {instruction},
	}})
	s.setTaskDuration(40 * time.Millisecond)
	s.requireProofAccepted("key")
	s.Cancel(id)
	return s.WaitForOutcome(id).ErrorCode
}
