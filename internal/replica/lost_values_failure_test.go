package replica

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Up to the second step, only the hash of the first distinguishes this log from that of
// TestFailureAfterUnderivableMisreadGetsNoOtherOutcome.
func TestKnownIssueMispredictedFailureAndLeaderChangeStopIntactLog(t *testing.T) {
	const keyCount = 30
	g := newLossyGroup(t)
	number := g.startReader(g.regrowValues(keyCount))
	g.logFailure(number, engine.AppendChoice(newLockRecord(keyCount), &programpb.Choice{Operation: keyCount}))
	g.term++
	g.finishTransaction(number)
	g.decideTransaction(number)
	var violation error
	if failure := g.replayEntries(g.loadReplica(""), 0, len(g.log)); failure != nil {
		g.requireStop("may have aborted")
		violation = fmt.Errorf("the replay of an intact log stops: %v", failure)
	}
	testkit.ExpectFailure(t, violation)
}
