package client

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

type placementService = reprisev1connect.PlacementServiceClient

// GetPlacement returns the assignment of shards to groups, and the progress of a resize. c then routes by that
// assignment. It needs the scope inspect.
func (c *Client) GetPlacement(ctx context.Context) (*reprisev1.Placement, error) {
	placement, err := callLeaderService(ctx, c, 0, reprisev1connect.NewPlacementServiceClient, placementService.GetPlacement, &reprisev1.GetPlacementRequest{})
	if err == nil && placement.ShardMap.GetEpoch() > c.router.GetShardMap().GetEpoch() {
		var topology *reprisev1.Topology
		topology, err = callLeaderService(ctx, c, 0, reprisev1connect.NewRepriseServiceClient,
			reprisev1connect.RepriseServiceClient.GetTopology, &reprisev1.GetTopologyRequest{})
		if err == nil {
			c.router.MergeTopology(topology)
		}
	}
	return placement, err
}

// ChangePlacement sets the target towards which shards move, or pauses the moves. It needs the scope administer.
func (c *Client) ChangePlacement(ctx context.Context, request *reprisev1.ChangePlacementRequest) (*reprisev1.Placement, error) {
	return callLeaderWithEffects(ctx, c, 0, reprisev1connect.NewPlacementServiceClient, placementService.ChangePlacement, request)
}

// MeasureShardLoad returns the writes per second of each shard during the next interval. It needs the scope inspect.
func (c *Client) MeasureShardLoad(ctx context.Context, interval time.Duration) ([]float64, error) {
	measureGroup := func(leader placementService, ctx context.Context, request *reprisev1.GetShardLoadRequest) ([]float64, error) {
		first, err := leader.GetShardLoad(ctx, request)
		if err != nil {
			return nil, err
		}
		startTime := time.Now()
		contexttime.Sleep(ctx, interval)
		second, err := leader.GetShardLoad(ctx, request)
		seconds, rates := time.Since(startTime).Seconds(), make([]float64, keyspace.ShardCount)
		for shard := range min(len(rates), len(first.WriteCounts), len(second.GetWriteCounts())) {
			rates[shard] = float64(second.WriteCounts[shard]-first.WriteCounts[shard]) / seconds
		}
		return rates, err
	}
	ratesByGroup, err := callAllLeaders(ctx, c, reprisev1connect.NewPlacementServiceClient, measureGroup, &reprisev1.GetShardLoadRequest{})
	total := make([]float64, keyspace.ShardCount)
	for _, rates := range ratesByGroup {
		for shard, rate := range rates {
			total[shard] += rate
		}
	}
	return total, err
}

// EstimateShardSizes returns, by shard, about the number of open transactions with their ID or a hold in it. It needs the scope inspect.
func (c *Client) EstimateShardSizes(ctx context.Context) ([]int, error) {
	loads, err := callAllLeaders(ctx, c, reprisev1connect.NewPlacementServiceClient, placementService.GetShardLoad, &reprisev1.GetShardLoadRequest{})
	sizes := make([]int, keyspace.ShardCount)
	for _, load := range loads {
		for shard := range min(len(sizes), len(load.GetTransactionCounts())) {
			sizes[shard] = max(sizes[shard], int(load.TransactionCounts[shard]))
		}
	}
	return sizes, err
}

// InitializeNode makes a running node with an empty data directory an original member of its group. Use it only for a
// group that has never run, as `reprise cluster bootstrap` does. It needs the scope administer.
func (c *Client) InitializeNode(ctx context.Context, group, slot int) error {
	if group < 0 || group >= len(c.GetTopology().Groups) || slot < 0 || slot >= platform.GroupSize {
		return newError(validation.NewError("node", "the topology has no node %d/%d", group, slot), nil)
	}
	node := routing.GetNodeClient(c.router, platform.NodeID{Group: group, Slot: slot}, reprisev1connect.NewPlacementServiceClient)
	_, err := runCall(ctx, c, node.InitializeNode, &reprisev1.InitializeNodeRequest{})
	return err
}
