package node

import (
	"cmp"
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/confirmation"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// restoreService implements reprisev1connect.RestoreServiceHandler.
type restoreService struct{ *node }

func (s restoreService) GetRestoreStatus(ctx context.Context, _ *reprisev1.GetRestoreStatusRequest) (*reprisev1.RestoreStatus, error) {
	return server.EncodeResult(callReplica(ctx, s.node, notLeader, replicaapi.GetRestoreStatus))
}

func (s restoreService) FindSourceRequests(ctx context.Context, request *reprisev1.FindSourceRequestsRequest) (*reprisev1.FindSourceRequestsResponse, error) {
	if err := checkRestoreCallSize(request.SizeVT()); err != nil {
		return nil, err
	}
	return server.EncodeResult(callHandler(ctx, s.node, notLeader, replicaapi.FindSourceRequests, request.IdempotencyKeys))
}

func (s restoreService) UpdateRestore(ctx context.Context, request *reprisev1.UpdateRestoreRequest) (*reprisev1.UpdateRestoreResponse, error) {
	if err := checkRestoreCallSize(request.SizeVT()); err != nil {
		return nil, err
	}
	return server.EncodeResult(callHandler(ctx, s.node, outcomeUnknown, replicaapi.UpdateRestore, request))
}

func (s restoreService) ConfirmTransactions(ctx context.Context, request *reprisev1.ConfirmTransactionsRequest) (*reprisev1.ConfirmTransactionsResponse, error) {
	if err := cmp.Or(checkConfirmedIDs(request.Ids), server.CheckConfirmation(ctx, request)); err != nil {
		return nil, server.EncodeError(err)
	}
	return server.EncodeResult(confirmation.Confirm(ctx, s.router, request))
}

func (s restoreService) ConfirmGroupTransactions(ctx context.Context, request *reprisev1.ConfirmTransactionsRequest) (*reprisev1.ConfirmTransactionsResponse, error) {
	if err := checkConfirmedIDs(request.Ids); err != nil {
		return nil, server.EncodeError(err)
	}
	return server.EncodeResult(callHandler(ctx, s.node, outcomeUnknown, replicaapi.ConfirmGroupTransactions, request))
}

func (s restoreService) ListUnconfirmedTransactions(
	ctx context.Context, request *reprisev1.ListUnconfirmedTransactionsRequest,
) (*reprisev1.ListUnconfirmedTransactionsResponse, error) {
	return server.EncodeResult(callHandler(ctx, s.node, notLeader, replicaapi.ListUnconfirmedTransactions, request.Cursor))
}

func checkConfirmedIDs(ids []string) *reprisev1.Error {
	if len(ids) > confirmation.MaxIDCount {
		return validation.NewError("ids", "has %d items, the limit is %d", len(ids), confirmation.MaxIDCount)
	}
	return validation.CheckIDs(ids)
}

// checkRestoreCallSize bounds the log entry or the work on the state stage that one call causes.
func checkRestoreCallSize(byteCount int) error {
	if byteCount > validation.MaxResolutionBytes {
		return server.EncodeError(validation.NewError("request", "has %d bytes, the limit is %d", byteCount, validation.MaxResolutionBytes))
	}
	return nil
}
