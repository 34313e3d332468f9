package upgrade

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

const nodeTimeout = time.Second

var errAborted = reprisev1.NewError(rpc.FailedPrecondition, "another command has aborted or replaced this upgrade")

// nodeStatuses has the slots of each group that is converted. It has nil for a node that has not answered.
type nodeStatuses map[int]*[platform.GroupSize]*reprisev1.UpgradeStatus

func isBridge(status *reprisev1.UpgradeStatus) bool {
	return status != nil && status.MaxFormatVersion < formatversion.Latest
}

func isCommitted(status *reprisev1.UpgradeStatus) bool {
	return status.GetPhase() == phaseCommitted || status.GetActiveFormatVersion() >= formatversion.Latest ||
		formatversion.GetConvertedVersion(status.GetCommit().GetConvertedHashes()...) >= formatversion.Latest
}

// listNodes returns the nodes of groups, in the order of groups and slots.
func listNodes(groups []int) (ids []platform.NodeID) {
	for _, group := range groups {
		for slot := range platform.GroupSize {
			ids = append(ids, platform.NodeID{Group: group, Slot: slot})
		}
	}
	return ids
}

func (n nodeStatuses) countStatuses(matches func(*reprisev1.UpgradeStatus) bool) (count int) {
	for _, statuses := range n {
		for _, status := range statuses {
			if status != nil && matches(status) {
				count++
			}
		}
	}
	return count
}

func (n nodeStatuses) containsStatus(matches func(*reprisev1.UpgradeStatus) bool) bool {
	return n.countStatuses(matches) > 0
}

func (n nodeStatuses) countAnswers() int {
	return n.countStatuses(func(*reprisev1.UpgradeStatus) bool { return true })
}

func (n nodeStatuses) isCommitted() bool { return n.containsStatus(isCommitted) }

// findLatestAttempt returns the most advanced status of group 0. Within an attempt, phaseServing is the last phase.
func (n nodeStatuses) findLatestAttempt() *reprisev1.UpgradeStatus {
	latest := &reprisev1.UpgradeStatus{}
	for _, status := range n[0] {
		isLaterPhase := status.GetAttempt() == latest.Attempt && latest.Phase != phaseServing && status.GetPhase() != phaseDraining
		if status.GetAttempt() > latest.Attempt || isLaterPhase {
			latest = status
		}
	}
	return latest
}

// queryNodes fails for an answer that a repetition would not change.
func (c *Cluster) queryNodes(ctx context.Context, groups []int) (nodeStatuses, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	nodes, ids := nodeStatuses{}, listNodes(groups)
	for _, group := range groups {
		nodes[group] = new([platform.GroupSize]*reprisev1.UpgradeStatus)
	}
	failures := make([]error, len(ids))
	var calls sync.WaitGroup
	for index, id := range ids {
		calls.Go(func() {
			status, err := routing.GetNodeClient(c.Router, id, reprisev1connect.NewUpgradeServiceClient).
				GetUpgradeStatus(ctx, &reprisev1.GetUpgradeStatusRequest{FormatVersion: formatversion.Latest})
			switch code := connect.CodeOf(err); {
			case code == connect.CodeUnauthenticated, code == connect.CodePermissionDenied:
				failures[index] = rpc.DecodeError(err)
			case code == connect.CodeUnimplemented, code == connect.CodeNotFound, err == nil && status.MaxFormatVersion < formatversion.Previous:
				failures[index] = reprisev1.NewError(rpc.FailedPrecondition, "node %v has a format version below %d; restart every node with this "+
					"release, and run '%s cluster upgrade --to %[2]d' first; see docs/upgrade.md", id, formatversion.Previous, buildinfo.Bridge6.Name)
			case isBridge(status) && !status.HasSuccessor:
				failures[index] = reprisev1.NewError(rpc.FailedPrecondition, "node %v runs an earlier release; restart it with this one", id)
			default:
				nodes[id.Group][id.Slot] = status
			}
		})
	}
	calls.Wait()
	return nodes, cmp.Or(failures...)
}

// waitUntilPrepared waits until the upgrade is committed, or a majority of every group runs the bridge.
func (c *Cluster) waitUntilPrepared(ctx context.Context) (nodeStatuses, error) {
	for reportedGroup := -1; ; {
		c.selectGroups(ctx)
		nodes, err := c.queryNodes(ctx, c.groups)
		if nodes.isCommitted() {
			return nodes, nil
		}
		index := slices.IndexFunc(c.groups, func(group int) bool {
			return nodeStatuses{group: nodes[group]}.countStatuses(func(s *reprisev1.UpgradeStatus) bool {
				return s.ActiveFormatVersion == formatversion.Previous
			}) < platform.Majority
		})
		if err != nil || index < 0 {
			return nodes, err
		}
		group := c.groups[index]
		awaited := fmt.Sprintf("a majority of group %d on the bridge", group)
		if !c.Router.GetShardMap().HasGroup(group) {
			awaited += fmt.Sprintf(", or for 'reprise cluster retire %d'", group)
		}
		if group != reportedGroup && ctx.Err() == nil {
			reportedGroup = group
			c.reportProgress("Waiting for %s.", awaited)
		}
		if !contexttime.Sleep(ctx, 5*pollInterval) {
			return nil, reprisev1.NewError(rpc.Unavailable, "the upgrade still waits for %s", awaited)
		}
	}
}

// waitUntilConverted returns the hash that a majority of each group has converted. A node without it has to rebuild itself
// after the commit, so the other nodes get as much time again as the majorities have needed.
func (c *Cluster) waitUntilConverted(ctx context.Context) ([]uint64, error) {
	startTime, endTime := time.Now(), time.Time{}
	for {
		nodes, err := c.queryNodes(ctx, c.groups)
		if err != nil || nodes.isCommitted() {
			return nil, err
		}
		if latest := nodes.findLatestAttempt(); latest.Attempt > c.attempt || latest.Attempt == c.attempt && latest.Phase == phaseServing {
			return nil, errAborted
		}
		hashes, awaitedGroup := make([]uint64, c.groupCount), -1
		for _, group := range slices.Backward(c.groups) {
			hashes[group], err = nodes.findConvertedHash(group, c.attempt)
			if err != nil {
				return nil, err
			} else if hashes[group] == 0 {
				awaitedGroup = group
			}
		}
		if awaitedGroup < 0 && endTime.IsZero() {
			endTime = time.Now().Add(max(minorityTimeout, time.Since(startTime)))
		}
		isConverting := func(s *reprisev1.UpgradeStatus) bool { return isBridge(s) && s.ConvertedHash == 0 && s.Failure == "" }
		if awaitedGroup < 0 && (!nodes.containsStatus(isConverting) || time.Now().After(endTime)) {
			c.runningCount = nodes.countAnswers()
			return hashes, nil
		}
		if !contexttime.Sleep(ctx, pollInterval) {
			return nil, reprisev1.NewError(rpc.Unavailable, "the nodes of group %d have not finished the conversion", max(0, awaitedGroup))
		}
	}
}

// findConvertedHash returns zero while a majority of group may still convert to one hash.
func (n nodeStatuses) findConvertedHash(group int, attempt uint64) (uint64, error) {
	counts, highestCount, pendingCount, failure := map[uint64]int{}, 0, 0, ""
	for slot, status := range n[group] {
		switch hash := status.GetConvertedHash(); {
		case status.GetFailure() != "":
			failure = fmt.Sprintf("node %d/%d: %s", group, slot, status.Failure)
		case hash == 0 || status.Attempt != attempt:
			pendingCount++
		case counts[hash]+1 == platform.Majority:
			return hash, nil
		default:
			counts[hash]++
			highestCount = max(highestCount, counts[hash])
		}
	}
	if highestCount+pendingCount < platform.Majority {
		return 0, reprisev1.NewError(rpc.FailedPrecondition, "no majority of group %d can convert its state: %s", group, cmp.Or(failure, "the results differ"))
	}
	return 0, nil
}
