package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestDamagedCopyOfARequestIsNotRetried(t *testing.T) {
	for _, endpoint := range []string{script.IdempotentEndpoint, script.OneShotEndpoint} {
		runSchedule(t, endpoint, simulator.Options{}, func(s *scenario) {
			leader, id := s.WaitForLeader(0), s.startRefusedFetch(endpoint)
			// The body of a repeated attempt is the scheduling stage's copy of the request.
			s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, request platform.FetchRequest) {
				if stage == simulator.FetchDelivered {
					request.Body[len(request.Body)/2] ^= 1
					s.Hooks.OnFetch, s.FetchFaults.HTTPStatus = nil, 0
				}
			}
			s.requireOutcome(id, committed)
			s.requireRestartForDamage(leader)
		})
	}
}

func TestIDStartsOnceWhileAStageLags(t *testing.T) {
	for _, stage := range []platform.StageID{platform.StageState, platform.StageScheduling} {
		runSchedule(t, stage.String(), simulator.Options{}, func(s *scenario) {
			leader, start := s.WaitForLeader(0), newStart("repeated", 0, s.newTallyCredit(0))
			// The attempts meet the ID in admission, in an entry, in the state and in the history.
			var attempts []*attempt
			for i := range 400 {
				if i%20 == 0 {
					leader.StallStage(stage, 7*time.Millisecond)
				}
				message := &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{start}}
				attempts = append(attempts, s.submitOnce(leader, message))
				s.World.RunFor(500 * time.Microsecond)
			}
			s.require(s.findOpen(0, start.Id) == nil, "the transaction is still open at the last attempt")
			startCount := 0
			for _, a := range attempts {
				result := s.waitForResults(a)[0]
				s.require(result.Error == nil, "an attempt fails with {%v}", result.Error)
				if !result.GetDuplicate() {
					startCount++
				}
			}
			s.require(startCount == 1, "%d attempts have started the transaction, expected 1", startCount)
		})
	}
}

// The scheduling stage revokes the fetches of an aborted transaction, so no client may learn of the abort earlier.
func TestOutcomeIsWithheldUntilTheSchedulingStageHasItsEntry(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		const stallDuration = 500 * time.Millisecond
		leader, id := s.WaitForLeader(0), s.startRefusedFetch(script.IdempotentEndpoint)
		s.Cancel(id)
		hasCancellation := func(entry *enginepb.Entry) bool { return len(entry.Cancellations) > 0 }
		s.injectAtEntry(&s.Hooks.OnCommit, 0, hasCancellation, func(*simulator.Node) {
			leader.StallStage(platform.StageScheduling, stallDuration)
		})
		s.runUntil("the leader has applied the abort", func() bool {
			return leader.GetStatus().OpenTransactionCount == 0
		})
		var answer *reprisev1.LookupResponse
		s.LookupAt(leader, []string{id}, func(found *reprisev1.LookupResponse, _ *reprisev1.Error) { answer = found })
		s.World.RunFor(stallDuration / 2)
		s.require(answer == nil, "the look-up has the answer {%v} during the stall", answer)
		s.runUntil("the look-up is answered", func() bool { return answer != nil })
	})
}
