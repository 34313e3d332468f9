package consensus

import (
	"testing"
	"time"
)

func TestFirstStart(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newStoppedCluster(t, seed)
		for _, slot := range c.world.Random().Perm(len(allSlots)) {
			c.world.RunFor(time.Duration(c.world.Random().Int64N(int64(2 * time.Second))))
			if c.hasLeader() {
				c.fail("the group has a leader before all disks have been heard from")
			}
			c.start(slot)
		}
		c.waitUntil("a leader serves", 400*time.Millisecond, c.hasLeader)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	})
}
