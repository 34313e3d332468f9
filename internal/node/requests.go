package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// requestService implements RequestService.
type requestService struct{ node *node }

func (s requestService) ListUnresolvedRequests(
	ctx context.Context, request *reprisev1.ListUnresolvedRequestsRequest,
) (*reprisev1.ListUnresolvedRequestsResponse, error) {
	return server.EncodeResult(callHandler(ctx, s.node, notLeader, replicaapi.ListUnresolvedRequests, request.Cursor))
}

func (s requestService) ResolveRequests(
	ctx context.Context, request *reprisev1.ResolveRequestsRequest,
) (*reprisev1.ResolveRequestsResponse, error) {
	commands, err := validation.ParseResolutions(request, server.GetSubject(ctx))
	if err != nil {
		return nil, server.EncodeError(err)
	}
	return server.EncodeResult(callHandler(ctx, s.node, outcomeUnknown, replicaapi.ResolveRequests, commands))
}

func (s requestService) ExtendDeadlines(
	ctx context.Context, request *reprisev1.ExtendDeadlinesRequest,
) (*reprisev1.ExtendDeadlinesResponse, error) {
	changes, err := validation.ParseDeadlineExtensions(request, server.GetSubject(ctx))
	if err != nil {
		return nil, server.EncodeError(err)
	}
	return server.EncodeResult(callHandler(ctx, s.node, notLeader, replicaapi.ExtendDeadlines, changes))
}
