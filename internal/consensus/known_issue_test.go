package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// journal/old-disks-beyond-the-limit.md shows that no protocol with any three of five voters can pass this test.
func TestKnownIssueOldDiskWithAMarkerLosesCommitsOfAbsentPeers(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	lost := c.loseAcknowledgments()
	c.digests = c.digests[:lost.lastSharedIndex+1]
	c.startNodes(lost.others...)
	var violation error
	if c.world.RunUntil(c.hasLeader, 10*time.Second) {
		violation = errors.New("a leader serves without five committed entries")
	}
	testkit.ExpectFailure(t, violation)
}
