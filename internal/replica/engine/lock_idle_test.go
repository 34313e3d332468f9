package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDelayedRequestGetsALockThatWasTakenOnlyAfterItsTimeout(t *testing.T) {
	for _, hasEarlierHolder := range []bool{false, true} {
		c := newPlacementCluster(t, 2)
		key := c.findKey("key", 1)
		if hasEarlierHolder {
			c.runBody(1, newLockerBody(time.Minute, time.Second, key))
		}
		c.isCutOff[0] = true
		waiter := c.runBody(0, newLockerBody(2*time.Second, 0, key))
		c.advanceTime(10 * time.Second)
		for range 3 {
			c.runBody(1, newLockerBody(time.Minute, 0, key))
			c.advanceTime(time.Second)
		}
		c.isCutOff[0] = false
		c.advanceTime(time.Second)
		c.requireOutcome(waiter, "committed")
		c.requireNoLeak()
	}
}

func TestKnownIssueDelayedRequestMissesAShortIdleInterval(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.isCutOff[0] = true
	waiter := c.runBody(0, newLockerBody(2*time.Second, 0, key))
	for _, idleTime := range []time.Duration{5 * time.Second, 10 * time.Second, time.Second} {
		c.runBody(1, newLockerBody(time.Minute, 0, key))
		c.advanceTime(idleTime)
	}
	c.isCutOff[0] = false
	c.advanceTime(time.Second)
	testkit.ExpectFailure(t, c.checkCommit(waiter))
}
