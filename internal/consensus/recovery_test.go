package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

func listOtherSlots(slots ...int) []int {
	return slices.DeleteFunc(slices.Clone(allSlots), func(slot int) bool { return slices.Contains(slots, slot) })
}

// forbidRaftMessages fails the test if slot sends a Raft message under its present ID.
func (c *testCluster) forbidRaftMessages(slot int) {
	raftID := c.getRaftID(slot)
	c.dropMessages(func(message simulation.Message) bool {
		if decodeEnvelope(message).GetRaftMessage().GetFrom() == raftID {
			c.failTest("slot %d has sent a Raft message under its old ID", slot)
		}
		return false
	})
}

func (c *testCluster) waitForRole(slot int, role Role) {
	c.t.Helper()
	c.waitUntil("the node is "+role.String(), 10*time.Second, func() bool { return c.getStatus(slot).Role == role })
}

func TestEmptyDirectoriesFormNoGroup(t *testing.T) {
	c := newStoppedCluster(t, 1)
	c.wipeDisks(allSlots...)
	c.startNodes(allSlots...)
	c.requireNever("a leader serves", c.hasLeader)
	c.requireReason(0, "the disk is empty")
	// The operator can still initialize directories that were opened too early.
	c.crashNodes(allSlots...)
	for _, slot := range allSlots {
		c.initializeDisk(slot)
	}
	c.startNodes(allSlots...)
	c.requireRecovery()
}

func TestAnyThreeNodesWithMarkersFormGroup(t *testing.T) {
	t.Parallel()
	for first := range allSlots {
		for second := range first {
			c := newCluster(t, uint64(5*first+second), noSnapshots)
			c.crashNodes(allSlots...)
			c.startNodes(listOtherSlots(first, second)...)
			c.commitEntries(2)
			c.startNodes(first, second)
			c.requireRecovery()
			c.requireOriginalIDs(allSlots...)
		}
	}
}

func TestFullPowerCut(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 4<<10)
		c.commitEntries(30)
		c.callOnLoop(c.waitForLeader(), func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
		c.world.RunFor(time.Duration(c.world.Random().Int64N(int64(2 * time.Millisecond))))
		c.losePower(allSlots...)
		// The node that loads slowly must answer probes meanwhile.
		c.loadDelays[0] = 5 * time.Second
		c.startNodes(allSlots...)
		c.waitForRole(1, RoleFollower)
		if c.getStatus(0).Role != RoleStarting {
			c.failTest("the group has waited for a node that is loading")
		}
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	})
}

// An entry is on three disks. Two of them are replaced by older copies during a power cut, and the third
// node cannot campaign. Plain Raft would elect a leader without the entry.
func TestPowerCutWithTwoOldDisksKeepsCommits(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, followers := c.waitForLeader(), c.listFollowers()
		leaderImage, followerImage, holder := c.saveImage(leader), c.saveImage(followers[0]), followers[1]
		c.crashNodes(followers[2], followers[3])
		c.commitEntries(3)
		c.losePower(allSlots...)
		c.restoreImage(leader, leaderImage)
		c.restoreImage(followers[0], followerImage)
		c.dropMessages(func(message simulation.Message) bool {
			return (message.From.Slot == holder || message.To.Slot == holder) && decodeEnvelope(message).GetRaftMessage() != nil
		})
		c.startNodes(allSlots...)
		c.requireNever("a node without the entries leads", c.hasLeader)
		c.requireReason(leader, "voting only for a log")
		// A node below the floor has written no marker, so a restart does not make it forget the floor.
		c.startNodes(listOtherSlots(holder)...)
		c.requireNever("a node without the entries leads", c.hasLeader)
		c.dropMessages(nil)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	})
}

// The leader commits with a forgotten acknowledgment in the middle of the first round, and is then rolled
// back as well. All four replies of that round lack the entry.
func TestOneProbeRoundIsNotEnough(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, followers := c.waitForLeader(), c.listFollowers()
		forgetter, holder := followers[0], followers[1]
		leaderImage, forgetterImage, committedIndex := c.saveImage(leader), c.saveImage(forgetter), c.getCommittedIndex()
		limitAppendsTo := func(slot int) {
			c.dropMessages(func(message simulation.Message) bool {
				return message.To.Slot != slot && hasRaftType(message, raftpb.MsgApp)
			})
		}
		limitAppendsTo(forgetter)
		c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
		c.world.RunFor(100 * time.Millisecond)
		c.losePower(forgetter)
		c.restoreImage(forgetter, forgetterImage)
		c.world.Partition(getNodeIDs(forgetter), getNodeIDs(leader))
		c.startNodes(forgetter)
		c.world.RunFor(200 * time.Millisecond)

		c.world.Partition(getNodeIDs(forgetter), getNodeIDs(holder))
		limitAppendsTo(holder)
		c.waitUntil("the entry commits", time.Second, func() bool { return c.getCommittedIndex() > committedIndex })
		c.losePower(leader)
		c.restoreImage(leader, leaderImage)
		c.world.Heal()
		c.world.Isolate(getNodeID(holder))
		c.dropMessages(nil)
		c.startNodes(leader)
		c.requireNever("a node without the entry leads", c.hasLeader)
		c.world.Heal()
		c.requireRecovery()
	})
}

func TestRecoveredNodeDoesNotVoteTwice(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		oldLeader, followers := c.waitForLeader(), c.listFollowers()
		winner, forgetter, voter, rival := followers[0], followers[1], followers[2], followers[3]
		image := c.saveImage(forgetter)
		// The winner's term is known to three nodes, and it appends nothing anywhere else.
		c.crashNodes(oldLeader, rival)
		c.cannotLead[forgetter], c.cannotLead[voter], c.cannotLead[oldLeader] = true, true, true
		c.dropMessages(func(message simulation.Message) bool { return hasRaftType(message, raftpb.MsgApp) })
		c.waitForRole(winner, RoleLeader)
		c.wipeDisks(winner)
		c.losePower(forgetter)
		c.restoreImage(forgetter, image)
		// The rival would win the same term with the old leader's and the forgetter's votes.
		c.dropMessages(func(message simulation.Message) bool {
			return (message.From.Slot == voter || message.To.Slot == voter) && decodeEnvelope(message).GetRaftMessage() != nil
		})
		c.startNodes(oldLeader, rival, forgetter, winner)
		c.waitForLeader()
		c.dropMessages(nil)
		c.requireRecovery()
	})
}

func TestFloorIsLoweredWhenItsLogIsLost(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader := c.waitForLeader()
	c.dropMessages(func(message simulation.Message) bool {
		return message.From.Slot == leader && decodeEnvelope(message).GetRaftMessage() != nil
	})
	c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
	c.world.RunFor(100 * time.Millisecond)
	c.losePower(allSlots...)
	c.startNodes(allSlots...)
	c.requireNever("a node below the floor leads", c.hasLeader)
	c.wipeDisks(leader)
	c.dropMessages(nil)
	c.startNodes(leader)
	c.requireRecovery()
}

func TestLearnerWithLongestLogDoesNotSetFloor(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader, learner := c.waitForLeader(), c.listFollowers()[0]
	c.cannotVote[learner] = true
	c.losePower(learner)
	c.startNodes(learner)
	c.waitForRole(learner, RoleLearner)
	c.commitEntries(2)
	c.world.RunFor(time.Second)
	c.getMachine(leader).SetDiskStalled(true)
	c.dropMessages(func(message simulation.Message) bool { return message.To.Slot != learner })
	c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
	c.world.RunFor(100 * time.Millisecond)
	c.losePower(allSlots...)
	c.getMachine(leader).SetDiskStalled(false)
	c.dropMessages(nil)
	c.startNodes(allSlots...)
	c.commitEntries(1)
	c.requireOriginalIDs(listOtherSlots(learner)...)
}

func TestPowerCutWithMissingPeerNeedsOperator(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		c.losePower(allSlots...)
		c.startNodes(0, 1, 2, 3)
		c.requireNever("a leader serves", c.hasLeader)
		c.requireReason(0, "slots [4] do not answer")
		c.markDisksCurrent(0, 1, 2)
		c.commitEntries(2)
		c.startNodes(4)
		c.requireRecovery()
	})
}

func TestPowerCutWithTwoEmptyDisksNeedsOperator(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		c.losePower(allSlots...)
		c.wipeDisks(3, 4)
		c.startNodes(allSlots...)
		c.requireNever("a leader serves", c.hasLeader)
		c.requireReason(0, "slots [3 4] are empty or old")
		c.markDisksCurrent(0, 1, 2)
		c.requireRecovery()
	})
}
