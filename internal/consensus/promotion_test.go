package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

// The leader commits the end of a swap, and crashes with one other node before all have heard of the commit.
// The promoted node is among those that have, so it reports that the group tolerates two failures.
func TestLeaderCrashesWhileEndOfSwapIsPartlyKnown(t *testing.T) {
	t.Parallel()
	// Indexes refer to the leader's followers, of which the first is promoted. The one at longestIndex has one more entry.
	for informedMask := 1; informedMask < 16; informedMask += 2 {
		for longestIndex := range 4 {
			for crashedIndex := range 4 {
				t.Run(fmt.Sprintf("informed %04b, longest %d, crashed %d", informedMask, longestIndex, crashedIndex), func(t *testing.T) {
					crashDuringEndOfSwap(t, informedMask, longestIndex, crashedIndex)
				})
			}
		}
	}
}

func crashDuringEndOfSwap(t *testing.T, informedMask, longestIndex, crashedIndex int) {
	c := newCluster(t, 1, noSnapshots)
	c.world.SetTiming(simulation.Timing{MaxJobDelay: time.Microsecond})
	leader, followers := c.waitForLeader(), c.listFollowers()
	node := c.getProcess(leader).node
	c.wipeDisks(followers[0])
	c.startNodes(followers[0])
	c.waitUntil("the end of the swap is proposed", 5*time.Second, func() bool {
		return node.membership.outgoingID != 0 && node.log.GetLastIndex() > node.membership.index
	})
	endIndex := node.log.GetLastIndex()
	isInformed := func(index int) bool { return informedMask&(1<<index) != 0 }
	c.dropMessages(func(message simulation.Message) bool {
		index, raftMessage := slices.Index(followers, message.To.Slot), decodeEnvelope(message).GetRaftMessage()
		return index >= 0 && (!isInformed(index) && raftMessage.GetCommit() >= endIndex ||
			index != longestIndex && hasRaftType(message, raftpb.MsgApp) && raftMessage.Index+uint64(len(raftMessage.Entries)) > endIndex)
	})
	c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
	c.world.RunFor(300 * time.Millisecond)
	for index, slot := range followers {
		if hasLeftJoint := c.getProcess(slot).node.membership.index == endIndex; hasLeftJoint != isInformed(index) {
			c.failTest("slot %d has applied the end of the swap: %t, expected %t", slot, hasLeftJoint, isInformed(index))
		}
	}
	c.crashNodes(leader, followers[crashedIndex])
	c.dropMessages(nil)
	c.waitUntil("a leader serves", 2*time.Second, c.hasLeader)
	c.commitEntries(1)
}

func TestNodeIsLearnerInJointConfiguration(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		slot := c.listFollowers()[0]
		c.wipeDisks(slot)
		c.startNodes(slot)
		c.waitUntil("the configuration is joint", 5*time.Second, func() bool { return c.getProcess(slot).node.membership.isSwapping(slot) })
		changeIndex := c.getProcess(slot).node.membership.index
		c.waitUntil("the status has the change", time.Second, func() bool {
			return c.getProcess(slot).client.view.status.AppliedIndex >= changeIndex
		})
		if role := c.getStatus(slot).Role; role != RoleLearner {
			c.failTest("slot %d has role %v, expected learner", slot, role)
		}
		c.requireReason(slot, "complete this node's promotion")
		c.waitForRole(slot, RoleFollower)
	})
}

// An operator takes the role follower for permission to replace further disks.
func TestOldDiskBelowFloorIsNoFollower(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		slot := c.listFollowers()[0]
		image := c.saveImage(slot)
		c.commitEntries(3)
		c.waitForConvergence()
		c.losePower(allSlots...)
		c.restoreImage(slot, image)
		c.dropMessages(func(message simulation.Message) bool { return decodeEnvelope(message).GetRaftMessage() != nil })
		c.startNodes(allSlots...)
		c.world.RunFor(time.Second)
		c.requireReason(slot, "voting only for a log")
		if role := c.getStatus(slot).Role; role != RoleLearner {
			c.failTest("slot %d lacks committed entries and has role %v, expected learner", slot, role)
		}
		c.dropMessages(nil)
		c.requireRecovery()
	})
}
