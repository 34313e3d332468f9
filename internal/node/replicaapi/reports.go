package replicaapi

import (
	"fmt"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
)

// NewNodeStatus returns the short form of report.
func NewNodeStatus(report *replica.Report) *reprisev1.NodeStatus {
	raft := report.Consensus
	status := &reprisev1.NodeStatus{
		Group: uint32(report.Self.Group), Slot: uint32(report.Self.Slot), Serving: report.IsServing,
		Role: raft.Role.String(), Reason: raft.Reason, Term: raft.Term, LeaderSlot: convertSlot(raft.LeaderSlot),
		CommitIndex: raft.CommitIndex, AppliedIndex: raft.AppliedIndex, SnapshotIndex: raft.SnapshotIndex,
		OpenTransactionCount: uint64(report.Usage.OpenTransactionCount), HistoryComplete: report.IsHistoryComplete,
	}
	for _, alarm := range report.Alarms {
		status.Alarms = append(status.Alarms, alarm.Text)
	}
	if report.IsStateLoaded {
		status.StateHash = fmt.Sprintf("%016x", report.StateHash)
	}
	return status
}

// NewNodeReport returns the parts of a node's report that its replica knows.
func NewNodeReport(report *replica.Report) *reprisev1.NodeReport {
	raft, usage := report.Consensus, report.Usage
	state := &reprisev1.ReplicaState{
		Role: raft.Role.String(), Reason: raft.Reason, Term: raft.Term, LeaderSlot: convertSlot(raft.LeaderSlot),
		CommitIndex: raft.CommitIndex, AppliedIndex: raft.AppliedIndex, SnapshotIndex: raft.SnapshotIndex,
		Serving: report.IsServing, HistoryComplete: report.IsHistoryComplete, StateBytes: uint64(usage.RecordBytes),
		OpenTransactionCount: uint64(usage.OpenTransactionCount), HeldTransactionCount: report.HeldTransactionCount,
		OldestOpenTransactionMinutes: report.OldestTransactionMinutes,
		BufferedMessageBytes:         uint64(usage.MessageBytes), OutboxBytes: uint64(usage.OutboxBytes),
		WriteBacklog: uint64(report.WriteBacklog), TransactionBacklog: uint64(report.TransactionBacklog),
		SegmentBytes: uint64(report.Segments.FileBytes), CachedRowReadCount: report.Segments.ReadAheadCount + report.Segments.CachedReadCount,
		BlockingRowReadCount: report.Segments.BlockingReadCount,
	}
	for _, queue := range report.Queues {
		state.SchedulerQueues = append(state.SchedulerQueues, &reprisev1.SchedulerQueue{
			Class: queue.Class.String(), Length: uint64(queue.Length), WaitMicros: uint64(queue.Wait.Microseconds()),
			RefusalCount: queue.RefusalCount,
		})
	}
	if archive := report.Archive; archive != nil {
		state.Archive = &reprisev1.ArchiveStatus{CutTimeMicros: archive.CutTime, LagMicros: archive.Lag.Microseconds()}
	}
	if report.ReadinessError != nil {
		state.UnreadyCause = report.ReadinessError.Error()
	}
	if report.ConfigurationDigest != 0 {
		state.ConfigurationHash = fmt.Sprintf("%016x", report.ConfigurationDigest)
	}
	for _, alarm := range report.Alarms {
		state.Alarms = append(state.Alarms, &reprisev1.ReplicaAlarm{Kind: alarm.Kind, Text: alarm.Text})
	}
	for _, skipped := range report.SkippedReplicas {
		state.SkippedReplicas = append(state.SkippedReplicas, &reprisev1.SkippedReplica{
			Slot: uint32(skipped.Slot), Reason: reprisev1.SkipReason(skipped.Reason), Detail: skipped.Detail,
		})
	}
	converted := &reprisev1.NodeReport{State: state}
	for _, hash := range report.AuditHashes {
		converted.StateHashes = append(converted.StateHashes,
			&reprisev1.IndexedStateHash{Index: hash.Index, Hash: hash.Hash})
	}
	return converted
}

func convertSlot(slot int) *uint32 {
	if slot == platform.NoSlot {
		return nil
	}
	return new(uint32(slot))
}

// NewActivity returns the part of counts that a node reports to other nodes.
func NewActivity(counts replica.Counts) *reprisev1.Activity {
	return &reprisev1.Activity{
		StartCount: counts.StartCount, CommitCount: counts.CommitCount, AbortCount: counts.AbortCount,
		FullyAttestedCommitCount: counts.FullyAttestedCommitCount,
		OverloadCount:            counts.WriteErrorCounts[request.Overloaded],
		OutcomeLatency:           convertHistogram(counts.OutcomeLatency),
		LogCommitLatency:         convertHistogram(counts.LogCommitLatency),
	}
}

func convertHistogram(histogram replica.LatencyHistogram) *reprisev1.LatencyHistogram {
	return &reprisev1.LatencyHistogram{Counts: histogram.Counts[:], SumMicros: histogram.SumMicros}
}
