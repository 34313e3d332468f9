package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

// BenchmarkCommit measures one entry from its proposal to its application on all five replicas. The
// figure includes the log's encoding and the simulated network and disks, but no system call.
func BenchmarkCommit(b *testing.B) {
	for _, entryBytes := range []int{100, 64 << 10} {
		b.Run(fmt.Sprint(entryBytes), func(b *testing.B) {
			c := newCluster(b, 1, 4<<20)
			c.world.SetTiming(simulation.Timing{MaxJobDelay: time.Microsecond})
			c.world.SetNetworkConditions(simulation.NetworkConditions{MinDelay: 100 * time.Microsecond, MaxDelay: 100 * time.Microsecond})
			leader := c.waitForLeader()
			b.ReportAllocs()
			for b.Loop() {
				c.callOnLoop(leader, func(p *testProcess) { c.requireNoError(p.proposeEntry(entryBytes)) })
				c.world.RunFor(time.Millisecond)
			}
			c.waitForConvergence()
		})
	}
}

func BenchmarkIdleFlush(b *testing.B) {
	c := newCluster(b, 1, noSnapshots)
	c.callOnLoop(c.waitForLeader(), func(p *testProcess) {
		b.ReportAllocs()
		for b.Loop() {
			p.client.Flush()
		}
	})
}
