package client

import (
	"context"
	"errors"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// visitHomes passes indexes of ids to visit, concurrently for different home groups. visit returns those that a move has
// kept from their group, and they are passed again.
func (c *Client) visitHomes(ctx context.Context, ids []string, indexes []int, visit func(group int, indexes []int) (movedIndexes []int)) {
	for shardMap := c.router.FetchShardMap(ctx); len(indexes) > 0; shardMap = c.router.GetShardMap() {
		indexesByGroup := make([][]int, shardMap.GetGroupCount())
		for _, index := range indexes {
			group := shardMap.GetHome(ids[index])
			indexesByGroup[group] = append(indexesByGroup[group], index)
		}
		routing.CallAllGroups(shardMap, func(group int) error {
			indexesByGroup[group] = visit(group, indexesByGroup[group])
			return nil
		})
		indexes = slices.Concat(indexesByGroup...)
		if len(indexes) > 0 {
			contexttime.Sleep(ctx, routing.RedirectRetryDelay) // visit reports the end of ctx.
		}
	}
}

// callHome is callLeaderService for a request about the ids at indexes. hasMoved reports that one of them has left group.
func callHome[Service, Request, Response any](ctx context.Context, c *Client, group int, ids []string, indexes []int,
	newService rpc.ClientConstructor[Service], method func(Service, context.Context, Request) (*Response, error), request Request,
) (response *Response, hasMoved bool, err error) {
	response, err = runCall(ctx, c, func(ctx context.Context, request Request) (*Response, error) {
		response, err := routing.CallLeaderUntilMoved(ctx, c.router, group, func(shardMap *keyspace.ShardMap) bool {
			return slices.ContainsFunc(indexes, func(index int) bool { return shardMap.GetHome(ids[index]) != group })
		}, newService, func(ctx context.Context, service Service) (*Response, error) { return method(service, ctx, request) })
		hasMoved = errors.Is(err, routing.ErrShardMoved)
		if hasMoved {
			return nil, nil
		}
		return response, err
	}, request)
	return response, hasMoved, err
}

// scanGroups passes each page of each group to visit, until that returns false. It reads all under one shard map, and begins
// again after a move, so visit may get a row twice but misses none.
func scanGroups[Service any, Page interface{ GetCursor() uint64 }](ctx context.Context, c *Client, newService rpc.ClientConstructor[Service],
	readPage func(ctx context.Context, service Service, cursor uint64) (Page, error), visit func(Page) (continues bool)) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	err := c.router.RepeatUntilStable(ctx, func(shardMap *keyspace.ShardMap) error {
		for groups, cursor := shardMap.ListGroups(), uint64(0); len(groups) > 0; {
			page, err := routing.CallLeaderInEpoch(ctx, c.router, groups[0], shardMap.GetEpoch(), newService,
				func(ctx context.Context, service Service) (Page, error) { return readPage(ctx, service, cursor) })
			if err != nil || !visit(page) {
				return err
			}
			cursor = page.GetCursor()
			if cursor == 0 {
				groups = groups[1:]
			}
		}
		return nil
	})
	if err != nil {
		return convertError(ctx, err)
	}
	return nil
}
