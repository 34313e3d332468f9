package node

import (
	"context"
	"sync/atomic"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// shardMapVersion is the newest shard map that a replica of this process has had. It is immutable.
type shardMapVersion struct {
	*keyspace.ShardMap
	// replaced is closed when the next version is published.
	replaced chan struct{}
}

func newShardMapVersion(shardMap *keyspace.ShardMap) *shardMapVersion {
	return &shardMapVersion{shardMap, make(chan struct{})}
}

// publishShardMap passes a shard map of a higher epoch to the routers. Only the state stage calls it.
func (n *node) publishShardMap(shardMap *keyspace.ShardMap) {
	if previous := n.shardMap.Load(); shardMap != nil && shardMap.GetEpoch() > previous.GetEpoch() {
		n.shardMap.Store(newShardMapVersion(shardMap))
		n.server.SetShardMap(shardMap)
		close(previous.replaced)
	}
}

// shardLoad counts the accepted writes by shard.
type shardLoad [keyspace.ShardCount]atomic.Uint32

func (l *shardLoad) countWrites(writes []request.Write, results []request.WriteResult) {
	for index := range results {
		if results[index].Error == nil {
			l[routing.GetShard(&writes[index])].Add(1)
		}
	}
}

// placementService implements PlacementService.
type placementService struct{ node *node }

func (s placementService) GetShardLoad(ctx context.Context, _ *reprisev1.GetShardLoadRequest) (*reprisev1.ShardLoad, error) {
	return server.EncodeResult(copyState(ctx, s.node, false, func(i *replica.Inspector) *reprisev1.ShardLoad {
		counts, sizes := make([]uint32, keyspace.ShardCount), make([]uint32, keyspace.ShardCount)
		for shard := range counts {
			counts[shard], sizes[shard] = s.node.shardLoad[shard].Load(), uint32(i.EstimateShardSize(shard))
		}
		return &reprisev1.ShardLoad{WriteCounts: counts, TransactionCounts: sizes}
	}))
}

func (s placementService) GetPlacement(ctx context.Context, _ *reprisev1.GetPlacementRequest) (*reprisev1.Placement, error) {
	return server.EncodeResult(copyState(ctx, s.node, true, func(i *replica.Inspector) *reprisev1.Placement { return convertPlacement(i.GetPlacement()) }))
}

func (s placementService) ChangePlacement(ctx context.Context, message *reprisev1.ChangePlacementRequest) (*reprisev1.Placement, error) {
	change := &enginepb.PlacementChange{IsPaused: message.IsPaused}
	if target := message.Target; target != nil {
		if knownCount := len(s.node.router.GetTopology().Groups); int(target.GroupCount) > knownCount {
			return nil, server.EncodeError(validation.NewError("target.group_count", "is %d, but only %d groups are announced", target.GroupCount, knownCount))
		}
		if _, err := keyspace.DecodeShardMap(target); err != nil {
			return nil, server.EncodeError(validation.NewError("target", "%v", err))
		}
		change.Target = &enginepb.ShardMap{GroupCount: target.GroupCount, Groups: target.Groups, RemovedGroups: target.RemovedGroups}
	}
	if _, err := callInspector(ctx, s.node, true, func(i *replica.Inspector, done callback[struct{}]) { i.ChangePlacement(change, done) }); err != nil {
		return nil, server.EncodeError(err)
	}
	return s.GetPlacement(ctx, nil)
}

func convertPlacement(shardMap *keyspace.ShardMap, placement *enginepb.Placement) *reprisev1.Placement {
	converted := &reprisev1.Placement{
		ShardMap: rpc.EncodeShardMap(shardMap), IsPaused: placement.GetIsPaused(), StartTimeMicros: placement.GetStartTime(),
		MovedShardCount: placement.GetMovedShardCount(), AbortedMoveCount: placement.GetAbortedMoveCount(),
		LongestPauseMicros: placement.GetLongestPause(), LastFailure: placement.GetLastFailure(),
	}
	if target := placement.GetTarget(); target != nil {
		converted.Target = &reprisev1.ShardMap{GroupCount: target.GroupCount, Groups: target.Groups, RemovedGroups: target.RemovedGroups}
	}
	return converted
}
