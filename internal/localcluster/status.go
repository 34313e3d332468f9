package localcluster

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	pollInterval  = 20 * time.Millisecond
	statusTimeout = 2 * time.Second
)

// GetNodeStatus asks one node for its status. It fails at once if the node is down or paused.
func (c *Cluster) GetNodeStatus(ctx context.Context, id platform.NodeID) (*reprisev1.NodeStatus, error) {
	node, err := c.getNode(id)
	if err != nil {
		return nil, err
	}
	if !node.isRunning() {
		return nil, fmt.Errorf("node %v is down or paused", id)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return reprisev1connect.NewAdminServiceClient(c.httpClient, c.GetBaseURL(id)).GetNodeStatus(ctx, &reprisev1.GetNodeStatusRequest{})
}

// FindLeader waits until a running node of the group serves as leader, and returns it. If a deposed
// leader has not stepped down yet, the higher term wins. It fails when ctx ends.
func (c *Cluster) FindLeader(ctx context.Context, group int) (platform.NodeID, error) {
	nodes, err := c.getGroup(group)
	if err != nil {
		return platform.NodeID{}, err
	}
	for {
		statuses := c.getStatuses(ctx, nodes)
		if slot := findLeaderSlot(statuses); slot != platform.NoSlot {
			return nodes[slot].id, nil
		}
		if !contexttime.Sleep(ctx, pollInterval) {
			return platform.NodeID{}, fmt.Errorf("group %d has no serving leader: %w", group, context.Cause(ctx))
		}
	}
}

// GetRunningFollowers returns the other nodes of leader's group that are neither down nor paused,
// longest uptime first.
func (c *Cluster) GetRunningFollowers(leader platform.NodeID) []platform.NodeID {
	nodes, _ := c.getGroup(leader.Group)
	var followers []platform.NodeID
	var startTimes [platform.GroupSize]time.Time
	for slot, node := range nodes {
		if process, ok := node.getProcess(); ok && !process.isPaused && slot != leader.Slot {
			followers = append(followers, node.id)
			startTimes[slot] = process.startTime
		}
	}
	slices.SortStableFunc(followers, func(a, b platform.NodeID) int { return startTimes[a.Slot].Compare(startTimes[b.Slot]) })
	return followers
}

// WaitUntilReady waits until each group has a serving leader and four voting followers. It fails if a
// node exits unexpectedly meanwhile, or when ctx ends.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	for nodes := range slices.Chunk(c.listNodes(), platform.GroupSize) {
		var description string
		for {
			if exit, ok := c.findUnrecoveredExit(); ok {
				return exit
			}
			statuses := c.getStatuses(ctx, nodes)
			if isGroupReady(statuses) {
				break
			}
			if ctx.Err() == nil {
				description = describeStatuses(statuses)
			}
			if !contexttime.Sleep(ctx, pollInterval) {
				return fmt.Errorf("group %d is not ready (%s): %w", nodes[0].id.Group, description, context.Cause(ctx))
			}
		}
	}
	return nil
}

// ListDownNodes returns the nodes that have no process.
func (c *Cluster) ListDownNodes() (ids []platform.NodeID) {
	for _, node := range c.listNodes() {
		if _, ok := node.getProcess(); !ok {
			ids = append(ids, node.id)
		}
	}
	return ids
}

// WaitUntilCaughtUp waits until a node votes and has applied what the leader had committed one poll
// earlier. With needsHistory, it must also have all finished transactions. It fails when ctx ends.
func (c *Cluster) WaitUntilCaughtUp(ctx context.Context, id platform.NodeID, needsHistory bool) error {
	if _, err := c.getNode(id); err != nil {
		return err
	}
	nodes, _ := c.getGroup(id.Group)
	for commitIndex := uint64(math.MaxUint64); ; {
		statuses := c.getStatuses(ctx, nodes)
		status := statuses[id.Slot]
		if (status.GetRole() == "follower" || status.GetServing()) && status.AppliedIndex >= commitIndex && (status.HistoryComplete || !needsHistory) {
			return nil
		}
		commitIndex = math.MaxUint64
		if slot := findLeaderSlot(statuses); slot != platform.NoSlot {
			commitIndex = statuses[slot].CommitIndex
		}
		if !contexttime.Sleep(ctx, pollInterval) {
			return fmt.Errorf("node %v has not caught up: %w", id, context.Cause(ctx))
		}
	}
}

// findUnrecoveredExit returns the latest unexpected exit of a node that is down.
func (c *Cluster) findUnrecoveredExit() (Exit, bool) {
	for _, exit := range slices.Backward(c.GetUnexpectedExits()) {
		node, _ := c.getNode(exit.Node)
		if _, ok := node.getProcess(); !ok {
			return exit, true
		}
	}
	return Exit{}, false
}

// getStatuses returns one status per node, or nil for a node that did not answer.
func (c *Cluster) getStatuses(ctx context.Context, nodes []*node) []*reprisev1.NodeStatus {
	return mapConcurrently(nodes, func(node *node) *reprisev1.NodeStatus {
		status, _ := c.GetNodeStatus(ctx, node.id)
		return status
	})
}

// findLeaderSlot returns the serving node with the highest term, or platform.NoSlot.
func findLeaderSlot(statuses []*reprisev1.NodeStatus) int {
	leaderSlot := platform.NoSlot
	for slot, status := range statuses {
		if status.GetServing() && (leaderSlot == platform.NoSlot || status.Term > statuses[leaderSlot].Term) {
			leaderSlot = slot
		}
	}
	return leaderSlot
}

func isGroupReady(statuses []*reprisev1.NodeStatus) bool {
	leaderSlot := findLeaderSlot(statuses)
	for slot, status := range statuses {
		if slot != leaderSlot && status.GetRole() != "follower" {
			return false
		}
	}
	return leaderSlot != platform.NoSlot
}

func describeStatuses(statuses []*reprisev1.NodeStatus) string {
	descriptions := make([]string, len(statuses))
	for slot, status := range statuses {
		state := "no answer"
		if status != nil {
			state = strings.TrimSuffix(status.Role+", "+status.Reason, ", ")
		}
		descriptions[slot] = fmt.Sprintf("slot %d: %s", slot, state)
	}
	return strings.Join(descriptions, "; ")
}

// GetBaseURL returns the scheme, host and port of a node's API.
func (c *Cluster) GetBaseURL(id platform.NodeID) string {
	if c.config.Secure {
		return "https://" + c.GetTopology().GetNode(id).Client
	}
	return "http://" + c.GetTopology().GetNode(id).Client
}

func mapConcurrently[Result any](nodes []*node, function func(*node) Result) []Result {
	results := make([]Result, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { results[index] = function(node) })
	}
	calls.Wait()
	return results
}
