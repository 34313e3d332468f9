package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// checkDelayedLockWait delays a lock request by 4 h. Its timeout ends 2 h after the default deadline.
func checkDelayedLockWait(t *testing.T, holdTime time.Duration) error {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.isCutOff[0] = true
	waiter := c.runBody(0, newLockerBody(166*time.Hour, 0, key))
	c.advanceTime(4 * time.Hour)
	c.runBody(1, newLockerBody(time.Minute, holdTime, key))
	c.isCutOff[0] = false
	c.runUntilIdle()
	c.advanceTime(160 * time.Hour)
	c.advanceTime(7 * time.Hour)
	return c.checkCommit(waiter)
}

func TestDelayedLockWaitExtendsTheDefaultDeadline(t *testing.T) {
	testkit.RequireNoError(t, checkDelayedLockWait(t, 163*time.Hour))
	testkit.RequireNoError(t, checkDelayedLockWait(t, 165*time.Hour))
}
