package workload

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

const statusInterval = 100 * time.Millisecond

// nodeStatus is the latest status of a node, and the time at which it was requested.
type nodeStatus struct {
	*reprisev1.NodeStatus
	sent record.Time
}

// pollStatus records the node's status until ctx ends. All pollers ask at the same instants, so that
// nodes often report the state hash of the same index.
func (w *Workload) pollStatus(ctx context.Context, node record.Node) {
	api := w.newNodeAPI(node, w.operator.AdminToken, false)
	via := route{node: &node, timeout: time.Second}
	var version uint32
	refreshVersion := func(ctx context.Context) {
		if version != formatversion.Latest {
			answer, _ := api.upgrade.GetNodeVersion(ctx, &reprisev1.GetNodeVersionRequest{}) // An error makes the version unknown.
			version = answer.GetActiveFormatVersion()
		}
	}
	for ctx.Err() == nil {
		time.Sleep(time.Until(time.Now().Truncate(statusInterval).Add(statusInterval)))
		var status *reprisev1.NodeStatus
		var err error
		call := via.measureCall(func(ctx context.Context) {
			status, err = api.admin.GetNodeStatus(ctx, &reprisev1.GetNodeStatusRequest{})
		})
		if err != nil {
			continue
		}
		statusVersion := version
		via.measureCall(refreshVersion)
		if version != statusVersion {
			statusVersion = 0
		}
		w.writer.Append(record.Event{Status: &record.Status{
			Call: call, Role: status.Role, Reason: status.Reason, Serving: status.Serving, Term: status.Term,
			AppliedIndex: status.AppliedIndex, StateHash: status.StateHash, Snapshot: status.SnapshotIndex, Alarms: status.Alarms,
			FormatVersion: statusVersion,
		}})
		w.mutex.Lock()
		w.statuses[node] = nodeStatus{status, call.Sent}
		w.mutex.Unlock()
	}
}

// GetLeaderSlot returns the slot that most recently reported itself as the group's serving leader in the
// highest term, or 0 if none does.
func (w *Workload) GetLeaderSlot(group int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	leaderSlot, term := 0, uint64(0)
	for node, status := range w.statuses {
		if node.Group == group && status.Serving && status.Term >= term {
			leaderSlot, term = node.Slot, status.Term
		}
	}
	return leaderSlot
}

// WaitForRecovery waits until every group has a serving leader, and every node is a voter that has a
// complete history and has applied what its leader had applied. It fails when ctx ends.
func (w *Workload) WaitForRecovery(ctx context.Context) error {
	since := record.GetTime()
	targetIndexes := map[int]uint64{}
	for {
		err := w.checkRecovery(since, targetIndexes)
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(statusInterval / 2)
	}
}

// checkRecovery checks the statuses that were requested after since. It stores each group's applied
// index in targetIndexes when it first sees the group's leader.
func (w *Workload) checkRecovery(since record.Time, targetIndexes map[int]uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for group := range w.client.GetGroupCount() {
		hasLeader := false
		for node, status := range w.statuses {
			if node.Group == group && status.sent >= since && status.Serving {
				hasLeader = true
				targetIndexes[group] = cmp.Or(targetIndexes[group], status.AppliedIndex)
			}
		}
		if !hasLeader {
			return fmt.Errorf("group %d has no serving leader", group)
		}
		for slot := range record.GroupSize {
			node := record.Node{Group: group, Slot: slot}
			status := w.statuses[node]
			if status.sent < since {
				return fmt.Errorf("node %v does not answer", node)
			}
			isVoter := status.Role == "leader" || status.Role == "follower"
			if !isVoter || !status.HistoryComplete || status.AppliedIndex < targetIndexes[group] {
				return fmt.Errorf("node %v has not recovered: %v", node, status.NodeStatus)
			}
		}
	}
	return nil
}
