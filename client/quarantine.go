package client

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// ListQuarantine returns the counters and map entries whose values an earlier release may have destroyed, and the
// transactions that may have read them. It needs the scope admin, and a connection to each leader.
func (c *Client) ListQuarantine(ctx context.Context) (items []*reprisev1.QuarantinedItem, err error) {
	for groups, cursor := c.router.RefreshShardMap(ctx).ListGroups(), uint64(0); len(groups) > 0; {
		page, err := callLeaderService(ctx, c, groups[0], reprisev1connect.NewQuarantineServiceClient,
			reprisev1connect.QuarantineServiceClient.ListQuarantine, &reprisev1.ListQuarantineRequest{Cursor: cursor})
		if err != nil {
			return nil, err
		}
		items, cursor = append(items, page.Items...), page.Cursor
		if cursor == 0 {
			groups = groups[1:]
		}
	}
	return items, nil
}

// EndQuarantine sets the value of a quarantined key, or lets a quarantined transaction continue. It fails with ErrNotFound
// if that is not quarantined, as after an earlier attempt whose answer was lost.
func (c *Client) EndQuarantine(ctx context.Context, request *reprisev1.EndQuarantineRequest) error {
	release, refusal := validation.ParseQuarantineRelease(request)
	if refusal != nil {
		return newError(refusal, nil)
	}
	shardMap := c.router.RefreshShardMap(ctx)
	group := shardMap.GetHome(release.TransactionId)
	if request.Key != nil {
		group = shardMap.GetOwner(release.Address)
	}
	_, err := callLeaderService(ctx, c, group, reprisev1connect.NewQuarantineServiceClient,
		reprisev1connect.QuarantineServiceClient.EndQuarantine, request)
	return err
}
