package client

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// ListQuarantine returns the transactions that the source of a restore has aborted, and that wait before their commits. It
// needs the scope inspect, and a connection to each leader.
func (c *Client) ListQuarantine(ctx context.Context) (items []*reprisev1.QuarantinedItem, err error) {
	isListed := map[string]bool{}
	err = scanGroups(ctx, c, reprisev1connect.NewQuarantineServiceClient,
		func(ctx context.Context, service reprisev1connect.QuarantineServiceClient, cursor uint64) (*reprisev1.ListQuarantineResponse, error) {
			return service.ListQuarantine(ctx, &reprisev1.ListQuarantineRequest{Cursor: cursor})
		}, func(page *reprisev1.ListQuarantineResponse) bool {
			for _, item := range page.Items {
				if !isListed[item.TransactionId] {
					items, isListed[item.TransactionId] = append(items, item), true
				}
			}
			return true
		})
	if err != nil {
		return nil, err
	}
	return items, nil
}

// EndQuarantine lets a quarantined transaction continue. It fails with ErrNotFound
// if that is not quarantined, as when it repeats a call that has failed with ErrOutcomeUnknown.
func (c *Client) EndQuarantine(ctx context.Context, request *reprisev1.EndQuarantineRequest) error {
	if refusal := validation.CheckID(request.TransactionId); refusal != nil {
		return newError(refusal, nil)
	}
	getGroup := func(shardMap *keyspace.ShardMap) int { return shardMap.GetHome(request.TransactionId) }
	var attempts routing.WriteAttempts
	endQuarantine := routing.TrackAttempts(&attempts, reprisev1connect.QuarantineServiceClient.EndQuarantine)
	_, err := runCall(ctx, c, func(ctx context.Context, request *reprisev1.EndQuarantineRequest) (*reprisev1.EndQuarantineResponse, error) {
		return routing.CallOwner(ctx, c.router, getGroup, reprisev1connect.NewQuarantineServiceClient,
			func(ctx context.Context, service reprisev1connect.QuarantineServiceClient) (*reprisev1.EndQuarantineResponse, error) {
				return endQuarantine(service, ctx, request)
			})
	}, request)
	return convertWriteError(err, &attempts)
}
