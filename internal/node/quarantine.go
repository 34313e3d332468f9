package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// quarantineService implements QuarantineService.
type quarantineService struct{ node *node }

func (s quarantineService) ListQuarantine(ctx context.Context, request *reprisev1.ListQuarantineRequest) (*reprisev1.ListQuarantineResponse, error) {
	page, err := callInspector(ctx, s.node, true, func(i *replica.Inspector, done callback[replica.QuarantinePage]) {
		i.ListQuarantine(request.Cursor, done)
	})
	response := &reprisev1.ListQuarantineResponse{Cursor: page.NextCursor}
	for _, item := range page.Items {
		response.Items = append(response.Items, describeQuarantinedItem(item))
	}
	return server.EncodeResult(response, err)
}

func describeQuarantinedItem(item engine.QuarantinedItem) *reprisev1.QuarantinedItem {
	described := &reprisev1.QuarantinedItem{Amount: item.Amount, TransactionId: item.TransactionID}
	switch name, keyParts := keyspace.SplitAddress(item.Address); keyspace.GetKind(item.Address) {
	case keyspace.Counter:
		described.Key = &reprisev1.ReadKey{Counter: name, Key: keyspace.JoinKey(keyParts)}
	case keyspace.Map:
		described.Key = &reprisev1.ReadKey{Map: name, Key: keyspace.JoinKey(keyParts)}
		if payload.Validate(item.Value) == nil {
			described.Value = apipayload.New(item.Value)
		}
	}
	return described
}

func (s quarantineService) EndQuarantine(ctx context.Context, request *reprisev1.EndQuarantineRequest) (*reprisev1.EndQuarantineResponse, error) {
	release, err := validation.ParseQuarantineRelease(request)
	if err != nil {
		return nil, server.EncodeError(err)
	}
	_, callErr := callInspector(ctx, s.node, true, func(i *replica.Inspector, done callback[struct{}]) { i.EndQuarantine(release, done) })
	return server.EncodeResult(&reprisev1.EndQuarantineResponse{}, callErr)
}
