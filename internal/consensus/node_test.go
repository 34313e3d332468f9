package consensus

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

// noSnapshots is a snapshot interval that no test reaches.
const noSnapshots = 1 << 30

func TestProposeRefusesBadCalls(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader, followers := c.waitForLeader(), c.listFollowers()
	c.callOnLoop(followers[0], func(p *testProcess) {
		if err := p.proposeEntry(0); !errors.Is(err, ErrNotLeader) {
			t.Errorf("a follower's Propose returned %v, expected ErrNotLeader", err)
		}
	})
	c.callOnLoop(leader, func(p *testProcess) {
		for _, size := range []int{0, MaxEntryBytes + 1} {
			if p.client.Propose(make([]byte, size)) == nil {
				t.Errorf("Propose accepted %d bytes", size)
			}
		}
	})
	c.requireRecovery()
}

func TestProposeLimitsUnappliedBytes(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader := c.waitForLeader()
	c.callOnLoop(leader, func(p *testProcess) {
		for range MaxUnappliedBytes / MaxEntryBytes {
			c.requireNoError(p.proposeEntry(MaxEntryBytes - 24))
		}
		if err := p.proposeEntry(0); !errors.Is(err, ErrBusy) {
			t.Errorf("Propose beyond MaxUnappliedBytes returned %v, expected ErrBusy", err)
		}
	})
	c.crashNodes(leader)
}

func TestLargestEntryCommits(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.callOnLoop(c.waitForLeader(), func(p *testProcess) { c.requireNoError(p.proposeEntry(MaxEntryBytes - 24)) })
	c.requireRecovery()
}

// A batch of proposals costs each follower one append, one acknowledgment, one message with the commit
// index and one log write.
func TestBatchCostsThreeMessagesPerFollower(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.world.SetTiming(simulation.Timing{MaxJobDelay: time.Microsecond})
	c.world.SetNetworkConditions(simulation.NetworkConditions{MinDelay: 100 * time.Microsecond, MaxDelay: 100 * time.Microsecond})
	leader, follower := c.waitForLeader(), c.listFollowers()[0]
	messageCount := 0
	c.dropMessages(func(message simulation.Message) bool {
		if hasRaftType(message, raftpb.MsgApp) || hasRaftType(message, raftpb.MsgAppResp) {
			messageCount++
		}
		return false
	})
	c.world.RunFor(time.Second)
	node := c.getProcess(leader).node
	c.waitUntil("a heartbeat is sent", time.Second, func() bool { return node.tickCount%heartbeatTicks == 0 })
	c.world.RunFor(5 * time.Millisecond)

	countOperations := func(proposalCount int) int {
		before := c.getMachine(follower).GetDisk().GetOperationCount()
		messageCount = 0
		c.callOnLoop(leader, func(p *testProcess) {
			for range proposalCount {
				c.requireNoError(p.proposeEntry(0))
			}
		})
		c.world.RunFor(5 * time.Millisecond)
		if !c.isConverged() || messageCount != 3*4 {
			c.failTest("%d proposals took %d messages, expected 12", proposalCount, messageCount)
		}
		return c.getMachine(follower).GetDisk().GetOperationCount() - before
	}
	if single, batch := countOperations(1), countOperations(20); single != batch || single > 3 {
		t.Errorf("1 proposal took %d disk operations and 20 took %d, expected the same log write, sync and marker write", single, batch)
	}
}

func TestFlushBoundsAppliedEntries(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.callOnLoop(c.waitForLeader(), func(p *testProcess) {
		for range 2000 {
			c.requireNoError(p.proposeEntry(0))
		}
	})
	c.requireRecovery()
	follower := c.listFollowers()[0]
	c.startNodes(follower)
	var appliedIndex uint64
	c.waitUntil("the log is replayed", time.Second, func() bool {
		previousIndex := appliedIndex
		appliedIndex = c.getStatus(follower).AppliedIndex
		if appliedIndex-previousIndex >= 2*maxApplyEntries {
			c.failTest("one event applied %d entries", appliedIndex-previousIndex)
		}
		return appliedIndex == c.getCommittedIndex()
	})
}

func TestGetStatusDoesNotAllocate(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	client := c.getProcess(c.waitForLeader()).client
	if count := testing.AllocsPerRun(100, func() { client.GetStatus() }); count != 0 {
		t.Errorf("GetStatus makes %v allocations", count)
	}
}

// startRead returns a function that waits for the result of a read.
func (c *testCluster) startRead(slot int) (waitForResult func() error) {
	var results []error
	c.callOnLoop(slot, func(p *testProcess) { p.checkReadIndex(func(err error) { results = append(results, err) }) })
	return func() error {
		c.waitUntil("the read ends once", 5*time.Second, func() bool { return len(results) == 1 })
		return results[0]
	}
}

func TestReadsShareHeartbeats(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader, heartbeatCount := c.waitForLeader(), 0
	c.dropMessages(func(message simulation.Message) bool {
		if hasRaftType(message, raftpb.MsgHeartbeat) {
			heartbeatCount++
		}
		return false
	})
	var waiters []func() error
	for range 100 {
		waiters = append(waiters, c.startRead(leader))
		c.world.RunFor(time.Microsecond)
	}
	for _, waitForResult := range waiters {
		c.requireNoError(waitForResult())
	}
	if heartbeatCount > 3*4 {
		t.Errorf("100 reads took %d heartbeats, expected at most 3 rounds", heartbeatCount)
	}
	if err := c.startRead(c.listFollowers()[0])(); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a follower's read returned %v, expected ErrNotLeader", err)
	}
}

func TestDeposedLeaderServesNoRead(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		oldLeader := c.waitForLeader()
		c.getMachine(oldLeader).Pause()
		c.world.Isolate(getNodeID(oldLeader))
		c.commitEntries(2)
		c.getMachine(oldLeader).Resume()
		if !c.getStatus(oldLeader).Serving {
			c.failTest("the paused leader already knows that it is deposed")
		}
		if err := c.startRead(oldLeader)(); !errors.Is(err, ErrNotLeader) {
			t.Errorf("the read returned %v, expected ErrNotLeader", err)
		}
	})
}

func TestReadTimesOut(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader := c.waitForLeader()
	// Appends keep the leader in office, but only heartbeats confirm a read.
	c.dropMessages(func(message simulation.Message) bool { return hasRaftType(message, raftpb.MsgHeartbeatResp) })
	waitForResult := c.startRead(leader)
	for range 30 {
		c.commitEntries(1)
		c.world.RunFor(100 * time.Millisecond)
	}
	if err := waitForResult(); !errors.Is(err, ErrReadTimeout) {
		t.Errorf("the read returned %v, expected ErrReadTimeout", err)
	}
	c.dropMessages(nil)
	c.requireNoError(c.startRead(leader)())
}

func TestInvalidMessagesAreIgnored(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	leader, sender := c.waitForLeader(), c.listFollowers()[0]
	node, term := c.getProcess(leader).node, c.getStatus(leader).Term
	encode := func(messageType raftpb.MessageType, modify func(*consensuspb.Envelope)) []byte {
		envelope := &consensuspb.Envelope{Version: protocolVersion, GroupDigest: node.groupDigest, RaftMessage: &consensuspb.RaftMessage{
			Type: int32(messageType), From: getOriginalID(sender), To: []uint64{getOriginalID(leader)}, Term: term + 1,
		}}
		modify(envelope)
		payload, _ := envelope.MarshalVT()
		return payload
	}
	deliver := func(payload []byte) {
		c.world.Deliver(simulation.Message{From: getNodeID(sender), To: getNodeID(leader), Channel: platform.ChannelConsensus, Payload: payload})
		c.world.RunFor(5 * time.Millisecond)
	}
	for _, payload := range [][]byte{
		nil,
		[]byte("not a message"),
		encode(raftpb.MsgHeartbeat, func(e *consensuspb.Envelope) { e.Version++ }),
		encode(raftpb.MsgHeartbeat, func(e *consensuspb.Envelope) { e.GroupDigest++ }),
		encode(raftpb.MsgHeartbeat, func(e *consensuspb.Envelope) { e.RaftMessage.From = 7 }),
		encode(raftpb.MsgHeartbeat, func(e *consensuspb.Envelope) { e.RaftMessage.To[0] += 1 << slotBits }),
		encode(raftpb.MsgProp, func(*consensuspb.Envelope) {}),
		encode(raftpb.MsgHeartbeatResp, func(e *consensuspb.Envelope) { e.RaftMessage.Term, e.RaftMessage.Context = term, []byte{1} }),
		encode(0, func(e *consensuspb.Envelope) { e.RaftMessage, e.ProbeReply = nil, &consensuspb.ProbeReply{} }),
		encode(0, func(e *consensuspb.Envelope) { e.RaftMessage, e.SnapshotReport = nil, &consensuspb.SnapshotReport{} }),
	} {
		deliver(payload)
		if !c.isConverged() || c.getStatus(leader).Term != term {
			c.failTest("payload %x had an effect", payload)
		}
	}
	deliver(encode(raftpb.MsgHeartbeat, func(*consensuspb.Envelope) {}))
	if c.getStatus(leader).Term != term+1 {
		c.failTest("the valid message had no effect")
	}
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader := c.waitForLeader()
		c.getMachine(leader).SetDiskStalled(true)
		c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
		c.waitUntil("another node serves", DefaultDiskStallTimeout+300*time.Millisecond, func() bool { return c.hasLeader() && c.findLeader() != leader })
		c.commitEntries(3)
		c.requireReason(leader, "stalled")
		c.getMachine(leader).SetDiskStalled(false)
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	})
}

func TestFullDisksAcknowledgeNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 4<<10)
		leader, followers := c.waitForLeader(), c.listFollowers()
		fullSlots := []int{leader, followers[0], followers[1]}
		for _, slot := range fullSlots {
			c.getMachine(slot).GetDisk().SetFull(true)
		}
		committedIndex := c.getCommittedIndex()
		c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(0)) })
		c.requireNever("an entry commits on two disks", func() bool { return c.getCommittedIndex() > committedIndex })
		for _, slot := range fullSlots {
			c.requireReason(slot, "no space left on device")
			c.getMachine(slot).GetDisk().SetFull(false)
		}
		c.requireRecovery()
		c.requireOriginalIDs(allSlots...)
	})
}

// damageFirstEntries damages a log that Open has already verified.
func (c *testCluster) damageFirstEntries(slot int) {
	for offset := int64(0); offset < 8<<10; offset += simulation.SectorBytes {
		c.flipByte(slot, ".segment", offset+40)
	}
}

func TestCorruptEntryDuringReplayRebuildsNode(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.commitEntries(20)
	slot := c.listFollowers()[0]
	c.startNodes(slot)
	c.damageFirstEntries(slot)
	c.requireRecovery()
	c.requireOriginalIDs(listOtherSlots(slot)...)
}

func TestLeaderWithCorruptOldEntryTransfersLeadership(t *testing.T) {
	c := newCluster(t, 1, noSnapshots)
	c.commitEntries(20)
	// After a restart, old entries are read from the disk.
	c.startNodes(allSlots...)
	c.requireRecovery()
	leader, slot := c.waitForLeader(), c.listFollowers()[0]
	c.damageFirstEntries(leader)
	c.wipeDisks(slot)
	c.startNodes(slot)
	c.waitUntil("the damaged node is rebuilt", 10*time.Second, func() bool { return c.getMachine(leader).GetLastError() != nil })
	c.requireRecovery()
	c.requireOriginalIDs(listOtherSlots(leader, slot)...)
}
