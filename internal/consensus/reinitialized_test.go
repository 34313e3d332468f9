package consensus

import (
	"path"
	"testing"
	"time"
)

// replaceAndInitialize is an operator who runs the command for a new cluster on replaced machines.
func (c *testCluster) replaceAndInitialize(slots ...int) {
	c.wipeDisks(slots...)
	c.losePower(slots...)
	for _, slot := range slots {
		c.initializeDisk(slot)
	}
}

func TestReinitializedMajorityElectsNoLeader(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		c.world.RunFor(3 * time.Second)
		survivors := c.listFollowers()[:1+seed%2]
		lostSlots := listOtherSlots(survivors...)
		c.crashNodes(survivors...)
		c.commitEntries(3)
		c.replaceAndInitialize(lostSlots...)
		c.startNodes(allSlots...)
		c.requireNever("a leader serves without the last commits", c.hasLeader)
		c.requireReason(lostSlots[0], "newly initialized")
	})
}

// A disk that has last run the previous release has no file at usedSlotsPath.
func TestSurvivorsWithoutUsedSlotsRefuseReinitializedDisks(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.world.RunFor(3 * time.Second)
	survivors := c.listFollowers()[:2]
	c.crashNodes(survivors...)
	for _, slot := range survivors {
		c.requireNoError(c.getMachine(slot).GetFileSystem().RemoveAll(path.Join(testDirectory, usedSlotsPath)))
	}
	c.commitEntries(3)
	c.replaceAndInitialize(listOtherSlots(survivors...)...)
	c.startNodes(allSlots...)
	c.requireNever("a leader serves without the last commits", c.hasLeader)
}

func TestNodesThatMissedTheFirstElectionDoNotCountAsReinitialized(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newStoppedCluster(t, seed)
		c.markDisksCurrent(0, 1, 2)
		c.commitEntries(3)
		c.world.RunFor(3 * time.Second)
		c.replaceAndInitialize(0)
		c.startNodes(allSlots...)
		c.requireRecovery()
	})
}
