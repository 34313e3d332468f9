package consensus

import (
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

// waitForSuccessor requires that lease is invalid at the first moment at which another node than leader serves.
func (c *testCluster) waitForSuccessor(leader int, lease *platform.Lease, timeout time.Duration) {
	c.waitUntil("a later leader serves", timeout, func() (isServing bool) {
		for _, slot := range allSlots {
			isServing = isServing || slot != leader && c.getStatus(slot).Serving
		}
		return isServing
	})
	if lease.IsValid() {
		c.failTest("a later leader serves while slot %d has a valid lease", leader)
	}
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
		c.callOnLoop(leader, func(process *testProcess) { process.client.StepDown() })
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
		c.callOnLoop(leader, func(process *testProcess) { process.client.StepDown() })
		c.waitForSuccessor(leader, lease, 10*time.Second)
	})
}
