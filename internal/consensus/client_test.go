package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

func (c *testCluster) proposeEntries(slot, entryCount int) {
	c.callOnLoop(slot, func(p *testProcess) {
		for range entryCount {
			c.requireNoError(p.proposeEntry(100))
		}
	})
}

func TestLongApplyOnAllReplicasDelaysNeitherCommitsNorHeartbeats(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		const entryCount = 2000
		c := newCluster(t, seed, noSnapshots)
		leader, lease := c.waitForLease()
		expectedIndex := c.getCommittedIndex() + entryCount
		c.proposeEntries(leader, entryCount)
		for _, slot := range allSlots {
			c.getMachine(slot).StallStage(platform.StageState, 15*time.Second)
		}
		if c.world.RunUntil(func() bool { return !lease.IsValid() }, 14*time.Second) {
			c.failTest("the leader's lease has expired")
		}
		for _, slot := range allSlots {
			p := c.getProcess(slot)
			if commitIndex := p.node.hardState.commit; commitIndex != expectedIndex {
				c.failTest("slot %d has commit index %d, expected %d", slot, commitIndex, expectedIndex)
			}
			if queuedCount := p.node.applied.index - p.state.Index; queuedCount > maxUnappliedBudgets*maxApplyEntries/2 {
				c.failTest("slot %d has queued %d entries for Apply", slot, queuedCount)
			}
		}
		c.world.RunFor(2 * time.Second)
		c.requireRecovery()
	})
}

func TestReplicasVoteDuringLongApply(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, followers := c.waitForLeader(), c.listFollowers()
		for _, slot := range followers[1:] {
			c.getMachine(slot).StallStage(platform.StageState, time.Hour)
		}
		c.world.RunFor(time.Second)
		c.crashNodes(leader)
		c.waitUntil("the responsive follower serves", 3*time.Second, func() bool {
			return c.findLeader() == followers[0]
		})
		c.commitEntries(3)
	})
}

func TestLeaderWithStalledStageLosesLeadership(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		for _, stage := range []platform.StageID{platform.StageState, platform.StageScheduling} {
			for _, hasEligiblePeers := range []bool{true, false} {
				c := newCluster(t, seed, noSnapshots)
				leader, lease := c.waitForLease()
				timeout := leaderStallTimeouts * DefaultElectionTimeout
				if !hasEligiblePeers {
					c.cannotLead = [platform.GroupSize]bool{true, true, true, true, true}
					timeout = mandatoryStallTimeouts * DefaultElectionTimeout
				}
				c.getMachine(leader).StallStage(stage, time.Hour)
				c.waitForSuccessor(leader, lease, timeout+300*time.Millisecond)
				c.commitEntries(3)
			}
		}
	})
}

func TestLeaderReportsThatItsStalledStateStageHasMissedItsDeposition(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, lease := c.waitForLease()
		var reports []bool
		c.getProcess(leader).node.config.ReportStalledLeader = func(isStalled bool) { reports = append(reports, isStalled) }
		c.getMachine(leader).StallStage(platform.StageState, 10*time.Second)
		c.waitForSuccessor(leader, lease, 5*time.Second)
		c.waitUntil("the stall is reported", time.Second, func() bool { return slices.Equal(reports, []bool{true}) })
		c.waitUntil("its end is reported", 10*time.Second, func() bool { return slices.Equal(reports, []bool{true, false}) })
	})
}

func TestProposalsThatMeetAFailedTransferLeaveNoGap(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, expectedIndex := c.waitForLeader(), c.getCommittedIndex()+1
		c.dropMessages(func(message simulation.Message) bool { return hasRaftType(message, raftpb.MsgTimeoutNow) })
		c.callOnLoop(leader, func(p *testProcess) {
			p.client.StepDown("test")
			c.requireNoError(p.proposeEntry(0))
		})
		c.waitUntil("the proposal commits", 2*time.Second, func() bool { return c.getCommittedIndex() == expectedIndex })
		c.commitEntries(3)
	})
}

func TestSnapshotReplacesEntriesThatWaitForApply(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 4<<10)
		leader, slot := c.waitForLeader(), c.listFollowers()[0]
		c.getMachine(slot).StallStage(platform.StageState, 5*time.Second)
		c.proposeEntries(leader, 1000)
		c.world.RunFor(time.Second)
		c.world.Isolate(getNodeID(slot))
		c.proposeEntries(leader, 1000)
		c.world.RunFor(3 * time.Second)
		c.world.Heal()
		c.requireRecovery()
		if installCount := c.getProcess(slot).installCount; installCount < 2 {
			c.failTest("slot %d has installed %d snapshots, expected at least 2", slot, installCount)
		}
	})
}

func TestRequestSnapshotCoversTheAppliedEntry(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.callOnLoop(0, func(p *testProcess) { p.client.RequestSnapshot() })
	c.waitUntil("the snapshot is written", time.Second, func() bool {
		return c.getStatus(0).SnapshotIndex == c.getCommittedIndex()
	})
}

func TestPrepareEntrySuspendsApplyWhileLaterEntriesArePreloaded(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader, slot, firstIndex := c.waitForLeader(), c.listFollowers()[0], c.getCommittedIndex()+1
	var preloadedIndexes []uint64
	var resumeApply func()
	config := &c.getProcess(slot).client.config
	config.NeedsPreload = func() bool { return true }
	config.Preload = func(index uint64, _ []byte) { preloadedIndexes = append(preloadedIndexes, index) }
	config.PrepareEntry = func(_ uint64, _ []byte, resume func()) (isReady bool) {
		isReady, resumeApply = resumeApply != nil, resume
		return isReady
	}
	c.world.RunFor(DefaultHeartbeatInterval)
	c.proposeEntries(leader, 3)
	c.world.RunFor(DefaultHeartbeatInterval)
	if c.getStatus(slot).AppliedIndex >= firstIndex || !slices.Contains(preloadedIndexes, firstIndex+2) {
		c.failTest("slot %d has preloaded %v, and must wait at index %d", slot, preloadedIndexes, firstIndex)
	}
	c.callOnLoop(slot, func(*testProcess) { resumeApply() })
	c.requireRecovery()
}

// withholdingStage keeps the callbacks of PostTo, as a stage does until the end of a long batch.
type withholdingStage struct {
	platform.Stage
	callbacks []func()
}

func (*withholdingStage) Now() time.Duration { return 0 }

func (s *withholdingStage) PostTo(_ platform.StageID, callback func()) {
	s.callbacks = append(s.callbacks, callback)
}

func TestProposalOfAnEarlierTermIsNotAppended(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader, stage := c.waitForLeader(), &withholdingStage{}
	c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.client.NewProposer(stage).Propose(make([]byte, 24), 0, nil)) })
	for term := c.getStatus(leader).Term; c.waitForLeader() != leader || c.getStatus(leader).Term == term; {
		c.callOnLoop(c.waitForLeader(), func(p *testProcess) {
			if !p.client.OfferLeadership(leader, "test") {
				p.client.StepDown("test")
			}
		})
		c.world.RunFor(10 * time.Second)
	}
	expectedIndex := c.getCommittedIndex()
	c.getMachine(leader).PostOn(platform.StageLog, 0, stage.callbacks[0])
	c.world.RunFor(time.Second)
	if index := c.getCommittedIndex(); index != expectedIndex {
		c.failTest("the committed index is %d, expected %d", index, expectedIndex)
	}
}

func TestReadIndexWaitsForTheQueuedEntries(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader := c.waitForLeader()
	var resumeApply func()
	client := c.getProcess(leader).client
	client.config.PrepareEntry = func(_ uint64, _ []byte, resume func()) bool {
		client.config.PrepareEntry, resumeApply = nil, resume
		return false
	}
	c.commitEntries(1)
	waitForResult := c.startRead(leader)
	c.getMachine(leader).Post(100*time.Millisecond, func() { resumeApply() })
	c.requireNoError(waitForResult())
}
