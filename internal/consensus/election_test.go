package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

func TestFirstStart(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newStoppedCluster(t, seed)
		for _, slot := range c.world.Random().Perm(len(allSlots)) {
			c.world.RunFor(time.Duration(c.world.Random().Int64N(int64(2 * time.Second))))
			if c.hasLeader() {
				c.failTest("the group has a leader before all five nodes run")
			}
			c.startNodes(slot)
		}
		c.waitUntil("a leader serves", 400*time.Millisecond, c.hasLeader)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	})
}

// measureFailover returns the time from a fault of the leader to the first commit of its successor.
func measureFailover(c *testCluster, injectFault func(leader int)) time.Duration {
	c.world.RunFor(time.Duration(c.world.Random().Int64N(int64(time.Second))))
	leader, startTime := c.waitForLeader(), c.world.Now()
	term := c.getStatus(leader).Term
	injectFault(leader)
	c.waitUntil("a later leader serves", 10*time.Second, func() bool { return c.hasLeader() && c.getStatus(c.findLeader()).Term > term })
	c.commitEntries(1)
	return c.world.Now() - startTime
}

func TestFailoverTime(t *testing.T) {
	t.Parallel()
	var durations []time.Duration
	for seed := range uint64(20 * *scriptedSeedCount) {
		c := newCluster(t, seed, noSnapshots)
		durations = append(durations, measureFailover(c, func(leader int) { c.world.Isolate(getNodeID(leader)) }))
		durations = append(durations, measureFailover(c, func(leader int) { c.losePower(leader) }))
	}
	slices.Sort(durations)
	t.Logf("%d failovers: median %v, p99 %v, maximum %v", len(durations), durations[len(durations)/2], durations[len(durations)*99/100], slices.Max(durations))
	if slices.Max(durations) > 2*time.Second {
		t.Errorf("a failover took %v, expected at most 2s", slices.Max(durations))
	}
}

// crashDuringReplication leaves the followers with logs of different lengths.
func (c *testCluster) crashDuringReplication(leader int) {
	c.dropMessages(func(simulation.Message) bool { return c.world.Random().IntN(2) == 0 })
	c.proposeEntries(leader, 1)
	c.world.RunFor(time.Millisecond)
	c.crashNodes(leader)
	c.dropMessages(nil)
}

func TestClosedConnectionsStartAnElectionAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20 * *scriptedSeedCount) {
		c := newCluster(t, seed, noSnapshots)
		for range 2 {
			duration := measureFailover(c, c.crashDuringReplication)
			if duration > 150*time.Millisecond {
				t.Errorf("seed %d: the failover took %v, expected at most 150ms", seed, duration)
			}
		}
	}
}

func TestCrashOfASecondNodeDuringTheElectionCostsNoTimeout(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		for offset := 1; offset < platform.GroupSize; offset++ {
			for delay := time.Duration(0); delay < 40*time.Millisecond; delay += 3 * time.Millisecond {
				c := newCluster(t, seed, noSnapshots)
				for _, slot := range allSlots {
					c.setLinkDelays(slot, 2*time.Millisecond)
				}
				duration := measureFailover(c, func(leader int) {
					c.crashDuringReplication(leader)
					c.world.RunFor(delay)
					c.crashNodes((leader + offset) % platform.GroupSize)
				})
				if duration > 250*time.Millisecond {
					t.Errorf("with a crash of the leader's slot + %d after %v, the failover took %v, expected at most 250ms", offset, delay, duration)
				}
			}
		}
	})
}

func TestClosedConnectionsCauseOneElectionOnSlowLinks(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		for _, milliseconds := range []time.Duration{10, 30, 50, 95, 120} {
			c, delay := newCluster(t, seed, noSnapshots), milliseconds*time.Millisecond
			for _, slot := range allSlots {
				c.setLinkDelays(slot, delay)
			}
			term := c.getStatus(c.waitForLeader()).Term
			duration := measureFailover(c, c.crashDuringReplication)
			if elections := c.getStatus(c.findLeader()).Term - term; elections != 1 || duration > 150*time.Millisecond+11*delay {
				t.Errorf("with a delay of %v, the failover took %v and %d elections, expected one", delay, duration, elections)
			}
		}
	})
}

func TestUnreachableLeaderOfAMinorityCausesNoElection(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, followers := c.waitForLeader(), c.listFollowers()
		term := c.getStatus(leader).Term
		c.world.Partition(getNodeIDs(leader), getNodeIDs(followers[:2]...))
		for _, slot := range followers[:2] {
			c.getMachine(slot).CallOn(platform.StageLog, func() { c.getProcess(slot).ReportUnreachable(getNodeID(leader), true) })
		}
		c.requireNever("the term changes", func() bool { return c.getStatus(followers[0]).Term != term || c.findLeader() != leader })
	})
}

func TestPausesCauseNoElection(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, followers := c.waitForLeader(), c.listFollowers()
		term := c.getStatus(leader).Term
		pause := func(duration time.Duration, slots ...int) {
			for _, slot := range slots {
				c.getMachine(slot).Pause()
			}
			c.world.RunFor(duration)
			// The leader resumes last.
			for _, slot := range slots {
				c.getMachine(slot).Resume()
				c.world.RunFor(50 * time.Millisecond)
			}
			c.world.RunFor(2 * time.Second)
		}
		pause(10*time.Second, followers[0], followers[1])
		pause(10*time.Second, append(followers, leader)...)
		pause(700*time.Millisecond, leader)
		c.world.Isolate(getNodeID(followers[0]))
		c.world.RunFor(5 * time.Second)
		c.world.Heal()
		c.requireRecovery()
		if c.getStatus(leader).Term != term {
			c.failTest("the term has changed from %d", term)
		}
	})
}

func TestLeaderThatHearsNobodyIsReplaced(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		duration := measureFailover(c, func(leader int) {
			c.dropMessages(func(message simulation.Message) bool { return message.To.Slot == leader })
		})
		if duration > 3*time.Second {
			t.Errorf("the failover took %v, expected at most 3s", duration)
		}
	})
}

// With asynchronous writes, raft sends MsgVote before the candidate's term is durable. A candidate with
// a stalled disk then wins, sends entry A to one node, crashes, and wins the same term again with B.
func TestCandidateWithStalledDiskCannotWinTermTwice(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		oldLeader, followers := c.waitForLeader(), c.listFollowers()
		candidate, witness := followers[0], followers[1]
		for _, slot := range allSlots {
			c.cannotLead[slot] = slot != candidate
		}
		c.getMachine(candidate).SetDiskStalled(true)
		c.dropMessages(func(message simulation.Message) bool {
			return message.From.Slot == candidate && message.To.Slot != witness && (hasRaftType(message, raftpb.MsgApp) || hasRaftType(message, raftpb.MsgHeartbeat))
		})
		term := c.getStatus(oldLeader).Term + 1
		c.startNodes(oldLeader)
		c.waitUntil("the candidate has the next term", 3*time.Second, func() bool { return c.getStatus(candidate).Term == term })
		c.world.RunFor(50 * time.Millisecond)
		c.callOnLoop(candidate, func(p *testProcess) { _ = p.proposeEntry(0) })
		c.world.RunFor(50 * time.Millisecond)
		for _, slot := range allSlots {
			if slot != candidate && c.getStatus(slot).Term == term {
				c.failTest("slot %d has learned of term %d, which is not durable", slot, term)
			}
		}
		c.crashNodes(candidate)
		c.getMachine(candidate).SetDiskStalled(false)
		c.dropMessages(nil)
		c.startNodes(candidate)
		c.requireRecovery()
	})
}

func TestVotesForEarlierProcessDoNotCount(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	responseCount := 0
	c.dropMessages(func(message simulation.Message) bool {
		if !hasRaftType(message, raftpb.MsgVoteResp) {
			return false
		}
		responseCount++
		envelope := decodeEnvelope(message)
		envelope.RaftMessage.CandidateNonce++
		message.Payload, _ = envelope.MarshalVT()
		c.world.Deliver(message)
		return true
	})
	c.crashNodes(c.waitForLeader())
	c.requireNever("a candidate wins", c.hasLeader)
	if responseCount == 0 {
		t.Error("no vote was cast")
	}
}

func TestStepDownTransfersLeadership(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, followers := c.waitForLeader(), c.listFollowers()
		c.crashNodes(followers[0])
		c.cannotLead[followers[1]], c.cannotLead[followers[3]] = true, true
		c.world.RunFor(time.Second)
		c.callOnLoop(leader, func(p *testProcess) { p.client.StepDown("test") })
		if c.getStatus(leader).Serving {
			c.failTest("the leader still serves during the transfer")
		}
		c.waitUntil("the only suitable peer serves", 100*time.Millisecond, func() bool { return c.findLeader() == followers[2] })
	})
}

func TestFailedTransferResumesServing(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader := c.waitForLeader()
	c.dropMessages(func(message simulation.Message) bool { return hasRaftType(message, raftpb.MsgTimeoutNow) })
	c.callOnLoop(leader, func(p *testProcess) { p.client.StepDown("test") })
	c.waitUntil("the leader serves again", time.Second, func() bool { return c.findLeader() == leader })
	c.commitEntries(1)
}

func TestNodeThatCannotLeadIsFallbackCandidate(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		c.cannotLead = [...]bool{true, true, true, true, true}
		if duration := measureFailover(c, func(leader int) { c.startNodes(leader); c.world.Isolate(getNodeID(leader)) }); duration < 3*DefaultElectionTimeout {
			t.Errorf("a node that cannot lead won after only %v", duration)
		}
		c.world.Heal()
		c.waitForConvergence()
		successor := c.listFollowers()[2]
		c.cannotLead[successor] = false
		c.waitUntil("the node that can lead serves", 500*time.Millisecond, func() bool { return c.findLeader() == successor })
	})
}

func TestLongestLogCampaignsBeforeItsReplay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, noSnapshots)
	leader := c.waitForLeader()
	for range 2 * maxBacklogBytes / maxApplyBytes {
		c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(maxApplyBytes)) })
		c.commitEntries(1)
	}
	c.world.Isolate(getNodeID(leader))
	c.proposeEntries(leader, 1)
	c.world.RunFor(100 * time.Millisecond)
	c.losePower(allSlots...)
	c.world.Heal()
	c.applyDelays[leader] = 100 * time.Millisecond
	c.startNodes(allSlots...)
	c.waitUntil("a leader serves", 1300*time.Millisecond, c.hasLeader)
	if !c.getProcess(leader).node.hasBacklog() {
		c.failTest("slot %d has replayed its log before a peer serves", leader)
	}
	c.applyDelays[leader] = 0
	c.requireRecovery()
}
