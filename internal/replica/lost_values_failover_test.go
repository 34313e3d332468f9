package replica

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// This release has sealed every chunk, and no answer has a lost value, so all chunk numbers are correct.
func TestKnownIssueLeaderChangeBeforeVersion4StopsRepairedGroup(t *testing.T) {
	c := newLossyCluster(t, 2)
	owner, intactKey := c.groups[0], c.writeEntry("intact-", largeValueBytes)
	owner.readValue(c.writeEntry("lost-", 10, 200))
	if failure := c.upgradeGroups(formatversion.MinActive); failure != nil {
		t.Fatal(failure)
	}
	c.startReaders(1, intactKey, 6)
	c.deliverFrame(1, 0, 1)
	c.startDeposit(0, 1)
	// Each replica that wins the next election makes this call, and stops at an error.
	testkit.ExpectFailure(t, owner.state.CheckOutbox())
}
