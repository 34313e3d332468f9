package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueReinitializedGroupServesWithoutItsCommits(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.replaceAndInitialize(allSlots...)
	// The cluster's own checks would end the test.
	c.digests, c.leaders = c.digests[:1], map[uint64]*testProcess{}
	c.startNodes(allSlots...)
	var violation error
	if c.world.RunUntil(c.hasLeader, 5*time.Second) {
		violation = errors.New("a leader serves without the committed entries")
	}
	testkit.ExpectFailure(t, violation)
}
