package consensus

import (
	"testing"
	"time"
)

func TestAcknowledgedEntriesAreAppliedAndSyncedBeforeASnapshotReplacesThem(t *testing.T) {
	for name, test := range map[string]struct{ entryCount, electionCount int }{
		"long replay":                    {entryCount: 5000},
		"beyond the stored commit index": {entryCount: 3},
		"of an earlier term":             {entryCount: 3, electionCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := newCluster(t, seed, smallSnapshotInterval)
				leader, slot := c.waitForLeader(), c.listFollowers()[0]
				startFollower := func() {
					c.snapshotLogBytes = noSnapshots
					c.startNodes(slot)
					c.snapshotLogBytes = smallSnapshotInterval
				}
				startFollower()
				c.waitForConvergence()
				c.callOnLoop(leader, func(p *testProcess) {
					for range test.entryCount {
						c.requireNoError(p.proposeEntry(0))
					}
				})
				c.commitEntries(1)
				c.waitForConvergence()
				acknowledgedIndex := c.getCommittedIndex()
				c.compactPastFollower(slot)
				for range test.electionCount {
					c.startNodes(listOtherSlots(slot)...)
					c.commitEntries(60)
					c.world.RunFor(time.Second)
				}
				startFollower()
				c.requireRecovery()
				if process := c.getProcess(slot); process.installCount < 2 || process.syncedIndex != acknowledgedIndex {
					c.failTest("the follower has installed %d snapshots and synced index %d, expected index %d",
						process.installCount, process.syncedIndex, acknowledgedIndex)
				}
			})
		})
	}
}

// The cluster's checks fail if the deposed leader applies one of its uncommitted entries.
func TestUncommittedEntriesAreNotAppliedBeforeASnapshot(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, smallSnapshotInterval)
		slot := c.waitForLeader()
		c.world.Isolate(getNodeID(slot))
		c.callOnLoop(slot, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
		c.waitUntil("another node serves", 3*time.Second, func() bool { return c.hasLeader() && c.findLeader() != slot })
		c.compactPastFollower(slot)
		c.world.Heal()
		c.startNodes(slot)
		c.requireRecovery()
		if installCount := c.getProcess(slot).installCount; installCount != 2 {
			c.failTest("the node has installed %d snapshots, expected 2", installCount)
		}
	})
}
