package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

// Raft treats a change that it has refused for MaxUnappliedBytes as pending, and replaces the next one by an
// empty entry without an error.
func TestMembershipChangeIsRepeatedAfterRefusal(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, noSnapshots)
	leader, slot := c.waitForLeader(), c.listFollowers()[0]
	term := c.getStatus(leader).Term
	c.dropMessages(func(message simulation.Message) bool { return hasRaftType(message, raftpb.MsgAppResp) })
	c.callOnLoop(leader, func(p *testProcess) {
		for range MaxUnappliedBytes / MaxEntryBytes {
			c.requireNoError(p.proposeEntry(MaxEntryBytes - 24))
		}
	})
	c.wipeDisks(slot)
	c.startNodes(slot)
	c.world.RunFor(700 * time.Millisecond)
	c.dropMessages(nil)
	c.waitUntil("the empty node becomes a learner", 10*time.Second, func() bool { return c.getRaftID(slot) != 0 })
	if actual := c.getStatus(leader).Term; actual != term {
		c.failTest("the term is %d, expected %d", actual, term)
	}
}
