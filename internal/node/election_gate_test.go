package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestElectionGateDelaysCallsOnlyEarlyInAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate electionGate
		requireWait := func(situation string, expected time.Duration) {
			startTime := time.Now()
			gate.waitForLeader(t.Context())
			if actual := time.Since(startTime); actual != expected {
				t.Errorf("%s: the call waits for %v, expected %v", situation, actual, expected)
			}
		}
		requireWait("with a leader", 0)
		gate.setElecting(true)
		time.AfterFunc(20*time.Millisecond, func() { gate.setElecting(false) })
		requireWait("during a handover", 20*time.Millisecond)
		gate.setElecting(true)
		requireWait("at the loss of the majority", maxElectionWait)
		gate.setElecting(true)
		requireWait("without a majority", 0)
	})
}
