package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestLockTimeoutsExcludeThePauseOfAnUpgrade(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		documents := reprise.NewMap[string, int]("paused").WithLockTimeout(2 * time.Second)
		startWriter := func(key string, holdDuration time.Duration) string {
			return c.runBody(home, func(tx *reprise.Tx) error {
				err := documents.Set(tx, key, 1)
				if holdDuration > 0 {
					tx.Sleep(holdDuration)
				}
				return err
			})
		}
		releasedKey, heldKey := c.findKey("released", 1), c.findKey("held", 1)
		startWriter(releasedKey, time.Second)
		startWriter(heldKey, time.Hour)
		granted, expiring := startWriter(releasedKey, 0), startWriter(heldKey, 0)
		c.convertStates(func(*exportpb.Batch) {})
		for _, state := range c.states {
			state.ExcludePauseFromLockTimeouts()
			testkit.RequireNoError(c, state.CheckInvariants())
		}
		c.time += (30 * time.Second).Microseconds()
		c.next[1].ElapsedTime = (1900 * time.Millisecond).Microseconds()
		c.runUntilIdle()
		c.requireOutcome(granted, "committed")
		c.requireOutcome(expiring, "")
		c.next[1].ElapsedTime = (100 * time.Millisecond).Microseconds()
		c.runUntilIdle()
		c.requireOutcome(expiring, "lock_timeout")
	})
}
