package consensus

import (
	"errors"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

func TestCorruptReplicaKeepsItsDataUntilThreePeersServe(t *testing.T) {
	for name, pathPart := range map[string]string{"identity": identityPath, "log": logDirectory + "/manifest", "snapshot": tableFileName} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := newCluster(t, seed, smallSnapshotInterval)
				c.commitEntries(60)
				c.world.RunFor(time.Second)
				c.flipByte(0, pathPart, 20)
				c.losePower(allSlots...)
				c.startNodes(0, 1, 2)
				c.requireNever("the node discards its data", func() bool { return !c.hasFile(0, identityPath) || c.hasFile(0, damagedDirectory) })
				c.requireReason(0, "data intact")
				// After the power loss, the others elect a leader only if the halted node answers their probes.
				c.startNodes(3, 4)
				c.requireRecovery()
				c.requireOriginalIDs(1, 2, 3, 4)
			})
		})
	}
}

func TestEmptyLearnerCountsAsNoValidCopy(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, smallSnapshotInterval)
		followers := c.listFollowers()
		learner, absent, damaged := followers[0], followers[1], followers[2]
		c.compactPastFollower(learner)
		c.dropMessages(func(message simulation.Message) bool { return message.Channel == platform.ChannelTransfer })
		c.wipeDisks(learner)
		c.startNodes(learner)
		c.waitForRole(learner, RoleLearner)
		c.crashNodes(absent, damaged)
		c.flipByte(damaged, logDirectory+"/manifest", 20)
		c.startNodes(damaged)
		c.requireNever("the node discards its data", func() bool { return !c.hasFile(damaged, identityPath) || c.hasFile(damaged, damagedDirectory) })
		c.dropMessages(nil)
		c.startNodes(absent)
		c.requireRecovery()
	})
}

func TestDamagedReplicaKeepsVotingWhileTwoPeersAreDown(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, smallSnapshotInterval)
		leader, followers := c.waitForLeader(), c.listFollowers()
		c.compactPastFollower(followers[0])
		c.world.RunFor(time.Second)
		c.flipByte(leader, tableFileName, 5000)
		c.startNodes(followers[0])
		c.crashNodes(followers[2:]...)
		c.waitUntil("the damage is found", 5*time.Second, func() bool { return c.getProcess(leader).node.damageReason != "" })
		c.requireNever("the damaged node halts", func() bool { return c.getMachine(leader).GetStartCount() > 1 || c.getStatus(leader).IsHalted })
		c.commitEntries(1)
		c.startNodes(followers[2:]...)
		c.requireRecovery()
		c.requireOriginalIDs(followers...)
	})
}

func TestDamagedLeaderHandsOverAlthoughNoPeerPrefersToLead(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, smallSnapshotInterval)
		leader, followers := c.waitForLeader(), c.listFollowers()
		c.compactPastFollower(followers[0])
		c.world.RunFor(time.Second)
		c.flipByte(leader, tableFileName, 5000)
		for _, slot := range followers {
			c.cannotLead[slot] = true
		}
		c.startNodes(followers[0])
		c.requireRecovery()
	})
}

func (c *testCluster) reinstateReplica(slot int) error {
	return ReinstateReplica(c.getMachine(slot).GetFileSystem(), testDirectory, testClusterID, getNodeID(slot))
}

// One node crashes at each disk operation of its reinstatement, and may start before the next attempt.
func TestQuarantinedGroupIsReinstated(t *testing.T) {
	t.Parallel()
	for attempt, hasCrashed := 0, true; hasCrashed; attempt++ {
		c := newCluster(t, uint64(attempt), noSnapshots)
		c.crashNodes(allSlots...)
		for _, slot := range allSlots {
			fileSystem := c.getMachine(slot).GetFileSystem()
			c.requireNoError(disk.MakeDirectoriesDurably(fileSystem, path.Join(testDirectory, "history/original")))
			c.requireNoError(MarkCorrupt(fileSystem, testDirectory, errors.New("test")))
		}
		c.startNodes(allSlots...)
		c.world.RunFor(time.Second)
		c.requireReason(0, EmptyDiskReason)
		c.crashNodes(allSlots...)

		c.getMachine(0).CrashAfter(attempt / 2)
		hasCrashed = c.reinstateReplica(0) != nil
		c.getMachine(0).GetDisk().CancelScheduledFault()
		if attempt%2 == 1 {
			c.startNodes(0)
		}
		c.crashNodes(0)
		for _, slot := range allSlots {
			if c.hasFile(slot, path.Join(damagedDirectory, consensusDirectory)) {
				c.requireNoError(c.reinstateReplica(slot))
			}
		}
		c.startNodes(allSlots...)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
		if !c.hasFile(0, "history/original") || !hasCrashed && attempt < 10 {
			c.failTest("the history is lost or no crash was injected in attempt %d", attempt)
		}
	}
}

func TestReinstatementDoesNotReplaceARebuiltReplica(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	slot := c.listFollowers()[0]
	c.crashNodes(slot)
	if err := c.reinstateReplica(slot); err == nil || !c.hasFile(slot, identityPath) {
		c.failTest("ReinstateReplica returned %v without quarantined data", err)
	}
	c.requireNoError(MarkCorrupt(c.getMachine(slot).GetFileSystem(), testDirectory, errors.New("test")))
	c.cannotVote[slot] = true
	c.startNodes(slot)
	c.waitUntil("the learner has entries", 5*time.Second, func() bool { return c.getStatus(slot).AppliedIndex > 0 })
	c.crashNodes(slot)
	if err := c.reinstateReplica(slot); err == nil || !strings.Contains(err.Error(), "has since received the log") {
		c.failTest("ReinstateReplica returned %v, expected a refusal", err)
	}
}
