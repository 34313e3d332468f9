package routing

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// No redirect reveals a group that the caller does not know, and the shard map of a node can be of any age: after a restart,
// behind a partition, or in a removed group. So a request to every group first has the map confirmed by a leader.

const (
	// confirmationTimeout is below refreshTimeout, so that a client learns of a node's failure.
	confirmationTimeout = refreshTimeout / 2
	// otherGroupsDelay is the time for which only group 0 is asked.
	otherGroupsDelay = 200 * time.Millisecond
)

// RefreshShardMap is GetShardMap after an attempt to confirm it. If no leader answers, a request to every group fails anyway.
func (r *Router) RefreshShardMap(ctx context.Context) *keyspace.ShardMap {
	if r.config.IsClient {
		r.fetchTopology(ctx, true)
	} else if r.config.ConfirmShardMap != nil {
		r.config.ConfirmShardMap(ctx)
	}
	return r.GetShardMap()
}

// FetchShardMap is GetShardMap after asking any node. It suffices for requests about keys, which get redirects.
func (r *Router) FetchShardMap(ctx context.Context) *keyspace.ShardMap {
	r.fetchTopology(ctx, false)
	return r.GetShardMap()
}

func (r *Router) fetchTopology(ctx context.Context, needsConfirmation bool) {
	topology, err := CallAnyNodeWithRetryTimeout(ctx, r, refreshTimeout, refreshTimeout, reprisev1connect.NewRepriseServiceClient,
		func(ctx context.Context, node reprisev1connect.RepriseServiceClient) (*reprisev1.Topology, error) {
			ctx, call := connect.NewClientContext(ctx)
			if needsConfirmation {
				call.RequestHeader().Set(rpc.ConfirmTopologyHeader, "true")
			}
			return node.GetTopology(ctx, &reprisev1.GetTopologyRequest{})
		})
	if err == nil {
		r.MergeTopology(topology)
	}
}

// ConfirmShardMap adopts the shard map of a leader that has confirmed its leadership during the call, and reports whether
// one has answered. Every group that is not removed takes part in each move. r must have no Config.Local.
func (r *Router) ConfirmShardMap(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	groups := r.GetShardMap().ListGroups()
	confirmations := make(chan bool, len(groups))
	for _, group := range groups {
		go func() {
			confirmations <- (group == 0 || contexttime.Sleep(ctx, otherGroupsDelay)) && r.confirmInGroup(ctx, group)
		}()
	}
	for range groups {
		if <-confirmations {
			return true
		}
	}
	return false
}

func (r *Router) confirmInGroup(ctx context.Context, group int) bool {
	for {
		if err := r.ConfirmEpoch(ctx, group, r.GetShardMap().GetEpoch()); !errors.Is(err, ErrShardMoved) {
			return err == nil && !r.GetShardMap().IsRemoved(group)
		}
	}
}
