package client

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// ListQuarantine returns the counters and map entries whose values an earlier release may have destroyed, and the
// transactions that may have read them. It needs the scope inspect, and a connection to each leader.
func (c *Client) ListQuarantine(ctx context.Context) (items []*reprisev1.QuarantinedItem, err error) {
	isListed := map[[4]string]bool{}
	err = scanGroups(ctx, c, reprisev1connect.NewQuarantineServiceClient,
		func(ctx context.Context, service reprisev1connect.QuarantineServiceClient, cursor uint64) (*reprisev1.ListQuarantineResponse, error) {
			return service.ListQuarantine(ctx, &reprisev1.ListQuarantineRequest{Cursor: cursor})
		}, func(page *reprisev1.ListQuarantineResponse) bool {
			for _, item := range page.Items {
				if subject := [4]string{item.TransactionId, item.Key.GetCounter(), item.Key.GetMap(), item.Key.GetKey()}; !isListed[subject] {
					items, isListed[subject] = append(items, item), true
				}
			}
			return true
		})
	if err != nil {
		return nil, err
	}
	return items, nil
}

// EndQuarantine sets the value of a quarantined key, or lets a quarantined transaction continue. It fails with ErrNotFound
// if that is not quarantined, as when it repeats a call that has failed with ErrOutcomeUnknown.
func (c *Client) EndQuarantine(ctx context.Context, request *reprisev1.EndQuarantineRequest) error {
	release, refusal := validation.ParseQuarantineRelease(request)
	if refusal != nil {
		return newError(refusal, nil)
	}
	getGroup := func(shardMap *keyspace.ShardMap) int {
		if request.Key != nil {
			return shardMap.GetOwner(release.Address)
		}
		return shardMap.GetHome(release.TransactionId)
	}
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
