package consensus

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

func TestRebootedNodeRejoinsFromItsLog(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 16<<10)
		c.commitEntries(60)
		leader, slot := c.waitForLeader(), c.listFollowers()[0]
		c.waitForConvergence()
		c.forbidRaftMessages(slot)
		c.losePower(slot)
		c.commitEntries(3)
		c.cannotVote[slot] = true
		c.startNodes(slot)
		c.waitForRole(slot, RoleLearner)
		c.requireNever("a learner that cannot vote is promoted", func() bool { return c.getStatus(leader).VoterSlots&(1<<slot) != 0 })
		c.cannotVote[slot] = false
		c.requireRecovery()
		c.requireOriginalIDs(listOtherSlots(slot)...)
		if count := c.getProcess(slot).installCount; count != 1 || c.getStatus(leader).SnapshotIndex == 0 {
			c.failTest("the learner has installed %d snapshots, expected only its own", count)
		}
	})
}

// Without a reboot, the markers show that five newly initialized disks have replaced those of a group with commits.
func TestRecreatedGroupWaitsAndNamesTheClusterID(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.commitEntries(10)
	c.crashNodes(allSlots...)
	c.wipeDisks(allSlots...)
	for _, slot := range allSlots {
		c.initializeDisk(slot)
	}
	c.startNodes(allSlots...)
	c.requireNever("a leader", func() bool { return c.findLeader() >= 0 })
	c.requireReason(0, "a new cluster needs another cluster_id")
}

func TestTwoLostDisksRejoin(t *testing.T) {
	faults := map[string]func(c *testCluster, slot int, image *simulation.Image){
		"wiped":         func(c *testCluster, slot int, _ *simulation.Image) { c.wipeDisks(slot) },
		"behind marker": func(c *testCluster, slot int, image *simulation.Image) { c.restoreImage(slot, image) },
		"initialized again": func(c *testCluster, slot int, _ *simulation.Image) {
			c.wipeDisks(slot)
			c.initializeDisk(slot)
		},
		"corrupt identity": func(c *testCluster, slot int, _ *simulation.Image) { c.flipByte(slot, identityPath, 20) },
		"corrupt log":      func(c *testCluster, slot int, _ *simulation.Image) { c.flipByte(slot, logDirectory+"/manifest", 20) },
		"marked corrupt": func(c *testCluster, slot int, _ *simulation.Image) {
			c.requireNoError(MarkCorrupt(c.getMachine(slot).GetFileSystem(), testDirectory, errors.New("test")))
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				// Even seeds catch up from index 1, and odd ones from a snapshot.
				c := newCluster(t, seed, []int64{noSnapshots, 4 << 10}[seed%2])
				slots := []int{c.waitForLeader(), c.listFollowers()[0]}
				images := []*simulation.Image{c.saveImage(slots[0]), c.saveImage(slots[1])}
				c.commitEntries(60)
				c.forbidRaftMessages(slots[1])
				c.crashNodes(slots...)
				for i, slot := range slots {
					injectFault(c, slot, images[i])
				}
				c.startNodes(slots...)
				c.requireRecovery()
				c.requireOriginalIDs(listOtherSlots(slots...)...)
				// The new voters carry the group with one of the others, also after an idle restart.
				c.world.RunFor(time.Second)
				c.crashNodes(allSlots...)
				c.startNodes(append(slots, listOtherSlots(slots...)[0])...)
				c.commitEntries(2)
			})
		})
	}
}

func TestRebuildQuarantinesDataUntilPromotion(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, cause := c.waitForLeader(), errors.New("the state hash differs")
		fileSystem := c.getMachine(leader).GetFileSystem()
		c.requireNoError(disk.MakeDirectoriesDurably(fileSystem, testDirectory+"/history"))
		c.cannotVote[leader] = true
		c.callOnLoop(leader, func(p *testProcess) { p.client.RebuildReplica(cause) })
		c.requireReason(leader, cause.Error())
		c.waitForRole(leader, RoleLearner)
		if c.hasFile(leader, "history") || !c.hasFile(leader, "damaged/history") || !c.hasFile(leader, "damaged/"+causePath) {
			c.failTest("the old data is not quarantined")
		}
		c.cannotVote[leader] = false
		c.requireRecovery()
		c.waitUntil("the old data is deleted", time.Second, func() bool {
			return !c.hasFile(leader, damagedDirectory) && !c.hasFile(leader, pendingDeletionDirectory)
		})
	})
}

// A false statement of the operator stands in for any way in which a marker can be as old as its disk.
func TestDiskBehindLeaderRecordRejoins(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		slot := c.listFollowers()[0]
		image := c.saveImage(slot)
		c.commitEntries(3)
		c.waitForConvergence()
		c.restoreImage(slot, image)
		c.markDisksCurrent(slot)
		c.requireRecovery()
		c.requireOriginalIDs(listOtherSlots(slot)...)
	})
}

// The old disk has a different entry at the index that the leader's heartbeat commits.
func TestHeartbeatDoesNotCommitConflictingEntry(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		slot := c.waitForLeader()
		c.world.Isolate(getNodeID(slot))
		c.callOnLoop(slot, func(p *testProcess) {
			for range 10 {
				c.requireNoError(p.proposeEntry(0))
			}
		})
		c.waitUntil("another node serves", 3*time.Second, func() bool { return c.hasLeader() && c.findLeader() != slot })
		image := c.saveImage(slot)
		c.world.Heal()
		c.requireRecovery()
		c.restoreImage(slot, image)
		c.markDisksCurrent(slot)
		c.requireRecovery()
		c.requireOriginalIDs(listOtherSlots(slot)...)
	})
}

func TestCrashDuringTruncationKeepsDiskCurrent(t *testing.T) {
	t.Parallel()
	for operationCount := range 12 {
		c := newCluster(t, 1, noSnapshots)
		slot := c.waitForLeader()
		c.world.Isolate(getNodeID(slot))
		c.callOnLoop(slot, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
		c.waitUntil("another node serves", 3*time.Second, func() bool { return c.hasLeader() && c.findLeader() != slot })
		c.getMachine(slot).CrashAfter(operationCount)
		c.world.Heal()
		c.world.RunFor(time.Second)
		c.crashNodes(slot)
		c.startNodes(slot)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	}
}

func TestRemovedIDRejoins(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		slot := c.listFollowers()[0]
		image := c.saveImage(slot)
		c.wipeDisks(slot)
		c.startNodes(slot)
		c.requireRecovery()
		c.restoreImage(slot, image)
		c.markDisksCurrent(slot)
		c.requireRecovery()
	})
}

func TestThreeQuickRebootsStrandNobody(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		for _, slot := range c.listFollowers()[:3] {
			c.losePower(slot)
			c.startNodes(slot)
			c.world.RunFor(time.Duration(c.world.Random().Int64N(int64(500 * time.Millisecond))))
		}
		c.requireRecovery()
	})
}

func TestLearnersClaimVoterIDsAfterQuorumLoss(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		followers := c.listFollowers()
		for _, slot := range followers[:2] {
			c.cannotVote[slot] = true
			c.losePower(slot)
			c.startNodes(slot)
			c.waitForRole(slot, RoleLearner)
		}
		c.commitEntries(2)
		c.wipeDisks(followers[2])
		c.startNodes(followers[2])
		c.waitUntil("the leader steps down", 3*time.Second, func() bool { return !c.hasLeader() })
		c.commitEntries(1)
		c.cannotVote[followers[0]], c.cannotVote[followers[1]] = false, false
		c.requireRecovery()
	})
}

func TestNodeAnswersForBothIDsOfJointConfiguration(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, followers := c.waitForLeader(), c.listFollowers()
		slot := followers[0]
		c.losePower(slot)
		c.startNodes(slot)
		c.waitUntil("the configuration is joint", 5*time.Second, func() bool { return c.getProcess(leader).node.membership.outgoingID != 0 })
		c.wipeDisks(followers[1], followers[2])
		c.startNodes(followers[1], followers[2])
		c.world.RunFor(5 * time.Second)
		c.requireReason(slot, "vouch for this disk")
		// Odd seeds make the node with two IDs the leader, unless its log is too short.
		c.cannotLead[leader], c.cannotLead[followers[3]], c.cannotLead[slot] = seed%2 == 1, seed%2 == 1, seed%2 == 0
		c.markDisksCurrent(slot)
		c.requireRecovery()
	})
}

func TestStaleLearnerIsRemoved(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, slot := c.waitForLeader(), c.listFollowers()[0]
		// The node never hears that its new ID was added, and keeps the old one after a power cut.
		c.dropMessages(func(message simulation.Message) bool {
			return message.To.Slot == slot && decodeEnvelope(message).GetRaftMessage() != nil
		})
		c.losePower(slot)
		c.startNodes(slot)
		c.waitUntil("the learner is added", 2*time.Second, func() bool { return c.getProcess(leader).node.membership.learnerIDs[slot] != 0 })
		c.losePower(allSlots...)
		c.dropMessages(nil)
		c.startNodes(allSlots...)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	})
}

// No later entry carries the commit index of the swap to the disks.
func TestIdleRestartRemembersEndOfSwap(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		followers := c.listFollowers()
		c.wipeDisks(followers[0])
		c.startNodes(followers[0])
		c.waitForConvergence()
		c.world.RunFor(time.Second)
		c.crashNodes(allSlots...)
		c.startNodes(followers[:3]...)
		c.commitEntries(1)
	})
}

// Two nodes crash just after a swap. The survivor with the longest log has not heard that the joint
// configuration has ended, and cannot win in it.
func TestLongestLogLearnsEndOfSwapWithoutLeader(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.world.SetTiming(simulation.Timing{MaxJobDelay: time.Microsecond})
	leader, followers := c.waitForLeader(), c.listFollowers()
	node, longest := c.getProcess(leader).node, followers[1]
	c.wipeDisks(followers[0])
	c.startNodes(followers[0])
	c.waitUntil("the end of the swap is proposed", 5*time.Second, func() bool {
		return node.membership.outgoingID != 0 && node.log.GetLastIndex() > node.membership.index
	})
	endIndex := node.log.GetLastIndex()
	c.dropMessages(func(message simulation.Message) bool {
		raftMessage := decodeEnvelope(message).GetRaftMessage()
		if message.To.Slot == longest {
			return raftMessage.GetCommit() >= endIndex
		}
		return hasRaftType(message, raftpb.MsgApp) && raftMessage.Index+uint64(len(raftMessage.Entries)) > endIndex
	})
	c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
	c.world.RunFor(300 * time.Millisecond)
	if n := c.getProcess(longest).node; n.membership.outgoingID == 0 || n.log.GetLastIndex() <= endIndex || c.getCommittedIndex() != endIndex {
		c.failTest("the schedule has not produced the expected state")
	}
	c.crashNodes(leader, followers[3])
	c.dropMessages(nil)
	c.commitEntries(1)
}
