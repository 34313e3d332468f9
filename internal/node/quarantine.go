package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// quarantineService implements QuarantineService.
type quarantineService struct{ node *node }

func (s quarantineService) ListQuarantine(ctx context.Context, request *reprisev1.ListQuarantineRequest) (*reprisev1.ListQuarantineResponse, error) {
	page, err := callInspector(ctx, s.node, true, func(i *replica.Inspector, done callback[replica.QuarantinePage]) {
		i.ListQuarantine(request.Cursor, done)
	})
	response := &reprisev1.ListQuarantineResponse{Cursor: page.NextCursor}
	for _, id := range page.IDs {
		response.Items = append(response.Items, &reprisev1.QuarantinedItem{TransactionId: id})
	}
	return server.EncodeResult(response, err)
}

func (s quarantineService) EndQuarantine(ctx context.Context, request *reprisev1.EndQuarantineRequest) (*reprisev1.EndQuarantineResponse, error) {
	if err := validation.CheckID(request.TransactionId); err != nil {
		return nil, server.EncodeError(err)
	}
	release := &enginepb.QuarantineRelease{TransactionId: request.TransactionId}
	_, callErr := callInspector(ctx, s.node, true, func(i *replica.Inspector, done callback[struct{}]) { i.EndQuarantine(release, done) })
	return server.EncodeResult(&reprisev1.EndQuarantineResponse{}, callErr)
}
