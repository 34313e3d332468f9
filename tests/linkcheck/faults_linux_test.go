package linkcheck

import (
	"errors"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// target names the nodes around a fault. followers has a random order.
type target struct{ leader, followers, group, otherLeader, otherGroup []platform.NodeID }

var (
	refusing = linkState{refuses: true}
	dropping = linkState{dropsPackets: true}
	stalling = linkState{stalls: true}
)

var faults = []struct {
	name   string
	inject func(*check, target)
}{
	{"kill-leader", func(c *check, t target) { c.changeNodes(c.nodes.Kill, t.leader) }},
	{"kill-both-leaders", func(c *check, t target) { c.changeNodes(c.nodes.Kill, t.leader, t.otherLeader) }},
	{"kill-leader-and-follower", func(c *check, t target) { c.changeNodes(c.nodes.Kill, t.followers[:1], t.leader) }},
	{"restart-leader", func(c *check, t target) { c.changeNodes(c.nodes.Restart, t.leader) }},
	{"stop-leader", func(c *check, t target) { c.changeNodes(c.nodes.Terminate, t.leader) }},
	{"pause-leader", func(c *check, t target) { c.changeNodes(c.nodes.Pause, t.leader) }},
	{"restart-all", func(c *check, t target) {
		c.changeNodes(c.nodes.Kill, t.group, t.otherGroup)
		c.changeNodes(c.nodes.Restart, t.group, t.otherGroup)
	}},
	{"erase-two", func(c *check, t target) {
		c.changeNodes(c.nodes.Erase, t.followers[:1], t.leader)
		c.changeNodes(c.nodes.Restart, t.followers[:1], t.leader)
	}},
	{"refuse-leader-in-group", func(c *check, t target) { c.network.setBothWays(t.leader, t.followers, refusing) }},
	{"refuse-leader-everywhere", func(c *check, t target) { c.network.setBothWays(t.leader, listNodes(), refusing) }},
	{"refuse-leader-at-two", func(c *check, t target) { c.network.setBothWays(t.leader, t.followers[:2], refusing) }},
	{"refuse-leader-at-three", func(c *check, t target) { c.network.setBothWays(t.leader, t.followers[:3], refusing) }},
	{"refuse-successive-leaders", func(c *check, t target) {
		for range 8 {
			previous := c.findTarget(t.leader[0].Group).leader
			c.network.setBothWays(previous, t.group, refusing)
			time.Sleep(drawDuration(400 * time.Millisecond))
			c.network.setBothWays(t.group, t.group, linkState{})
			c.network.setBothWays(previous, t.group, refusing)
		}
	}},
	{"minority-refused", func(c *check, t target) { c.network.setBothWays(t.group[:2], t.group[2:], refusing) }},
	{"minority-stalled", func(c *check, t target) { c.network.setBothWays(t.group[:2], t.group[2:], stalling) }},
	{"minority-repeatedly", func(c *check, t target) {
		for range 6 {
			group := c.findTarget(t.leader[0].Group).group
			c.network.setBothWays(group[:2], group[2:], refusing)
			time.Sleep(drawDuration(700 * time.Millisecond))
			c.network.setBothWays(group, group, linkState{})
			time.Sleep(drawDuration(500 * time.Millisecond))
		}
	}},
	// The follower whose uncommitted entries are replaced is then needed for a majority.
	{"minority-then-kill", func(c *check, t target) {
		c.network.setBothWays(t.group[:2], t.group[2:], refusing)
		time.Sleep(drawDuration(1500 * time.Millisecond))
		c.changeNodes(c.nodes.Kill, t.group[3:])
		c.network.setBothWays(t.group, t.group, linkState{})
	}},
	{"drop-leader", func(c *check, t target) { c.network.setBothWays(t.leader, listNodes(), dropping) }},
	{"stall-to-leader", func(c *check, t target) { c.network.setOneWay(t.followers, t.leader, stalling) }},
	{"stall-from-leader", func(c *check, t target) { c.network.setOneWay(t.leader, t.followers, stalling) }},
	{"stall-to-leader-then-refuse", func(c *check, t target) {
		c.network.setOneWay(t.followers, t.leader, stalling)
		time.Sleep(drawDuration(200 * time.Millisecond))
		c.network.setBothWays(t.leader, t.followers, refusing)
	}},
	{"relay-drop-leaders", func(c *check, t target) { c.network.setBothWays(t.leader, t.otherLeader, dropping) }},
	{"relay-stall-one-way", func(c *check, t target) { c.network.setOneWay(t.leader, t.otherGroup, stalling) }},
	{"relay-two-hops", func(c *check, t target) {
		c.network.setBothWays(t.leader, t.otherGroup, refusing)
		c.network.setBothWays(t.otherLeader, t.group, dropping)
	}},
	{"relay-with-resets", func(c *check, t target) {
		c.network.setBothWays(t.group, t.otherGroup, linkState{resetProbability: 0.01})
		c.network.setBothWays(t.leader, t.otherLeader, refusing)
	}},
	{"relay-then-kill", func(c *check, t target) {
		c.network.setBothWays(t.leader, t.otherGroup, dropping)
		time.Sleep(4 * time.Second)
		c.changeNodes(c.nodes.Kill, t.followers[:2], t.otherLeader)
	}},
	{"relay-low-bandwidth", func(c *check, t target) {
		c.network.setBothWays(t.group, t.otherGroup, linkState{bytesPerSecond: 50_000})
	}},
	{"separate-groups", func(c *check, t target) { c.network.setBothWays(t.group, t.otherGroup, stalling) }},
	{"reset-randomly", func(c *check, _ target) {
		c.network.setOneWay(listNodes(), listNodes(), linkState{resetProbability: 0.02})
	}},
	{"delay-then-refuse", func(c *check, t target) {
		c.network.setOneWay(listNodes(), listNodes(), linkState{delay: drawDuration(120 * time.Millisecond)})
		time.Sleep(2 * time.Second)
		c.network.setBothWays(t.leader, t.followers, refusing)
	}},
	{"random-links", func(c *check, _ target) {
		for range 60 {
			state := drawElement(linkState{}, linkState{}, linkState{}, refusing, dropping, stalling, linkState{delay: drawDuration(300 * time.Millisecond)})
			c.network.setOneWay(shuffleNodes(listNodes())[:2], shuffleNodes(listNodes())[:4], state)
			time.Sleep(100 * time.Millisecond)
		}
		c.network.setOneWay(listNodes(), listNodes(), linkState{})
	}},
	{"service-throttles", func(c *check, _ target) { c.service.isThrottling.Store(true) }},
	{"service-revokes-tokens", func(c *check, _ target) {
		c.service.delaysTokens.Store(true)
		c.service.tokenGeneration.Add(1)
	}},
	{"backlog", func(c *check, _ target) { c.startBacklog() }},
	{"backlog-then-kill", func(c *check, _ target) {
		c.startBacklog()
		c.changeNodes(c.nodes.Kill, c.findTarget(rand.IntN(groupCount)).leader)
	}},
	{"release-then-refuse", func(c *check, t target) {
		readers := c.releaseReaders()
		c.network.setBothWays(t.group[:2], t.group[2:], refusing)
		readers.verifyResults(c, c.client)
	}},
	{"release-then-kill", func(c *check, t target) {
		readers := c.releaseReaders()
		c.changeNodes(c.nodes.Kill, t.leader, t.otherLeader)
		readers.verifyResults(c, c.client)
	}},
	{"release-then-back-up", func(c *check, _ target) { c.verifyBackup(c.releaseReaders()) }},
	{"overload", func(c *check, _ target) { c.startBurst() }},
	{"overload-then-refuse", func(c *check, t target) {
		c.startBurst()
		time.Sleep(drawDuration(300 * time.Millisecond))
		c.network.setBothWays(t.leader, t.followers, refusing)
	}},
}

func listNodes() (nodes []platform.NodeID) {
	for index := range groupCount * platform.GroupSize {
		nodes = append(nodes, platform.NodeID{Group: index / platform.GroupSize, Slot: index % platform.GroupSize})
	}
	return nodes
}

func shuffleNodes(nodes []platform.NodeID) []platform.NodeID {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (c *check) changeNodes(change func(platform.NodeID) error, nodes ...[]platform.NodeID) {
	for _, node := range slices.Concat(nodes...) {
		testkit.RequireNoError(c.T, change(node))
	}
}

func (c *check) findTarget(group int) target {
	listLeaderFirst := func(group int) []platform.NodeID {
		leader, err := c.nodes.FindLeader(c.ctx, group)
		testkit.RequireNoError(c.T, err)
		return append([]platform.NodeID{leader}, shuffleNodes(c.nodes.GetRunningFollowers(leader))...)
	}
	own, other := listLeaderFirst(group), listLeaderFirst(1-group)
	return target{own[:1], own[1:], own, other[:1], other}
}

// injectFaults injects each selected fault once, recovers from it, and logs the slowest calls.
func (c *check) injectFaults() {
	for _, index := range rand.Perm(len(faults)) {
		fault := faults[index]
		if !regexp.MustCompile(*faultPattern).MatchString(fault.name) {
			continue
		}
		nodes, startTime := c.findTarget(rand.IntN(groupCount)), time.Now()
		c.Logf("%s %s: %v %v", startTime.Format("15:04:05.000"), fault.name, nodes.group, nodes.otherLeader)
		fault.inject(c, nodes)
		time.Sleep(*faultDuration)
		recoveryTime := time.Now()
		c.network.setOneWay(listNodes(), listNodes(), linkState{})
		c.service.isThrottling.Store(false)
		c.service.delaysTokens.Store(false)
		testkit.RequireNoError(c.T, errors.Join(c.nodes.Recover(), c.nodes.WaitUntilReady(c.ctx)))
		c.changeNodes(func(node platform.NodeID) error { return c.nodes.WaitUntilCaughtUp(c.ctx, node, true) }, listNodes())
		c.recordLatency("recovery", recoveryTime)
		time.Sleep(1500 * time.Millisecond)
		c.Logf("    highest latencies: %v", c.takeLatencies())
	}
}
