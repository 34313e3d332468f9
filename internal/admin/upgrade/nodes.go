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

// nodeStatuses is indexed by group and slot. It has nil for a node that has not answered.
type nodeStatuses [][platform.GroupSize]*reprisev1.UpgradeStatus

func isBridge(status *reprisev1.UpgradeStatus) bool {
	return status != nil && status.MaxFormatVersion < formatversion.Latest
}

func isCommitted(status *reprisev1.UpgradeStatus) bool {
	return status.GetPhase() == phaseCommitted || status.GetActiveFormatVersion() >= formatversion.Latest ||
		formatversion.GetConvertedVersion(status.GetCommit().GetConvertedHashes()...) >= formatversion.Latest
}

// getNodeID returns the node with index in the order of groups and slots.
func getNodeID(index int) platform.NodeID {
	return platform.NodeID{Group: index / platform.GroupSize, Slot: index % platform.GroupSize}
}

func newEarlierReleaseError(id platform.NodeID) error {
	return reprisev1.NewError(rpc.FailedPrecondition, "node %v runs an earlier release; restart it with this one", id)
}

// removeOutdatedBridges removes the nodes that have missed an earlier upgrade, whose attempts are unrelated to this one.
func (n nodeStatuses) removeOutdatedBridges() {
	if !n.containsStatus(func(s *reprisev1.UpgradeStatus) bool {
		return s.GetActiveFormatVersion() == buildinfo.Bridge5.FormatVersion
	}) {
		return
	}
	for group := range n {
		for slot, status := range n[group] {
			if status.GetMaxFormatVersion() < buildinfo.Bridge5.FormatVersion {
				n[group][slot] = nil
			}
		}
	}
}

func (n nodeStatuses) containsStatus(matches func(*reprisev1.UpgradeStatus) bool) bool {
	return slices.ContainsFunc(n, func(group [platform.GroupSize]*reprisev1.UpgradeStatus) bool {
		return slices.ContainsFunc(group[:], matches)
	})
}

func (n nodeStatuses) countAnswers() (count int) {
	for _, group := range n {
		count += len(slices.DeleteFunc(group[:], func(status *reprisev1.UpgradeStatus) bool { return status == nil }))
	}
	return count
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
func (c *Cluster) queryNodes(ctx context.Context) (nodeStatuses, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	nodes := make(nodeStatuses, c.Router.GetGroupCount())
	failures := make([]error, len(nodes)*platform.GroupSize)
	hasGateway := c.Router.HasGateway()
	var calls sync.WaitGroup
	for index := range failures {
		calls.Go(func() {
			id := getNodeID(index)
			status, err := routing.GetNodeClient(c.Router, id, reprisev1connect.NewUpgradeServiceClient).
				GetUpgradeStatus(ctx, &reprisev1.GetUpgradeStatusRequest{})
			nodes[id.Group][id.Slot] = status
			if hash := status.GetConvertedHash(); hash != 0 && formatversion.GetConvertedVersion(hash) < formatversion.Latest ||
				status.GetMaxFormatVersion() == buildinfo.Bridge5.FormatVersion && !status.IsHistoryConverted {
				// An earlier release has started the bridge, or the node runs the bridge's release without a successor.
				failures[index] = newEarlierReleaseError(id)
			}
			switch connect.CodeOf(err) {
			case connect.CodeUnimplemented, connect.CodeNotFound:
				if !hasGateway { // A bridge gives the same answer to a call that it should relay.
					failures[index] = newEarlierReleaseError(id)
				}
			case connect.CodeUnauthenticated, connect.CodePermissionDenied:
				failures[index] = rpc.DecodeError(err)
			}
		})
	}
	calls.Wait()
	nodes.removeOutdatedBridges()
	return nodes, cmp.Or(failures...)
}

// waitUntilPrepared waits until the upgrade is committed, or the bridge has brought every group to its own format version.
func (c *Cluster) waitUntilPrepared(ctx context.Context) (nodeStatuses, error) {
	var reported string
	for startTime := time.Now(); ; {
		nodes, err := c.queryNodes(ctx)
		if err != nil || nodes.isCommitted() {
			return nodes, err
		}
		awaited, err := nodes.describePreparation(time.Since(startTime) >= minorityTimeout)
		if err != nil || awaited == "" {
			return nodes, err
		}
		if c.Router.HasGateway() && nodes.countAnswers() == 0 { // That ends by itself if the other nodes were only starting.
			awaited = "a connection to the addresses in the topology, because earlier format versions relay no calls"
		}
		if awaited != reported && ctx.Err() == nil {
			reported = awaited
			c.reportProgress("Waiting for %s.", awaited)
		}
		if !contexttime.Sleep(ctx, 5*pollInterval) {
			return nil, reprisev1.NewError(rpc.Unavailable, "the upgrade still waits for %s", cmp.Or(reported, awaited))
		}
	}
}

// describePreparation returns "" if an attempt can begin. With reportsFailures, the failure of a node is an error unless a
// majority of its group is prepared.
func (n nodeStatuses) describePreparation(reportsFailures bool) (awaited string, err error) {
	for group, statuses := range n {
		var failure error
		preparedCount := 0
		for slot, status := range statuses {
			switch id := (platform.NodeID{Group: group, Slot: slot}); {
			case len(status.GetEndpointsWithoutReadOnly()) > 0 && !reportsFailures:
				awaited = "values of read_only" // The node may be reloading its topology.
			case len(status.GetEndpointsWithoutReadOnly()) > 0:
				return "", reprisev1.NewError(rpc.FailedPrecondition, "the topology of node %v has no value of read_only for the idempotent "+
					"endpoints %q; set it to true if a request has no effect and to false otherwise, and send SIGHUP to every node",
					id, status.EndpointsWithoutReadOnly)
			case status.GetFailure() != "":
				failure = reprisev1.NewError(rpc.FailedPrecondition, "node %v cannot be upgraded: %s", id, status.Failure)
			case !isBridge(status) || status.ActiveFormatVersion != status.MaxFormatVersion:
			case !status.IsHistoryConverted:
				awaited = cmp.Or(awaited, "the conversion of the history")
				fallthrough
			default:
				preparedCount++
			}
		}
		if preparedCount >= platform.Majority {
			continue
		}
		if failure != nil && reportsFailures {
			return "", failure
		}
		awaited = cmp.Or(awaited, fmt.Sprintf("a majority of group %d at the bridge's format version", group))
	}
	if n.containsStatus((*reprisev1.UpgradeStatus).GetIsHeld) && !n.containsStatus((*reprisev1.UpgradeStatus).GetHasSuspectKeys) {
		awaited = cmp.Or(awaited, "the check for damaged data")
	}
	return awaited, nil
}

// waitUntilConverted returns the hash that a majority of each group has converted. A node without it has to rebuild itself
// after the commit, so the other nodes get as much time again as the majorities have needed.
func (c *Cluster) waitUntilConverted(ctx context.Context) ([]uint64, error) {
	startTime, endTime := time.Now(), time.Time{}
	for {
		nodes, err := c.queryNodes(ctx)
		if err != nil || nodes.isCommitted() {
			return nil, err
		}
		if latest := nodes.findLatestAttempt(); latest.Attempt > c.attempt || latest.Attempt == c.attempt && latest.Phase == phaseServing {
			return nil, errAborted
		}
		hashes := make([]uint64, len(nodes))
		for group := range nodes {
			hashes[group], err = nodes.findConvertedHash(group, c.attempt)
			if err != nil {
				return nil, err
			}
		}
		awaitedGroup := slices.Index(hashes, 0)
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
