package node

import (
	"context"
	"strconv"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// requireEpoch answers a call that has rpc.ShardMapEpochHeader with a redirect, unless this node leads its group under that
// shard map before and after the call.
func (n *node) requireEpoch(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, call connect.AnyRequest) (connect.AnyResponse, error) {
		expected := call.Header().Get(rpc.ShardMapEpochHeader)
		if expected == "" {
			return next(ctx, call)
		}
		if err := n.checkEpoch(ctx, expected, true); err != nil {
			return nil, server.EncodeError(err)
		}
		response, callErr := next(ctx, call)
		if err := n.checkEpoch(ctx, expected, false); err != nil {
			return nil, server.EncodeError(err)
		}
		return response, callErr
	}
}

func (n *node) checkEpoch(ctx context.Context, expected string, confirmsLeadership bool) error {
	shardMap, err := copyState(ctx, n, confirmsLeadership, getShardMap)
	if err != nil {
		return err
	}
	if epoch := shardMap.GetEpoch(); strconv.FormatUint(epoch, 10) != expected {
		return rpc.ToAPIError(request.NewRedirect(epoch, "group %d has the shard map of epoch %d, expected %.20q", n.config.Self.Group, epoch, expected))
	}
	return nil
}

func getShardMap(i *replica.Inspector) *keyspace.ShardMap {
	shardMap, _ := i.GetPlacement()
	return shardMap
}
