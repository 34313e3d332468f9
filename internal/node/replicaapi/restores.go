package replicaapi

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// GetRestoreStatus returns the timers and the holds of a restored group.
func GetRestoreStatus(r *replica.Replica, done Callback[*reprisev1.RestoreStatus]) {
	r.Restores.GetRestoreStatus(convertAnswer(done, ConvertRestoreStatus))
}

// ConvertRestoreStatus returns the API's form of status.
func ConvertRestoreStatus(status engine.RestoreStatus) *reprisev1.RestoreStatus {
	restoration := status.Restoration
	converted := &reprisev1.RestoreStatus{
		Group: uint32(status.Group), BackupId: restoration.GetBackupId(), BackupTimeMicros: restoration.GetBackupTime(),
		ResumptionTimeMicros: restoration.GetResumptionTime(), TimerLagMicros: status.TimerLag,
		OpenTransactionCount: uint64(status.OpenTransactionCount), HeldIdCount: uint64(status.HeldIDCount),
		HasConfiguration: status.Configuration != nil, UnconfirmedCount: new(uint64(status.UnconfirmedCount)),
	}
	for _, endpoint := range restoration.GetHeldEndpoints() {
		converted.HeldEndpoints = append(converted.HeldEndpoints,
			&reprisev1.HeldEndpoint{Name: endpoint.Name, BackupTimeMicros: endpoint.BackupTime, IsReconciled: endpoint.IsReconciled})
	}
	for _, endpoint := range status.Configuration.GetEndpoints() {
		converted.ConfiguredEndpoints = append(converted.ConfiguredEndpoints, endpoint.Name)
	}
	return converted
}

// FindSourceRequests is the Handler of FindSourceRequests.
func FindSourceRequests(r *replica.Replica, keys []string, done Callback[*reprisev1.FindSourceRequestsResponse]) {
	r.Restores.FindSourceRequests(keys, convertAnswer(done, ConvertSourceRequests))
}

// ConvertSourceRequests returns the API's form of requests.
func ConvertSourceRequests(requests []*enginepb.SourceRequest) *reprisev1.FindSourceRequestsResponse {
	response := &reprisev1.FindSourceRequestsResponse{}
	for _, found := range requests {
		response.Requests = append(response.Requests, &reprisev1.SourceRequest{IdempotencyKey: found.IdempotencyKey, BodyHash: found.BodyHash})
	}
	return response
}

// UpdateRestore is the Handler of UpdateRestore.
func UpdateRestore(r *replica.Replica, update *reprisev1.UpdateRestoreRequest, done Callback[*reprisev1.UpdateRestoreResponse]) {
	r.Restores.UpdateRestore(ConvertRestoreUpdate(update), func(err *request.Error) {
		done(&reprisev1.UpdateRestoreResponse{}, rpc.ToAPIError(err))
	})
}

// ConvertRestoreUpdate returns the log command for update.
func ConvertRestoreUpdate(update *reprisev1.UpdateRestoreRequest) *enginepb.RestoreUpdate {
	command := &enginepb.RestoreUpdate{
		HeldIds: update.HeldIds, AbortedIds: update.AbortedIds, ReleasedEndpoint: update.ReleasedEndpoint,
		EndsReconciliation: update.EndsReconciliation, ResumesTimers: update.ResumesTimers,
		ComparedEndpoint: update.ComparedEndpoint, IsReconciled: update.IsReconciled,
	}
	for _, orphan := range update.Orphans {
		command.Orphans = append(command.Orphans, &enginepb.SourceRequest{IdempotencyKey: orphan.IdempotencyKey, BodyHash: orphan.BodyHash})
	}
	return command
}

// ConfirmGroupTransactions is the Handler of ConfirmGroupTransactions.
func ConfirmGroupTransactions(r *replica.Replica, call *reprisev1.ConfirmTransactionsRequest, done Callback[*reprisev1.ConfirmTransactionsResponse]) {
	confirmations := make([]*enginepb.Confirmation, len(call.Ids))
	for index, id := range call.Ids {
		confirmations[index] = &enginepb.Confirmation{TransactionId: id, UndoesAbort: call.UndoesAborts}
	}
	r.Transactions.ConfirmTransactions(confirmations, convertAnswer(done, func(statuses []engine.ConfirmationStatus) *reprisev1.ConfirmTransactionsResponse {
		response := &reprisev1.ConfirmTransactionsResponse{}
		for index, status := range statuses {
			if status.IsUnconfirmed {
				response.ConfirmedCount++
			}
			if status.HasSourceAborted {
				response.SourceAbortedIds = append(response.SourceAbortedIds, call.Ids[index])
			}
			if status.MayHaveDescendants {
				response.RemainingIds = append(response.RemainingIds, call.Ids[index])
			}
		}
		return response
	}))
}

// ListUnconfirmedTransactions is the Handler of ListUnconfirmedTransactions. Its cursor is a shard.
func ListUnconfirmedTransactions(r *replica.Replica, cursor uint64, done Callback[*reprisev1.ListUnconfirmedTransactionsResponse]) {
	r.Restores.ListUnconfirmedTransactions(int(min(cursor, keyspace.ShardCount)),
		convertAnswer(done, func(page replica.UnconfirmedPage) *reprisev1.ListUnconfirmedTransactionsResponse {
			return &reprisev1.ListUnconfirmedTransactionsResponse{Ids: page.IDs, Cursor: uint64(page.NextShard)}
		}))
}
