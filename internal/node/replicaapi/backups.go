package replicaapi

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// GetBackupCut returns the latest cut of the group.
func GetBackupCut(r *replica.Replica, done Callback[*reprisev1.BackupCut]) {
	r.Backups.GetBackupCut(convertAnswer(done, convertBackupCut))
}

// BeginBackup is the Handler of BeginBackup.
func BeginBackup(r *replica.Replica, epoch uint64, done Callback[*reprisev1.BackupCut]) {
	r.Backups.BeginBackup(epoch, convertAnswer(done, convertBackupCut))
}

func convertBackupCut(cut *replica.BackupCut) *reprisev1.BackupCut {
	return &reprisev1.BackupCut{Epoch: cut.Epoch, Slot: cut.Slot, FormatVersion: cut.FormatVersion}
}

// GetCheckpoint is the Handler of GetCheckpoint.
func GetCheckpoint(
	r *replica.Replica, query *reprisev1.GetCheckpointRequest, done Callback[*reprisev1.GetCheckpointResponse],
) {
	status, err := r.Backups.GetCheckpoint(query.Epoch, query.IsProbe)
	if err != nil {
		done(nil, rpc.ToAPIError(err))
		return
	}
	response := &reprisev1.GetCheckpointResponse{HasStarted: status.HasStarted, IsInUse: status.IsInUse}
	if status.Checkpoint != nil {
		response.Checkpoint = convertCheckpoint(status.Checkpoint)
	}
	done(response, nil)
}

func convertCheckpoint(checkpoint *replica.Checkpoint) *reprisev1.Checkpoint {
	converted := &reprisev1.Checkpoint{
		FormatVersion: checkpoint.FormatVersion, TimeMicros: checkpoint.Time, StateHash: checkpoint.StateHash,
		OpenTransactionCount: checkpoint.OpenTransactionCount, RetentionMicros: checkpoint.Retention,
		HistorySequence: checkpoint.HistorySequence, HistoryHash: checkpoint.HistoryHash,
		StateFiles: convertFiles(checkpoint.StateFiles), Executables: convertFiles(checkpoint.Executables),
	}
	for _, stream := range checkpoint.Streams {
		converted.Streams = append(converted.Streams, &reprisev1.StreamPosition{
			LastSent: stream.LastSent, LastAcknowledged: stream.LastAcknowledged, LastReceived: stream.LastReceived,
		})
	}
	return converted
}

func convertFiles(files []replica.CheckpointFile) (converted []*reprisev1.CheckpointFile) {
	for _, file := range files {
		converted = append(converted, &reprisev1.CheckpointFile{Path: file.Path, Size: file.Size})
	}
	return converted
}

// GetRestoreStatus returns the pause of a restored group.
func GetRestoreStatus(r *replica.Replica, done Callback[*reprisev1.RestoreStatus]) {
	r.Restores.GetRestoreStatus(convertAnswer(done, func(status *replica.RestoreStatus) *reprisev1.RestoreStatus {
		overdue := &status.Overdue
		var endpointPolicies []*reprisev1.EndpointPolicy
		for _, decision := range status.EndpointPolicies {
			endpointPolicies = append(endpointPolicies,
				&reprisev1.EndpointPolicy{Endpoint: decision.Endpoint, Policy: reprisev1.UncertainKeyPolicy(decision.Policy)})
		}
		return &reprisev1.RestoreStatus{
			Group: uint32(status.Group), BackupId: status.BackupID, BackupTimeMicros: status.BackupTime,
			IsPaused: status.IsPaused, HoldsTimers: status.HoldsTimers, FormatVersion: status.FormatVersion,
			OpenTransactionCount: uint64(status.OpenTransactionCount), OverdueMessageCount: overdue.MessageCount,
			OverdueTransactionCount: overdue.PastDeadline.Count, OverdueTransactionIds: overdue.PastDeadline.IDs,
			OverdueTimeoutCount: overdue.PastTimeout.Count, OverdueTimeoutIds: overdue.PastTimeout.IDs,
			OverdueActiveCount:      overdue.ActiveCount,
			DelayedTransactionCount: overdue.DelayedCount,
			IdempotentEndpoints:     status.IdempotentEndpoints,
			NonIdempotentEndpoints:  status.NonIdempotentEndpoints,
			KeyRetentionEndpoints:   status.KeyRetentionEndpoints, RepeatsRequests: status.RepeatsRequests,
			UncertainKeyPolicy: reprisev1.UncertainKeyPolicy(status.UncertainKeyPolicy),
			HeldRequestCount:   uint64(status.HeldRequestCount),
			EndpointPolicies:   endpointPolicies, HasUncertainKeys: status.HasUncertainKeys,
		}
	}))
}

// ResumeRestore is the Handler of ResumeRestore.
func ResumeRestore(
	r *replica.Replica, options *reprisev1.ResumeRestoreRequest, done Callback[*reprisev1.ResumeRestoreResponse],
) {
	resumption := &enginepb.Resumption{
		HoldsTimers: options.HoldTimers, RepeatsRequests: options.RepeatRequests,
		UncertainKeyPolicy: enginepb.UncertainKeyPolicy(options.UncertainKeyPolicy), RepeatsUpgrade: options.RepeatUpgrade,
	}
	if _, isDefined := reprisev1.UncertainKeyPolicy_name[int32(options.UncertainKeyPolicy)]; !isDefined {
		done(nil, rpc.ToAPIError(request.NewError(request.InvalidArgument, "uncertain_key_policy %d is not defined", options.UncertainKeyPolicy)))
		return
	}
	for _, decision := range options.EndpointPolicies {
		if _, isDefined := reprisev1.UncertainKeyPolicy_name[int32(decision.Policy)]; !isDefined || decision.Policy == 0 {
			done(nil, rpc.ToAPIError(request.NewError(request.InvalidArgument,
				"the policy of endpoint %q is %d, expected SEND, UNKNOWN or HOLD", decision.Endpoint, decision.Policy)))
			return
		}
		resumption.EndpointPolicies = append(resumption.EndpointPolicies,
			&enginepb.EndpointPolicy{Endpoint: decision.Endpoint, Policy: enginepb.UncertainKeyPolicy(decision.Policy)})
	}
	r.Restores.ResumeRestore(resumption, options.SendIdempotentRequests, func(err *request.Error) {
		done(&reprisev1.ResumeRestoreResponse{}, rpc.ToAPIError(err))
	})
}
