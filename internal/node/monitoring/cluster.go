package monitoring

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/monitoring/activity"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// nodeWaitLimit is how long a status waits for a node. It exceeds loopWaitLimit plus diskWaitLimit, so that a
	// node whose loop is stuck is not reported as unreachable.
	nodeWaitLimit = 800 * time.Millisecond
	// silentNodeWaitLimit applies instead to a node whose last request, at most nodeTimeout ago, failed after
	// nodeWaitLimit or later. A silent node therefore delays only the first of a series of polls.
	silentNodeWaitLimit = 20 * time.Millisecond
	// nodeTimeout ends a request, which continues in the background after the wait limit.
	nodeTimeout = 3 * time.Second
	// maxActivityEpoch keeps an epoch exact in JavaScript. Epochs are random, because nodes can start in the same microsecond.
	maxActivityEpoch = 1 << 52
)

// reportReader requests the report of one node.
type reportReader func(context.Context, platform.NodeID) (*reprisev1.NodeReport, error)

// clusterMonitor collects the reports of all nodes, and only while somebody asks for them.
type clusterMonitor struct {
	epoch       int64
	getTopology func() *reprisev1.Topology
	read        reportReader
	// confirmShardMap, unless nil, reports whether it has brought the result of getTopology up to date.
	confirmShardMap func(context.Context) bool

	mutex  sync.Mutex
	groups []*groupMonitor
}

// groupMonitor turns the counts of five processes, which restart and become unreachable, into counts that never decrease.
type groupMonitor struct {
	cluster *clusterMonitor
	group   int
	nodes   [platform.GroupSize]probe[nodeAnswer]

	mutex sync.Mutex
	// total is the sum of the increases between consecutive reports of each node. counted holds the latest ones,
	// and nil for a node that the last status lacked.
	total   *reprisev1.Activity
	counted [platform.GroupSize]*reprisev1.NodeReport
}

// nodeAnswer has a report with a state, or an error.
type nodeAnswer struct {
	report   *reprisev1.NodeReport
	err      error
	isSilent bool
}

func newClusterMonitor(getTopology func() *reprisev1.Topology, read reportReader) *clusterMonitor {
	return &clusterMonitor{epoch: 1 + rand.Int64N(maxActivityEpoch), getTopology: getTopology, read: read}
}

// listGroups returns the monitors of the groups that are announced and not retired.
func (c *clusterMonitor) listGroups() []*groupMonitor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addresses := c.getTopology().Groups
	for group := len(c.groups); group < len(addresses); group++ {
		g := &groupMonitor{cluster: c, group: group, total: activity.New()}
		for slot := range g.nodes {
			g.nodes[slot].read = func() nodeAnswer { return g.requestReport(c.read, slot) }
			g.nodes[slot].getWaitLimit = getNodeWaitLimit
		}
		c.groups = append(c.groups, g)
	}
	return slices.DeleteFunc(slices.Clone(c.groups), func(g *groupMonitor) bool { return addresses[g.group].GetIsRetired() })
}

func getNodeWaitLimit(last nodeAnswer, age time.Duration) (time.Duration, bool) {
	if last.isSilent && age < nodeTimeout {
		return silentNodeWaitLimit, true
	}
	return nodeWaitLimit, true
}

func (g *groupMonitor) requestReport(read reportReader, slot int) nodeAnswer {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), nodeTimeout)
	defer cancel()
	report, err := read(ctx, platform.NodeID{Group: g.group, Slot: slot})
	if err != nil {
		return nodeAnswer{err: rpc.DecodeError(err), isSilent: time.Since(startTime) >= nodeWaitLimit}
	}
	if report.State == nil {
		return nodeAnswer{err: errors.New("the report has no state")}
	}
	g.countActivity(slot, report)
	return nodeAnswer{report: report}
}

// countActivity gets the reports of one slot in order, because a probe has one read in progress.
func (g *groupMonitor) countActivity(slot int, report *reprisev1.NodeReport) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch previous := g.counted[slot]; {
	case previous == nil:
		// The first report is the baseline. Adding it would look like a burst.
	case previous.State.StartTimeMicros == report.State.StartTimeMicros:
		activity.AddIncrease(g.total, previous.Activity, report.Activity)
	default:
		activity.AddIncrease(g.total, nil, report.Activity)
	}
	g.counted[slot] = report
}

func (g *groupMonitor) getReport() *reprisev1.GroupReport {
	var answers [platform.GroupSize]nodeAnswer
	var requests sync.WaitGroup
	for slot := range g.nodes {
		requests.Go(func() {
			var delay time.Duration
			answers[slot], delay = g.nodes[slot].getValue()
			if delay > 0 && !answers[slot].isSilent {
				answers[slot] = nodeAnswer{err: fmt.Errorf("no answer for %v", delay.Round(100*time.Millisecond))}
			}
		})
	}
	requests.Wait()
	report := assessGroup(g.group, g.cluster.getTopology().Groups[g.group].Addresses, answers)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for slot, answer := range answers {
		if answer.report == nil {
			// What the node has done since its last report would otherwise be dated to the moment of its return.
			g.counted[slot] = nil
		}
	}
	report.Activity = activity.Clone(g.total)
	return report
}

// countServingGroups returns the first group that is only announced. An old shard map would hide a group that has failed.
func (c *clusterMonitor) countServingGroups() int {
	getCount := func() int { return cmp.Or(int(c.getTopology().ShardMap.GetGroupCount()), len(c.getTopology().Groups)) }
	if getCount() < len(c.getTopology().Groups) && c.confirmShardMap != nil && c.confirmShardMap(context.Background()) {
		return getCount()
	}
	return len(c.getTopology().Groups)
}

func (c *clusterMonitor) getStatus() *reprisev1.ClusterStatus {
	groups := c.listGroups()
	status := &reprisev1.ClusterStatus{
		ClusterId: c.getTopology().ClusterId, TimeMicros: time.Now().UnixMicro(), ActivityEpoch: c.epoch + int64(len(groups)), Activity: activity.New(),
		BucketBoundsMicros: activity.BucketBoundsMicros, Groups: make([]*reprisev1.GroupReport, len(groups)),
	}
	var requests sync.WaitGroup
	var groupCount int
	requests.Go(func() { groupCount = c.countServingGroups() })
	for index, group := range groups {
		requests.Go(func() { status.Groups[index] = group.getReport() })
	}
	requests.Wait()
	for _, group := range status.Groups {
		activity.AddIncrease(status.Activity, nil, group.Activity)
	}
	// A group that a resize has only announced serves nothing, and its machines may never start.
	isAnnounced := func(group *reprisev1.GroupReport) bool { return int(group.Group) >= groupCount }
	status.Groups = slices.DeleteFunc(status.Groups, func(group *reprisev1.GroupReport) bool {
		return isAnnounced(group) && !slices.ContainsFunc(group.Replicas, func(replica *reprisev1.ReplicaReport) bool { return replica.State != nil })
	})
	reportDifferentEndpoints(status.Groups)
	reportDifferentConfigurations(status.Groups)
	for _, group := range status.Groups {
		health := group.Health
		if isAnnounced(group) {
			health = min(health, reprisev1.Health_HEALTH_DEGRADED)
		}
		status.Health = max(status.Health, health)
	}
	return status
}
