package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// selectGroups sets groupCount and groups. A removed group is converted unless it is retired, because it still
// serves its outcome stream.
func (c *Cluster) selectGroups(ctx context.Context) {
	c.groupCount, c.groups = max(c.groupCount, c.Router.FetchShardMap(ctx).GetGroupCount()), nil
	announced := c.Router.GetTopology().Groups
	c.groupCount = min(c.groupCount, len(announced))
	for group, addresses := range announced[:c.groupCount] {
		if !addresses.GetIsRetired() {
			c.groups = append(c.groups, group)
		}
	}
}

// callGroups runs invoke concurrently for each of groups, and returns the error of the first that has failed.
func callGroups(groups []int, invoke func(group int) error) error {
	failures := make([]error, len(groups))
	var calls sync.WaitGroup
	for index, group := range groups {
		calls.Go(func() { failures[index] = invoke(group) })
	}
	calls.Wait()
	return cmp.Or(failures...)
}

// checkAnnouncedGroups fails if an earlier format version runs in a group that a resize has yet to add. Such a group has no
// leader that could seal it, and could not reach the others afterwards.
func (c *Cluster) checkAnnouncedGroups(ctx context.Context) error {
	for group := c.groupCount; group < len(c.Router.GetTopology().Groups); group++ {
		if nodes, err := c.queryNodes(ctx, []int{group}); err != nil || nodes.containsStatus(isBridge) {
			return reprisev1.NewError(rpc.FailedPrecondition, "the nodes of group %d run, but no resize has added it yet; finish that with "+
				"'%s cluster resize', or stop them and empty their data directories", group, buildinfo.Bridge6.Name)
		}
	}
	return nil
}

// checkLeaders fails if a group has data that the present format version cannot hold, or knows of further groups.
func (c *Cluster) checkLeaders(ctx context.Context) error {
	groups := make(groupStatuses, c.groupCount)
	err := callGroups(c.groups, func(group int) (err error) {
		groups[group], err = c.queryLeader(ctx, group)
		return err
	})
	var obstacles []string
	for _, status := range groups {
		obstacles = append(obstacles, status.GetObstacles()...)
	}
	switch {
	case err != nil:
		return err
	case len(obstacles) > 0:
		return reprisev1.NewError(rpc.FailedPrecondition, "the cluster cannot be converted yet:\n  %s", strings.Join(obstacles, "\n  "))
	case c.raiseGroupCount(groups):
		return errInterrupted
	}
	return nil
}

// groupStatuses has the answer of each group's leader. It is indexed by group, and has nil for a retired one.
type groupStatuses []*reprisev1.UpgradeStatus

// raiseGroupCount reports whether a status has a stream to a group that selectGroups has missed. The node that it has asked may
// lag, and a move may have added groups since.
func (c *Cluster) raiseGroupCount(groups groupStatuses) bool {
	for _, status := range groups {
		c.groupCount = max(c.groupCount, len(status.GetSentChunks()))
	}
	return c.groupCount > len(groups)
}

// describeUnsettledWork returns "" if the groups can be converted. It requires that raiseGroupCount returns false.
func (g groupStatuses) describeUnsettledWork() string {
	hasStreams := func(group int) bool { return g[group] != nil && !slices.Contains(g[0].RemovedGroups, uint32(group)) }
	for group, status := range g {
		if work := status.GetUnsettledWork(); work != "" {
			return fmt.Sprintf("group %d has %s", group, work)
		}
		for receiver, sentCount := range status.GetSentChunks() {
			if received := g[receiver].GetReceivedChunks(); hasStreams(group) && hasStreams(receiver) && (group >= len(received) || received[group] != sentCount) {
				return fmt.Sprintf("group %d has undelivered messages for group %d", group, receiver)
			}
		}
	}
	return ""
}
