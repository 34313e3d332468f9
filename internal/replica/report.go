package replica

import (
	"fmt"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// maxReadyLag is the number of log entries by which a ready replica may be behind: about 1.5 s of a busy group.
	maxReadyLag = 256
	// comparedHashCount state hashes span at least 1.6 s, so that the reports of ready replicas overlap.
	comparedHashCount = 16
)

// GetReport returns the parts of a node's report that the replica knows. Its cost does not depend on the size of the state.
func (r *Replica) GetReport() *reprisev1.NodeReport {
	status := r.GetStatus()
	state := &reprisev1.ReplicaState{
		Role: status.Role, Reason: status.Reason, Serving: status.Serving, LeaderSlot: status.LeaderSlot, Term: status.Term,
		CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex, SnapshotIndex: status.SnapshotIndex,
		HistoryComplete: status.HistoryComplete, OpenTransactionCount: status.OpenTransactionCount,
		Alarms: r.listAlarms(), UnreadyCause: r.findUnreadyCause(),
	}
	if r.state != nil {
		usage := r.state.GetUsage()
		state.StateBytes, state.BufferedMessageBytes, state.OutboxBytes = uint64(usage.RecordBytes), uint64(usage.MessageBytes), uint64(usage.OutboxBytes)
		for _, deployment := range r.state.GetDeployments() {
			state.HeldTransactionCount += deployment.HeldTransactionCount
		}
	}
	if r.leader != nil {
		writeCount, transactionCount := r.leader.GetBacklog()
		state.WriteBacklog, state.TransactionBacklog = uint64(writeCount), uint64(transactionCount)
		for _, skipped := range r.leader.GetAttestationCollector().ListSkippedReplicas() {
			state.SkippedReplicas = append(state.SkippedReplicas, &reprisev1.SkippedReplica{
				Slot: uint32(skipped.Slot), Reason: reprisev1.SkipReason(skipped.Reason), Detail: skipped.Detail,
			})
		}
	}
	report := &reprisev1.NodeReport{State: state}
	hashes := r.monitor.members[r.config.Self.Slot].stateHashes
	for _, hash := range hashes[max(0, len(hashes)-comparedHashCount):] {
		report.StateHashes = append(report.StateHashes, &reprisev1.IndexedStateHash{Index: hash.Index, Hash: hash.Hash})
	}
	return report
}

// findUnreadyCause returns why the replica is not a current member of a working group, or "". The text is public,
// so it includes no alarm and no reason: they can name transactions, keys and files.
func (r *Replica) findUnreadyCause() string {
	status := r.consensus.GetStatus()
	isLeader := status.Role == consensus.RoleLeader
	switch {
	case r.monitor.isDiverged:
		return "the state differs from the majority's"
	case status.IsReceivingSnapshot:
		return "a snapshot is being received"
	case status.Role == consensus.RoleCandidate || (isVoter(status.Role) && status.LeaderSlot == platform.NoSlot):
		return "no leader is known"
	case !isVoter(status.Role):
		return fmt.Sprintf("the role is %v, expected follower or leader", status.Role)
	case isLeader && r.leader == nil:
		return "the node is elected but does not serve yet"
	case !isLeader && r.monitor.getStatus(status.LeaderSlot) == nil:
		return fmt.Sprintf("the leader has sent no status for %v", statusTimeout)
	}
	// A follower's commit index is limited by its own log, so it does not show how far the leader is ahead.
	leaderIndex := status.CommitIndex
	if hashes := r.monitor.members[status.LeaderSlot].stateHashes; len(hashes) > 0 {
		leaderIndex = max(leaderIndex, hashes[len(hashes)-1].Index)
	}
	if leaderIndex > status.AppliedIndex+maxReadyLag {
		return fmt.Sprintf("the lag is %d log entries, and the limit is %d", leaderIndex-status.AppliedIndex, maxReadyLag)
	}
	return ""
}
