package node

import (
	"context"
	"errors"

	"github.com/gendry-freight/reprise/api/reprisev1"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// initializationRequest is the cause with which a replica stops for InitializeNode. It receives the result.
type initializationRequest chan error

func (initializationRequest) Error() string { return "an operator initializes the data directory" }

func (s placementService) InitializeNode(ctx context.Context, _ *reprisev1.InitializeNodeRequest) (*reprisev1.InitializeNodeResponse, error) {
	n, result := s.node, make(initializationRequest, 1)
	status, err := backend{n}.GetNodeStatus(ctx)
	if err != nil || status.CommitIndex > 0 {
		return server.EncodeResult(&reprisev1.InitializeNodeResponse{}, err)
	}
	select {
	case n.initializationRequests <- result:
	case <-ctx.Done():
		return nil, server.EncodeError(ctx.Err())
	}
	select {
	case err := <-result:
		if err != nil && !errors.Is(err, consensus.ErrNotEmpty) {
			return nil, server.EncodeError(reprisev1.NewError(rpc.FailedPrecondition, "%v", err))
		}
		return &reprisev1.InitializeNodeResponse{}, nil
	case <-ctx.Done():
		return nil, server.EncodeError(ctx.Err())
	}
}
