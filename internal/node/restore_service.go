package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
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

// checkRestoreCallSize bounds the log entry or the work on the state stage that one call causes.
func checkRestoreCallSize(byteCount int) error {
	if byteCount > validation.MaxResolutionBytes {
		return server.EncodeError(validation.NewError("request", "has %d bytes, the limit is %d", byteCount, validation.MaxResolutionBytes))
	}
	return nil
}
