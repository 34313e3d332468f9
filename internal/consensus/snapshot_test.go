package consensus

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

const smallSnapshotInterval = 4 << 10

// compactPastFollower stops a follower, and commits until the leader no longer has its next entry.
func (c *testCluster) compactPastFollower(slot int) {
	lastIndex := c.getProcess(slot).node.log.GetLastIndex()
	c.crashNodes(slot)
	for c.getProcess(c.waitForLeader()).node.log.GetFirstIndex() <= lastIndex+1 {
		c.commitEntries(5)
		c.world.RunFor(100 * time.Millisecond)
	}
}

func (c *testCluster) countBytes(slot int, directory string) (byteCount int64) {
	for _, file := range c.getMachine(slot).GetDisk().ListFiles() {
		if strings.Contains(file.Path, directory) {
			byteCount += file.Size
		}
	}
	return byteCount
}

func TestDiskUseLevelsOff(t *testing.T) {
	c := newCluster(t, 1, 32<<10)
	for range 100 {
		c.commitEntries(20)
		c.world.RunFor(100 * time.Millisecond)
	}
	c.world.RunFor(time.Second)
	for _, slot := range allSlots {
		// The entries took 1 MB.
		if logBytes, snapshotBytes := c.countBytes(slot, logDirectory), c.countBytes(slot, snapshotDirectory); logBytes > 200<<10 || snapshotBytes > 11_000 {
			t.Errorf("slot %d has %d bytes of log and %d bytes of snapshots", slot, logBytes, snapshotBytes)
		}
	}
	c.startNodes(allSlots...)
	c.requireRecovery()
}

// The follower crashes or loses power at each disk operation of a snapshot's download and installation.
func TestCrashAtEachStageOfTransfer(t *testing.T) {
	for name, scheduleFault := range map[string]func(*simulation.Machine, int){
		"crash": (*simulation.Machine).CrashAfter, "power loss": (*simulation.Machine).LosePowerAfter,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
				c := newCluster(t, uint64(operationCount), smallSnapshotInterval)
				slot := c.listFollowers()[0]
				c.compactPastFollower(slot)
				c.startNodes(slot)
				machine, process := c.getMachine(slot), c.getProcess(slot)
				scheduleFault(machine, operationCount)
				c.waitUntil("the follower crashes or catches up", 5*time.Second, func() bool { return !machine.IsRunning() || c.isConverged() })
				hasCrashed = !machine.IsRunning()
				if !hasCrashed && (process.installCount != 2 || operationCount < 20) {
					c.failTest("the follower caught up with %d installs and %d operations", process.installCount, operationCount)
				}
				c.crashNodes(slot)
				c.startNodes(slot)
				if state := c.getProcess(slot).node.diskState; state < diskUnverified {
					c.failTest("the disk is %v after a fault at operation %d", state, operationCount)
				}
				c.requireRecovery()
			}
		})
	}
}

func TestPowerLossAtEachStageOfWritingSnapshot(t *testing.T) {
	t.Parallel()
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		c := newCluster(t, uint64(operationCount), smallSnapshotInterval)
		c.commitEntries(40)
		c.world.RunFor(time.Second)
		slot := c.listFollowers()[0]
		c.callOnLoop(c.waitForLeader(), func(p *testProcess) { c.requireNoError(p.proposeEntry(20_000)) })
		c.commitEntries(1)
		c.getMachine(slot).LosePowerAfter(operationCount)
		c.world.RunFor(time.Second)
		hasCrashed = !c.getMachine(slot).IsRunning()
		if !hasCrashed && operationCount < 20 {
			c.failTest("the snapshot took only %d operations", operationCount)
		}
		c.crashNodes(slot)
		c.startNodes(slot)
		c.requireRecovery()
		if c.getMachine(slot).GetStartCount() != 2 || c.getProcess(slot).installCount != 1 {
			c.failTest("the node lost its data after a power loss at operation %d", operationCount)
		}
	}
}

// The leader writes several snapshots during a slow transfer. It must keep the offered one, and the log
// after it.
func TestSlowTransferIsNotRestarted(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 16<<10)
		leader, slot := c.waitForLeader(), c.listFollowers()[0]
		c.compactPastFollower(slot)
		c.dropMessages(func(message simulation.Message) bool { return message.Channel == platform.ChannelSnapshot })
		c.startNodes(slot)
		c.waitUntil("the download starts", time.Second, func() bool { return c.getProcess(slot).node.snapshots.incoming != nil })
		snapshotIndex := c.getStatus(leader).SnapshotIndex
		for range 20 {
			c.commitEntries(10)
			c.world.RunFor(100 * time.Millisecond)
		}
		c.dropMessages(func(message simulation.Message) bool {
			if hasRaftType(message, raftpb.MsgSnap) {
				c.failTest("a second snapshot is offered")
			}
			return false
		})
		if c.getStatus(leader).SnapshotIndex < snapshotIndex+100 {
			c.failTest("the leader has not replaced its snapshot at index %d", snapshotIndex)
		}
		c.requireRecovery()
	})
}

func TestTransferSurvivesLostMessagesAndLeaders(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, smallSnapshotInterval)
		leader, slot := c.waitForLeader(), c.listFollowers()[0]
		c.compactPastFollower(slot)
		offerCount := 0
		c.dropMessages(func(message simulation.Message) bool {
			if hasRaftType(message, raftpb.MsgSnap) {
				offerCount++
				return offerCount == 1
			}
			return false
		})
		c.loadDelays[slot] = 3 * time.Second
		c.startNodes(slot)
		c.waitUntil("the snapshot is being loaded", 10*time.Second, func() bool {
			incoming := c.getProcess(slot).node.snapshots.incoming
			return incoming != nil && incoming.isLoading
		})
		c.startNodes(leader)
		c.requireRecovery()
		c.world.RunFor(time.Second)
		if snapshotBytes := c.countBytes(slot, snapshotDirectory); snapshotBytes > 11_000 {
			t.Errorf("the follower keeps %d bytes of snapshots, expected one snapshot", snapshotBytes)
		}
	})
}

func TestCorruptSnapshotIsRebuiltAtRestart(t *testing.T) {
	c := newCluster(t, 1, smallSnapshotInterval)
	c.commitEntries(40)
	c.world.RunFor(time.Second)
	slot := c.listFollowers()[0]
	c.flipByte(slot, tableFileName, 5000)
	c.startNodes(slot)
	c.requireRecovery()
	if err := c.getMachine(slot).GetLastError(); !errors.Is(err, platform.ErrCorrupt) {
		t.Errorf("the node restarted because of %v, expected corruption", err)
	}
}

// With two empty peers, the leader is needed for the quorum, so it must not be rebuilt before they are.
func TestLeaderWithCorruptDataIsRebuiltLast(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, smallSnapshotInterval)
		leader, followers := c.waitForLeader(), c.listFollowers()
		c.compactPastFollower(followers[0])
		c.world.RunFor(time.Second)
		c.flipByte(leader, tableFileName, 5000)
		c.wipeDisks(followers[0], followers[1])
		c.startNodes(followers[0], followers[1])
		c.waitUntil("the damaged node is rebuilt", 20*time.Second, func() bool { return c.getMachine(leader).GetStartCount() == 2 })
		c.requireRecovery()
		c.requireOriginalIDs(followers[2], followers[3])
	})
}

func TestSnapshotThatFollowerRefusesIsReplaced(t *testing.T) {
	c := newCluster(t, 1, smallSnapshotInterval)
	leader, slot := c.waitForLeader(), c.listFollowers()[0]
	c.compactPastFollower(slot)
	c.world.RunFor(time.Second)
	refusedName := c.getProcess(leader).node.snapshots.latest.Name
	c.startNodes(slot)
	c.waitForRole(slot, RoleFollower)
	c.loadErrors[slot] = platform.ErrCorrupt
	c.waitForConvergence()
	if c.getProcess(leader).node.snapshots.latest.Name == refusedName {
		t.Error("the leader has not written a new snapshot")
	}
	c.requireOriginalIDs(allSlots...)
}

func TestLoadErrorRestartsWithoutLosingData(t *testing.T) {
	c := newCluster(t, 1, smallSnapshotInterval)
	slot := c.listFollowers()[0]
	c.loadErrors[slot] = platform.ErrUnsupportedFormat
	c.startNodes(slot)
	c.requireRecovery()
	c.requireOriginalIDs(allSlots...)
	if err := c.getMachine(slot).GetLastError(); !errors.Is(err, platform.ErrUnsupportedFormat) {
		t.Errorf("the node restarted because of %v, expected the load error", err)
	}
}

func TestSnapshotsBoundTheDurationOfAReplay(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		const applyDelay, entryCount = 50 * time.Millisecond, 400
		c := newCluster(t, seed, noSnapshots)
		followers := c.listFollowers()
		c.applyDelays[followers[0]] = applyDelay
		var longestReplay time.Duration
		for range entryCount {
			c.commitEntries(1)
			c.world.RunFor(applyDelay)
			status := c.getStatus(followers[0])
			longestReplay = max(longestReplay, time.Duration(status.AppliedIndex-status.SnapshotIndex)*applyDelay)
		}
		if longestReplay < minApplyDuration || longestReplay > minApplyDuration*7/4 {
			t.Errorf("a replay would have taken up to %v, expected %v and a jitter", longestReplay, minApplyDuration)
		}
		if index := c.getStatus(followers[1]).SnapshotIndex; index != 0 {
			t.Errorf("a replica that applies entries at once has a snapshot at index %d", index)
		}
	})
}
