package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

// lostAcknowledgments describes a stopped group in which only holders have the entries after lastSharedIndex. Their third
// copy was on a disk that is now older, but has a marker.
type lostAcknowledgments struct {
	holders, others []int
	lastSharedIndex uint64
}

func (c *testCluster) loseAcknowledgments() lostAcknowledgments {
	leader, followers := c.waitForLeader(), c.listFollowers()
	c.requireRecovery()
	image, lost := c.saveImage(followers[1]), lostAcknowledgments{[]int{leader, followers[0]}, followers[1:], c.getCommittedIndex()}
	c.crashNodes(followers[2:]...)
	c.commitEntries(5)
	c.crashNodes(allSlots...)
	c.restoreImage(followers[1], image)
	c.requireNoError(MarkDiskCurrent(c.buildConfig(followers[1])))
	return lost
}

func TestCandidateGivesUpForAnEntryThatAPeerHasApplied(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		lost := c.loseAcknowledgments()
		// The holder answers, but gets no vote.
		c.dropMessages(func(message simulation.Message) bool {
			return message.To.Slot == lost.holders[0] && raftpb.MessageType(decodeEnvelope(message).GetRaftMessage().GetType()) == raftpb.MsgPreVoteResp
		})
		c.startNodes(lost.holders[0])
		c.world.RunFor(time.Second)
		c.startNodes(lost.others...)
		c.requireNever("a node without the entries leads", c.hasLeader)
		c.dropMessages(nil)
		c.startNodes(lost.holders[1])
		c.requireRecovery()
	})
}

func TestHolderOfLostCommitsHaltsWithItsData(t *testing.T) {
	// The new log ends before the lost entries do, or after them, or is compacted beyond them.
	for _, entryCount := range []int{0, 20, 600} {
		t.Run(fmt.Sprint("entryCount=", entryCount), func(t *testing.T) {
			c := newCluster(t, 1, 32<<10)
			lost := c.loseAcknowledgments()
			c.dropMessages(func(message simulation.Message) bool {
				return message.From.Slot == lost.holders[0] || message.To.Slot == lost.holders[0]
			})
			c.startNodes(lost.holders[0])
			c.world.RunFor(time.Second)
			c.digests = c.digests[:lost.lastSharedIndex+1]
			c.startNodes(lost.others...)
			c.waitForLeader()
			c.commitEntries(entryCount)
			c.dropMessages(nil)
			c.waitUntil("the holder halts", 10*time.Second, func() bool {
				return strings.Contains(c.getStatus(lost.holders[0]).Reason, "the group has lost commits")
			})
		})
	}
}

func TestHolderOfLostCommitsHaltsIfTheirTermIsReused(t *testing.T) {
	// The second case has the first entry of the term only in the log that the holder is still replaying.
	for _, test := range []struct{ entryCount, backlogCount int }{{1, 0}, {20, 4000}, {600, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newCluster(t, 1, 32<<10)
			if test.backlogCount > 0 {
				c = newCluster(t, 1, noSnapshots)
			}
			c.commitEntries(test.backlogCount)
			c.waitForConvergence()
			const holder, restored = 0, 2
			c.crashNodes(allSlots...)
			image, lastSharedIndex := c.saveImage(restored), c.getCommittedIndex()
			c.startNodes(holder, 1, restored)
			c.commitEntries(5)
			c.world.RunFor(time.Second)
			c.commitEntries(1) // Its write stores the commit index.
			lostTerm, lastIndex := c.getStatus(holder).Term, c.getProcess(holder).node.writer.durableLast.index
			c.crashNodes(allSlots...)
			c.restoreImage(restored, image)
			c.requireNoError(MarkDiskCurrent(c.buildConfig(restored)))

			lostDigests := slices.Clone(c.digests)
			c.digests, c.leaders[lostTerm], c.proposalCounts[lostTerm] = c.digests[:lastSharedIndex+1], nil, 0
			c.startNodes(restored, 3, 4)
			c.commitEntries(test.entryCount)
			if term := c.getStatus(restored).Term; term != lostTerm {
				c.failTest("the term is %d, expected %d again", term, lostTerm)
			}
			c.world.RunFor(time.Second)
			c.digests, c.applyDelays[holder] = lostDigests, 10*time.Millisecond
			c.startNodes(holder)
			c.waitUntil("the holder halts", 10*time.Second, func() bool { return strings.Contains(c.getStatus(holder).Reason, "the group has lost commits") })
			if actual := c.getProcess(holder).node.log.GetLastIndex(); actual > lastIndex+1 {
				c.failTest("the holder's log ends at index %d, expected at most %d", actual, lastIndex+1)
			}
		})
	}
}

func TestPowerCutWithThreeOldDisksKeepsWhatAnotherDiskHas(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, followers := c.waitForLeader(), c.listFollowers()
		images := map[int]*simulation.Image{}
		for _, slot := range []int{leader, followers[0], followers[1]} {
			images[slot] = c.saveImage(slot)
		}
		c.crashNodes(followers[1], followers[3])
		c.commitEntries(3)
		c.losePower(allSlots...)
		for slot, image := range images {
			c.restoreImage(slot, image)
		}
		c.startNodes(allSlots...)
		c.requireRecovery()
	})
}
