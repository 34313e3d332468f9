package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

// waitForLease returns the leader and its lease, after the grants that each node assumes at its start have expired.
func (c *testCluster) waitForLease() (int, *platform.Lease) {
	c.world.RunFor(2 * time.Second)
	leader := c.waitForLeader()
	lease := c.getProcess(leader).client.GetLease()
	c.waitUntil("the lease is valid", time.Second, lease.IsValid)
	return leader, lease
}

// waitForSuccessor requires that lease is invalid at the first moment at which another node than leader serves with an
// exclusive lease.
func (c *testCluster) waitForSuccessor(leader int, lease *platform.Lease, timeout time.Duration) {
	c.waitUntil("a later leader serves with an exclusive lease", timeout, func() bool {
		return slices.ContainsFunc(allSlots, func(slot int) bool {
			return slot != leader && c.getStatus(slot).Serving && c.getProcess(slot).client.GetLease().IsExclusive()
		})
	})
	if lease.IsValid() {
		c.failTest("a later leader has an exclusive lease while slot %d has a valid one", leader)
	}
}

func (c *testCluster) setLinkDelays(slot int, delay time.Duration) {
	for _, peer := range allSlots {
		c.world.SetLinkDelay(getNodeID(slot), getNodeID(peer), delay)
		c.world.SetLinkDelay(getNodeID(peer), getNodeID(slot), delay)
	}
}

// disconnectLeader makes the followers take a running leader for dead.
func (c *testCluster) disconnectLeader(leader int) {
	c.world.ReportUnreachable(getNodeID(leader))
	c.world.Isolate(getNodeID(leader))
}

func TestLeaseLastsWhileTheLeaderHasAMajority(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, lease := c.waitForLease()
		c.crashNodes(c.listFollowers()[0])
		c.requireNever("the lease expires", func() bool { return !lease.IsValid() })
		c.world.Isolate(getNodeID(leader))
		c.waitForSuccessor(leader, lease, 10*time.Second)
	})
}

func TestHandoverDoesNotWaitForTheLease(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		c.crashNodes(c.listFollowers()[0])
		leader, lease := c.waitForLease()
		c.callOnLoop(leader, func(process *testProcess) { process.client.StepDown("test") })
		c.waitForSuccessor(leader, lease, 200*time.Millisecond)
	})
}

func TestSuccessorWaitsForTheLeaseOfALeaderThatMissesItsHandover(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, lease := c.waitForLease()
		isTransferring := false
		c.dropMessages(func(message simulation.Message) bool {
			isTransferring = isTransferring || hasRaftType(message, raftpb.MsgTimeoutNow)
			return isTransferring && message.To == getNodeID(leader)
		})
		c.callOnLoop(leader, func(process *testProcess) { process.client.StepDown("test") })
		c.waitForSuccessor(leader, lease, 10*time.Second)
	})
}

func TestClosedConnectionsDoNotShortenALease(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, lease := c.waitForLease()
		c.disconnectLeader(leader)
		c.waitUntil("a later leader serves", 200*time.Millisecond, func() bool { return c.findLeader() != leader })
		if !lease.IsValid() {
			c.failTest("the lease of slot %d has ended before its successor serves", leader)
		}
		c.waitForSuccessor(leader, lease, 900*time.Millisecond)
	})
}

func TestLeaseGrowsWithTheRoundTrip(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		for _, restartsVoters := range []bool{false, true} {
			c := newCluster(t, seed, noSnapshots)
			leader, lease := c.waitForLease()
			followers := c.listFollowers()
			for _, delay := range []time.Duration{200 * time.Millisecond, 440 * time.Millisecond, 190 * time.Millisecond} {
				c.setLinkDelays(leader, delay)
				c.world.RunFor(3 * time.Second)
				c.requireNever("the lease expires", func() bool { return !lease.IsValid() })
			}
			c.disconnectLeader(leader)
			if restartsVoters {
				c.startNodes(followers...)
			}
			c.waitForSuccessor(leader, lease, 3*time.Second)
		}
	})
}

// Restarted voters need about a second for an election. A lease outlasts that if it is requested for slow links and confirmed over fast ones.
func TestRestartedVotersAssumeTheLongestLease(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, noSnapshots)
		leader, lease := c.waitForLease()
		followers := c.listFollowers()
		c.setLinkDelays(leader, 190*time.Millisecond)
		c.world.RunFor(3 * time.Second)
		c.setLinkDelays(leader, 0)
		c.world.RunFor(200 * time.Millisecond)
		c.disconnectLeader(leader)
		c.startNodes(followers...)
		c.waitForSuccessor(leader, lease, 3*time.Second)
	})
}
