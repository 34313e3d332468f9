package routing

import (
	"context"
	"errors"
	"strconv"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// A list that spans groups has each row once only if all groups are scanned under one shard map.

// maxListAttemptCount limits the attempts of RepeatUntilStable.
const maxListAttemptCount = 20

// CallLeaderInEpoch is CallLeaderUntilMoved for a call that the leader answers only under the shard map of epoch.
func CallLeaderInEpoch[Client, Response any](ctx context.Context, r *Router, group int, epoch uint64,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error)) (Response, error) {
	hasMoved := func(shardMap *keyspace.ShardMap) bool { return shardMap.GetEpoch() > epoch }
	return CallLeaderUntilMoved(ctx, r, group, hasMoved, newClient, func(ctx context.Context, client Client) (Response, error) {
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(rpc.ShardMapEpochHeader, strconv.FormatUint(epoch, 10))
		return invoke(ctx, client)
	})
}

// ConfirmEpoch returns nil once the leader of group has confirmed that it has the shard map of epoch. The error may be ErrShardMoved.
func (r *Router) ConfirmEpoch(ctx context.Context, group int, epoch uint64) error {
	_, err := CallLeaderInEpoch(ctx, r, group, epoch, reprisev1connect.NewRepriseServiceClient,
		func(ctx context.Context, leader reprisev1connect.RepriseServiceClient) (*reprisev1.Topology, error) {
			return leader.GetTopology(ctx, &reprisev1.GetTopologyRequest{})
		})
	return err
}

// RepeatUntilStable calls list with the present shard map until its error is not ErrShardMoved.
func (r *Router) RepeatUntilStable(ctx context.Context, list func(*keyspace.ShardMap) error) error {
	r.RefreshShardMap(ctx)
	for attemptCount := 1; ; attemptCount++ {
		if err := list(r.GetShardMap()); !errors.Is(err, ErrShardMoved) {
			return err
		}
		if attemptCount == maxListAttemptCount || !contexttime.Sleep(ctx, RedirectRetryDelay) {
			return NewMovedListError()
		}
	}
}

// NewMovedListError returns the error of a list that could omit or repeat a row.
func NewMovedListError() *reprisev1.Error {
	return reprisev1.NewError(rpc.FailedPrecondition,
		"shards have moved since the scan began; begin it again after the resize, or after 'reprise cluster resize --pause'")
}
