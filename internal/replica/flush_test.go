package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// After a failed read of the data store, the Leader's state can hold a wrong answer, so nothing may leave it.
func TestStoppedReplicaDoesNotFlushLeader(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		result := simulator.Run(simulator.Options{Seed: 1}, func(c *simulator.Cluster) {
			c.World.RunFor(100 * time.Millisecond)
			leader, hasProposed := c.WaitForLeader(0), false
			leader.Call(func() {
				replica := leader.GetReplica()
				replica.RequestEntry()
				if isStopped {
					replica.StopWithError(errors.New("injected read error"))
				}
				c.Hooks.OnProposal = func(node *simulator.Node, _ *enginepb.Entry) { hasProposed = hasProposed || node == leader }
			})
			c.World.RunFor(20 * time.Millisecond)
			c.Hooks.OnProposal = nil
			if hasProposed == isStopped {
				t.Errorf("with isStopped = %t, Flush results in hasProposed = %t", isStopped, hasProposed)
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
}
