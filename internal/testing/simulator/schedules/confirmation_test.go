package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// An attestation covers only the request. Whether it may still be sent depends on the rest of the state.
func TestAttestedRequestWaitsForTheConfirmationOfItsEntry(t *testing.T) {
	for _, endpoint := range []string{script.IdempotentEndpoint, script.OneShotEndpoint} {
		runSchedule(t, endpoint, simulator.Options{}, func(s *scenario) {
			s.WaitForLeader(0)
			var isAttested, isSent bool
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				frame := decodeFrame(message)
				isAttested = isAttested || (len(frame.FetchAttestations) > 0 && frame.Confirmation == nil)
				return frame.Confirmation == nil
			})
			s.Hooks.OnFetch = func(*simulator.Node, simulator.FetchStage, platform.FetchRequest) { isSent = true }
			id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: endpoint})
			s.runUntil("the request is attested", func() bool { return isAttested })
			s.World.RunFor(settleTime)
			s.require(!isSent, "the request was sent without a confirmation")
			s.World.SetMessageFilter(nil)
			s.requireOutcome(id, committed)
		})
	}
}
