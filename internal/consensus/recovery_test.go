package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/disk"
	"github.com/gendry-freight/reprise/internal/simulation"
)

func listOtherSlots(slots ...int) []int {
	return slices.DeleteFunc(slices.Clone(allSlots), func(slot int) bool { return slices.Contains(slots, slot) })
}

// forbidRaftMessages fails the test if slot sends a Raft message under its present ID.
func (c *testCluster) forbidRaftMessages(slot int) {
	raftID := c.getRaftID(slot)
	c.dropMessages(func(message simulation.Message) bool {
		if decodeEnvelope(message).GetRaftMessage().GetFrom() == raftID {
			c.fail("slot %d has sent a Raft message under its old ID", slot)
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
	c.wipe(allSlots...)
	c.start(allSlots...)
	c.requireNever("a leader serves", c.hasLeader)
	c.requireReason(0, "the disk is empty")
	// The operator can still initialize directories that were opened too early.
	c.crash(allSlots...)
	for _, slot := range allSlots {
		c.initialize(slot)
	}
	c.start(allSlots...)
	c.requireRecovery()
}

func TestAnyThreeNodesWithMarkersFormGroup(t *testing.T) {
	t.Parallel()
	for first := range allSlots {
		for second := range first {
			c := newCluster(t, uint64(5*first+second), noSnapshots)
			c.crash(allSlots...)
			c.start(listOtherSlots(first, second)...)
			c.commit(2)
			c.start(first, second)
			c.requireRecovery()
			c.requireOriginalIDs(allSlots...)
		}
	}
}

func TestFullPowerCut(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 4<<10)
		c.commit(30)
		c.call(c.waitForLeader(), func(p *testProcess) { c.requireNoError(p.propose(0)) })
		c.world.RunFor(time.Duration(c.world.Random().Int64N(int64(2 * time.Millisecond))))
		c.losePower(allSlots...)
		// The node that loads slowly must answer probes meanwhile.
		c.loadDelays[0] = 5 * time.Second
		c.start(allSlots...)
		c.waitForRole(1, RoleFollower)
		if c.getStatus(0).Role != RoleStarting {
			c.fail("the group has waited for a node that is loading")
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
		c.crash(followers[2], followers[3])
		c.commit(3)
		c.losePower(allSlots...)
		c.restoreImage(leader, leaderImage)
		c.restoreImage(followers[0], followerImage)
		c.dropMessages(func(message simulation.Message) bool {
			return (message.From.Slot == holder || message.To.Slot == holder) && decodeEnvelope(message).GetRaftMessage() != nil
		})
		c.start(allSlots...)
		c.requireNever("a node without the entries leads", c.hasLeader)
		c.requireReason(leader, "voting only for a log")
		// A node below the floor has written no marker, so a restart does not make it forget the floor.
		c.start(listOtherSlots(holder)...)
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
		c.call(leader, func(p *testProcess) { c.requireNoError(p.propose(0)) })
		c.world.RunFor(100 * time.Millisecond)
		c.losePower(forgetter)
		c.restoreImage(forgetter, forgetterImage)
		c.world.Partition(getNodeIDs(forgetter), getNodeIDs(leader))
		c.start(forgetter)
		c.world.RunFor(200 * time.Millisecond)

		c.world.Partition(getNodeIDs(forgetter), getNodeIDs(holder))
		limitAppendsTo(holder)
		c.waitUntil("the entry commits", time.Second, func() bool { return c.getCommittedIndex() > committedIndex })
		c.losePower(leader)
		c.restoreImage(leader, leaderImage)
		c.world.Heal()
		c.world.Isolate(getNodeID(holder))
		c.dropMessages(nil)
		c.start(leader)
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
		c.crash(oldLeader, rival)
		c.cannotLead[forgetter], c.cannotLead[voter], c.cannotLead[oldLeader] = true, true, true
		c.dropMessages(func(message simulation.Message) bool { return hasRaftType(message, raftpb.MsgApp) })
		c.waitForRole(winner, RoleLeader)
		c.wipe(winner)
		c.losePower(forgetter)
		c.restoreImage(forgetter, image)
		// The rival would win the same term with the old leader's and the forgetter's votes.
		c.dropMessages(func(message simulation.Message) bool {
			return (message.From.Slot == voter || message.To.Slot == voter) && decodeEnvelope(message).GetRaftMessage() != nil
		})
		c.start(oldLeader, rival, forgetter, winner)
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
	c.call(leader, func(p *testProcess) { c.requireNoError(p.propose(0)) })
	c.world.RunFor(100 * time.Millisecond)
	c.losePower(allSlots...)
	c.start(allSlots...)
	c.requireNever("a node below the floor leads", c.hasLeader)
	c.wipe(leader)
	c.dropMessages(nil)
	c.start(leader)
	c.requireRecovery()
}

func TestLearnerWithLongestLogDoesNotSetFloor(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader, learner := c.waitForLeader(), c.listFollowers()[0]
	c.cannotVote[learner] = true
	c.losePower(learner)
	c.start(learner)
	c.waitForRole(learner, RoleLearner)
	c.commit(2)
	c.world.RunFor(time.Second)
	c.getMachine(leader).SetDiskStalled(true)
	c.dropMessages(func(message simulation.Message) bool { return message.To.Slot != learner })
	c.call(leader, func(p *testProcess) { c.requireNoError(p.propose(0)) })
	c.world.RunFor(100 * time.Millisecond)
	c.losePower(allSlots...)
	c.getMachine(leader).SetDiskStalled(false)
	c.dropMessages(nil)
	c.start(allSlots...)
	c.commit(1)
	c.requireOriginalIDs(listOtherSlots(learner)...)
}

func TestRebootedNodeRejoinsFromItsLog(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 16<<10)
		c.commit(60)
		leader, slot := c.waitForLeader(), c.listFollowers()[0]
		c.waitForConvergence()
		c.forbidRaftMessages(slot)
		c.losePower(slot)
		c.commit(3)
		c.cannotVote[slot] = true
		c.start(slot)
		c.waitForRole(slot, RoleLearner)
		c.requireNever("a learner that cannot vote is promoted", func() bool { return c.getStatus(leader).VoterSlots&(1<<slot) != 0 })
		c.cannotVote[slot] = false
		c.requireRecovery()
		c.requireOriginalIDs(listOtherSlots(slot)...)
		if count := c.getProcess(slot).installCount; count != 1 || c.getStatus(leader).SnapshotIndex == 0 {
			c.fail("the learner has installed %d snapshots, expected only its own", count)
		}
	})
}

func TestTwoLostDisksRejoin(t *testing.T) {
	faults := map[string]func(c *testCluster, slot int, image *simulation.Image){
		"wiped":         func(c *testCluster, slot int, _ *simulation.Image) { c.wipe(slot) },
		"behind marker": func(c *testCluster, slot int, image *simulation.Image) { c.restoreImage(slot, image) },
		"initialized again": func(c *testCluster, slot int, _ *simulation.Image) {
			c.wipe(slot)
			c.initialize(slot)
		},
		"corrupt identity": func(c *testCluster, slot int, _ *simulation.Image) { c.flipByte(slot, identityPath, 20) },
		"corrupt log":      func(c *testCluster, slot int, _ *simulation.Image) { c.flipByte(slot, logDirectory+"/manifest", 20) },
		"condemned": func(c *testCluster, slot int, _ *simulation.Image) {
			c.requireNoError(Condemn(c.getMachine(slot).GetFileSystem(), testDirectory, errors.New("test")))
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				// Even seeds catch up from index 1, and odd ones from a snapshot.
				c := newCluster(t, seed, []int64{noSnapshots, 4 << 10}[seed%2])
				slots := []int{c.waitForLeader(), c.listFollowers()[0]}
				images := []*simulation.Image{c.saveImage(slots[0]), c.saveImage(slots[1])}
				c.commit(60)
				c.forbidRaftMessages(slots[1])
				c.crash(slots...)
				for i, slot := range slots {
					injectFault(c, slot, images[i])
				}
				c.start(slots...)
				c.requireRecovery()
				c.requireOriginalIDs(listOtherSlots(slots...)...)
				// The new voters carry the group with one of the others, also after an idle restart.
				c.world.RunFor(time.Second)
				c.crash(allSlots...)
				c.start(append(slots, listOtherSlots(slots...)[0])...)
				c.commit(2)
			})
		})
	}
}

func TestRebuildSetsDataAsideUntilPromotion(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, cause := c.waitForLeader(), errors.New("the state hash differs")
		fileSystem := c.getMachine(leader).GetFileSystem()
		c.requireNoError(disk.MakeDirectoriesDurably(fileSystem, testDirectory+"/history"))
		c.cannotVote[leader] = true
		c.call(leader, func(p *testProcess) { p.node.Rebuild(cause) })
		c.requireReason(leader, cause.Error())
		c.waitForRole(leader, RoleLearner)
		if c.hasFile(leader, "history") || !c.hasFile(leader, "damaged/history") || !c.hasFile(leader, "damaged/"+causePath) {
			c.fail("the old data is not set aside")
		}
		c.cannotVote[leader] = false
		c.requireRecovery()
		c.waitUntil("the old data is deleted", time.Second, func() bool { return !c.hasFile(leader, damagedDirectory) && !c.hasFile(leader, trashDirectory) })
	})
}

// A false statement of the operator stands in for any way in which a marker can be as old as its disk.
func TestDiskBehindLeaderRecordRejoins(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		slot := c.listFollowers()[0]
		image := c.saveImage(slot)
		c.commit(3)
		c.waitForConvergence()
		c.restoreImage(slot, image)
		c.vouch(slot)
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
		c.call(slot, func(p *testProcess) {
			for range 10 {
				c.requireNoError(p.propose(0))
			}
		})
		c.waitUntil("another node serves", 3*time.Second, func() bool { return c.hasLeader() && c.findLeader() != slot })
		image := c.saveImage(slot)
		c.world.Heal()
		c.requireRecovery()
		c.restoreImage(slot, image)
		c.vouch(slot)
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
		c.call(slot, func(p *testProcess) { c.requireNoError(p.propose(0)) })
		c.waitUntil("another node serves", 3*time.Second, func() bool { return c.hasLeader() && c.findLeader() != slot })
		c.getMachine(slot).CrashAfter(operationCount)
		c.world.Heal()
		c.world.RunFor(time.Second)
		c.crash(slot)
		c.start(slot)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	}
}

func TestRemovedIDRejoins(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		slot := c.listFollowers()[0]
		image := c.saveImage(slot)
		c.wipe(slot)
		c.start(slot)
		c.requireRecovery()
		c.restoreImage(slot, image)
		c.vouch(slot)
		c.requireRecovery()
	})
}

func TestPowerCutWithMissingPeerNeedsOperator(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		c.losePower(allSlots...)
		c.start(0, 1, 2, 3)
		c.requireNever("a leader serves", c.hasLeader)
		c.requireReason(0, "slots [4] do not answer")
		c.vouch(0, 1, 2)
		c.commit(2)
		c.start(4)
		c.requireRecovery()
	})
}

func TestPowerCutWithTwoEmptyDisksNeedsOperator(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		c.losePower(allSlots...)
		c.wipe(3, 4)
		c.start(allSlots...)
		c.requireNever("a leader serves", c.hasLeader)
		c.requireReason(0, "slots [3 4] are empty or old")
		c.vouch(0, 1, 2)
		c.requireRecovery()
	})
}

func TestThreeQuickRebootsStrandNobody(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		for _, slot := range c.listFollowers()[:3] {
			c.losePower(slot)
			c.start(slot)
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
			c.start(slot)
			c.waitForRole(slot, RoleLearner)
		}
		c.commit(2)
		c.wipe(followers[2])
		c.start(followers[2])
		c.waitUntil("the leader steps down", 3*time.Second, func() bool { return !c.hasLeader() })
		c.commit(1)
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
		c.start(slot)
		c.waitUntil("the configuration is joint", 5*time.Second, func() bool { return c.getProcess(leader).node.membership.outgoingID != 0 })
		c.wipe(followers[1], followers[2])
		c.start(followers[1], followers[2])
		c.world.RunFor(5 * time.Second)
		c.requireReason(slot, "vouch for this disk")
		// Odd seeds make the node with two IDs the leader, unless its log is too short.
		c.cannotLead[leader], c.cannotLead[followers[3]], c.cannotLead[slot] = seed%2 == 1, seed%2 == 1, seed%2 == 0
		c.vouch(slot)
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
		c.start(slot)
		c.waitUntil("the learner is added", 2*time.Second, func() bool { return c.getProcess(leader).node.membership.learnerIDs[slot] != 0 })
		c.losePower(allSlots...)
		c.dropMessages(nil)
		c.start(allSlots...)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	})
}
