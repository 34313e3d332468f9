package countercheck

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/tests/countercheck/schema"
)

// faults may leave nodes down, paused or isolated.
var faults = []struct {
	name   string
	inject func(*check)
}{
	{"kill a leader", func(c *check) { c.failNodes(c.nodes.Kill, c.drawLeader()) }},
	{"pause a leader", func(c *check) { c.failNodes(c.nodes.Pause, c.drawLeader()) }},
	{"stop a leader", func(c *check) { c.failNodes(c.nodes.Terminate, c.drawLeader()) }},
	{"isolate a leader", func(c *check) { c.failNodes(c.isolateNode, c.drawLeader()) }},
	{"kill all leaders", func(c *check) { c.failNodes(c.nodes.Kill, c.listLeaders()...) }},
	{"isolate all leaders", func(c *check) { c.failNodes(c.isolateNode, c.listLeaders()...) }},
	{"kill a group", func(c *check) { c.failNodes(c.nodes.Kill, listNodes(c.drawLeader().Group)...) }},
	{"pause a group", func(c *check) { c.failNodes(c.nodes.Pause, listNodes(c.drawLeader().Group)...) }},
	{"kill all nodes", func(c *check) { c.failNodes(c.nodes.Kill, listNodes(c.listGroups()...)...) }},
	{"delay leaders", (*check).delayLeaders},
	{"move", (*check).moveHotKeys},
	{"move and kill a leader", func(c *check) {
		leader := c.drawLeader()
		c.moveKey(drawKey(), "--no-wait")
		time.Sleep(rand.N(100 * time.Millisecond))
		c.failNodes(c.nodes.Kill, leader)
	}},
	{"resize", func(c *check) {
		for _, count := range []int{groupCount + 1, groupCount} {
			_, err := c.nodes.Resize(c.ctx, count)
			testkit.RequireNoError(c, err)
		}
	}},
	{"restore a backup", (*check).restoreBackup},
	{"restore the archive", (*check).restoreArchive},
}

// injectFaults injects every selected fault once, in random order, and recovers from each.
func (c *check) injectFaults() {
	for _, index := range rand.Perm(len(faults)) {
		if !regexp.MustCompile(*faultPattern).MatchString(faults[index].name) {
			continue
		}
		time.Sleep(time.Second)
		start := time.Now()
		c.Logf("%s: %s", start.Format(time.StampMilli), faults[index].name)
		faults[index].inject(c)
		testkit.RequireNoError(c, errors.Join(c.nodes.Recover(), c.nodes.WaitUntilReady(c.ctx)))
		c.awaitMoves()
		c.updateRecord(func() { c.faultIntervals = append(c.faultIntervals, interval{start, time.Now()}) })
	}
	time.Sleep(time.Second)
}

func (c *check) failNodes(fail func(platform.NodeID) error, nodes ...platform.NodeID) {
	for _, node := range nodes {
		testkit.RequireNoError(c, fail(node))
	}
	time.Sleep(rand.N(3 * time.Second))
}

// isolateNode leaves the node reachable for clients and for the other groups.
func (c *check) isolateNode(node platform.NodeID) error {
	var slots []int
	for offset := range platform.GroupSize {
		slots = append(slots, (node.Slot+offset)%platform.GroupSize)
	}
	return c.nodes.Partition(node.Group, [][]int{slots[:1], slots[1:]})
}

// delayLeaders pauses them for about the lifetime of an intent, which causes no election.
func (c *check) delayLeaders() {
	leaders := c.listLeaders()
	for range 30 {
		leader := leaders[rand.IntN(len(leaders))]
		testkit.RequireNoError(c, c.nodes.Pause(leader))
		time.Sleep(rand.N(200 * time.Millisecond))
		testkit.RequireNoError(c, c.nodes.Resume(leader))
		time.Sleep(rand.N(50 * time.Millisecond))
	}
}

func (c *check) moveHotKeys() {
	for _, key := range []string{fullKey, getHotKey(0), getHotKey(0), getHotKey(0), drawKey()} {
		c.moveKey(key)
	}
}

func (c *check) moveKey(key string, options ...string) {
	shardMap, shard := c.getShardMap(), keyspace.GetShard(keyspace.NewAddress(keyspace.Counter, schema.Counter, key))
	for _, index := range rand.Perm(groupCount) {
		if target := shardMap.ListGroups()[index]; target != shardMap.GetGroup(shard) {
			c.runOnCluster(append([]string{"cluster", "move", fmt.Sprint(shard), fmt.Sprint(target)}, options...)...)
			return
		}
	}
}

func (c *check) awaitMoves() {
	testkit.WaitUntil(c, "the moves have ended", func() bool {
		placement, err := c.clients[0].GetPlacement(c.ctx)
		return err == nil && placement.Target == nil
	})
}

func (c *check) getShardMap() *keyspace.ShardMap {
	placement, err := c.clients[0].GetPlacement(c.ctx)
	testkit.RequireNoError(c, err)
	shardMap, err := keyspace.DecodeShardMap(placement.ShardMap)
	testkit.RequireNoError(c, err)
	return shardMap
}

func (c *check) listGroups() []int { return c.getShardMap().ListGroups() }

func (c *check) listLeaders() (leaders []platform.NodeID) {
	for _, group := range c.listGroups() {
		leader, err := c.nodes.FindLeader(c.ctx, group)
		testkit.RequireNoError(c, err)
		leaders = append(leaders, leader)
	}
	return leaders
}

func (c *check) drawLeader() platform.NodeID { return c.listLeaders()[rand.IntN(groupCount)] }

func listNodes(groups ...int) (nodes []platform.NodeID) {
	for _, group := range groups {
		for slot := range platform.GroupSize {
			nodes = append(nodes, platform.NodeID{Group: group, Slot: slot})
		}
	}
	return nodes
}
