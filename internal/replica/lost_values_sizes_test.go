package replica

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The sender's log equals that of intact data, and the receiver sees no gap in the numbers.
func TestKnownIssueUnacknowledgedAnswersWithLongerOlderValueLoseChunk(t *testing.T) {
	c := newClusterWithLongerMisreads(t)
	c.startDeposit(0, 1)
	c.deliverFrame(0, 1, 2)
	var violation error
	if c.upgradeGroups(formatversion.Version4) == nil {
		violation = c.compareBalances()
	}
	testkit.ExpectFailure(t, violation)
}

// The receiver has counted the repeated chunk of an upgraded leader, and takes the next one of an old leader for that.
func TestKnownIssueOldLeaderAfterUpgradedOneLosesChunk(t *testing.T) {
	c := newClusterAfterReads(t, 6, 200, largeValueBytes)
	sender := c.groups[0]
	oldState := sender.state
	sender.state = sender.requireReplay().state
	c.deliverFrame(0, 1, 1)
	sender.state, sender.term = oldState, sender.term+2
	c.startDeposit(0, 1)
	c.startDeposit(0, 1)
	c.drainStreams()
	if failure := c.upgradeGroups(formatversion.Version4); failure != nil {
		t.Fatal(failure)
	}
	testkit.ExpectFailure(t, c.compareBalances())
}

// No command follows such an abort. Only a node whose history has stored its block stops.
func TestKnownIssueAbortForRecordWithLongerOlderValueIsUndone(t *testing.T) {
	g := newLossyGroup(t)
	g.writeValues("lost", largeValueBytes, 10, 200)
	g.data.visible[string(getOrderAddress("lost"))] = newValue(largeValueBytes)
	g.startOversizedReader()
	testkit.ExpectFailure(t, g.compareOutcomes(g.loadReplica("").state, 0))
}
