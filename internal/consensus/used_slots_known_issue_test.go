package consensus

import (
	"errors"
	"path"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A disk that has last run the previous release has no file at usedSlotsPath.
func TestKnownIssueSurvivorsWithoutUsedSlotsAcceptReinitializedDisks(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.world.RunFor(3 * time.Second)
	survivors := c.listFollowers()[:2]
	c.crashNodes(survivors...)
	for _, slot := range survivors {
		c.requireNoError(c.getMachine(slot).GetFileSystem().RemoveAll(path.Join(testDirectory, usedSlotsPath)))
	}
	digestCount := len(c.digests)
	c.commitEntries(3)
	c.replaceAndInitialize(listOtherSlots(survivors...)...)
	// The cluster's own checks would end the test.
	c.digests, c.leaders = c.digests[:digestCount], map[uint64]*testProcess{}
	c.startNodes(allSlots...)
	var violation error
	if c.world.RunUntil(c.hasLeader, 10*time.Second) {
		violation = errors.New("a leader serves without the committed entries")
	}
	testkit.ExpectFailure(t, violation)
}
