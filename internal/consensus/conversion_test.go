package consensus

import (
	"encoding/binary"
	"path"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/disk"
)

func TestPreviousLeaderCampaignsFirstAfterAConversion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4<<10)
	for c.waitForLeader() == 0 { // Slot 0 campaigns first after any other restart.
		c.crashNodes(0)
		c.waitUntil("another slot leads", 5*time.Second, func() bool { return c.findLeader() > 0 })
		c.startNodes(0)
	}
	for _, slot := range allSlots {
		for c.getStatus(slot).SnapshotIndex == 0 {
			c.commitEntries(10)
		}
	}
	c.waitForConvergence()
	leader := c.findLeader()
	for _, slot := range allSlots {
		config, index := c.buildConfig(slot), binary.LittleEndian.AppendUint64(nil, c.getStatus(slot).SnapshotIndex)
		c.requireNoError(disk.WriteChecksummedFile(config.FileSystem, path.Join(config.Directory, conversionIndexPath), conversionIndexVersion, index))
	}
	c.crashNodes(allSlots...)
	c.startNodes(allSlots...)
	c.waitUntil("a leader serves", 200*time.Millisecond, c.hasLeader)
	if actual := c.findLeader(); actual != leader {
		c.failTest("slot %d leads, expected the previous leader %d", actual, leader)
	}
}
