package bankcheck

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// faults each affect the leader of a group.
var faults = []struct {
	name   string
	inject func(*localcluster.Cluster, platform.NodeID) error
}{
	{"kill", (*localcluster.Cluster).Kill},
	{"pause", (*localcluster.Cluster).Pause},
	{"stop gracefully", (*localcluster.Cluster).Terminate},
	{"isolate", func(nodes *localcluster.Cluster, leader platform.NodeID) error {
		var slots []int
		for offset := range platform.GroupSize {
			slots = append(slots, (leader.Slot+offset)%platform.GroupSize)
		}
		return nodes.Partition(leader.Group, [][]int{slots[:2], slots[2:]})
	}},
	{"kill the group of", func(nodes *localcluster.Cluster, leader platform.NodeID) (err error) {
		for slot := range platform.GroupSize {
			err = errors.Join(err, nodes.Kill(platform.NodeID{Group: leader.Group, Slot: slot}))
		}
		return err
	}},
}

// injectFaults injects every fault once, in random order, and recovers from each.
func (c *check) injectFaults(random *rand.Rand) {
	for _, index := range random.Perm(len(faults)) {
		leader, err := c.nodes.FindLeader(c.ctx, random.IntN(groupCount))
		testkit.RequireNoError(c.T, err)
		c.Logf("%s: %s node %v", time.Now().Format(time.StampMilli), faults[index].name, leader)
		testkit.RequireNoError(c.T, faults[index].inject(c.nodes, leader))
		time.Sleep(drawDuration(random, 3*time.Second))
		testkit.RequireNoError(c.T, errors.Join(c.nodes.Recover(), c.nodes.WaitUntilReady(c.ctx)))
		time.Sleep(time.Second)
	}
}
