package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueDeadlockFailsEveryQueuedWriter(t *testing.T) {
	const writerCount = 20
	c := newPlacementCluster(t, 1)
	c.runBody(0, newLockerBody(time.Minute, time.Second, "shared:first", "shared:second"))
	c.runBody(0, newLockerBody(time.Minute, time.Second, "second", "shared:first"))
	for range writerCount {
		c.runBody(0, newLockerBody(time.Minute, 0, "first"))
	}
	for range 10 {
		c.advanceTime(time.Second)
	}
	victimCount := 0
	for _, outcome := range c.outcomes {
		if outcome == "lock_timeout" {
			victimCount++
		}
	}
	var err error
	if victimCount > 1 {
		err = fmt.Errorf("victimCount is %d with writerCount %d, expected 1", victimCount, writerCount)
	}
	testkit.ExpectFailure(t, err)
}
