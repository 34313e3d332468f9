package routing

import (
	"cmp"
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// The functions of this file call the services for operators. They require a Router without Config.Local.

// CallLeader calls invoke with a client for the leader of group, and retries like every call of r. invoke must be
// safe to repeat. timeout limits one attempt; zero selects the default.
func CallLeader[Client, Response any](ctx context.Context, r *Router, group int, timeout time.Duration,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error)) (response Response, err error) {
	err = r.runCall(ctx, newServiceCall(group, timeout, newClient, invoke, &response))
	return response, err
}

// CallOwner is CallLeader for the group that getGroup selects in the present shard map. It follows redirects.
func CallOwner[Client, Response any](ctx context.Context, r *Router, getGroup func(*keyspace.ShardMap) int,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error)) (response Response, err error) {
	err = r.runKeyedCall(ctx, getGroup, newServiceCall(0, 0, newClient, invoke, &response))
	return response, err
}

// CallLeaderUntilMoved is CallLeader, but fails with ErrShardMoved once an attempt has failed and hasMoved holds.
func CallLeaderUntilMoved[Client, Response any](ctx context.Context, r *Router, group int, hasMoved func(*keyspace.ShardMap) bool,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error)) (response Response, err error) {
	current := newServiceCall(group, 0, newClient, invoke, &response)
	current.hasMoved = hasMoved
	err = r.runCall(ctx, current)
	return response, err
}

// newServiceCall returns a call whose attempts store the result of invoke in response.
func newServiceCall[Client, Response any](group int, timeout time.Duration,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error), response *Response) call {
	return call{group: group, timeout: timeout, bypassesGateway: true, invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
		*response, err = invoke(ctx, rpc.NewServiceClient(node.(*rpc.Node), newClient))
		return err
	}}
}

// GetNodeClient returns a client for one node. Its calls are not retried.
func GetNodeClient[Client any](r *Router, id platform.NodeID, newClient rpc.ClientConstructor[Client]) Client {
	return rpc.NewServiceClient(r.table.Load().groups[id.Group].watchdogs[id.Slot].getNode().(*rpc.Node), newClient)
}

// CallAnyNode is like CallLeader for a call that every node serves. It moves on to the next group after as many
// failures as a group has nodes. It prefers leaders, because a watchdog ends a slow attempt on a follower.
func CallAnyNode[Client, Response any](ctx context.Context, r *Router, timeout time.Duration,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error)) (Response, error) {
	return CallAnyNodeWithRetryTimeout(ctx, r, timeout, 0, newClient, invoke)
}

// CallAnyNodeWithRetryTimeout is like CallAnyNode, but does not retry an attempt that fails retryTimeout or more after
// the start of the call. A retryTimeout of zero sets no limit.
func CallAnyNodeWithRetryTimeout[Client, Response any](ctx context.Context, r *Router, timeout, retryTimeout time.Duration,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error)) (response Response, err error) {
	startTime := time.Now()
	var backoff Backoff
	var lastErr *reprisev1.Error
	for attemptCount := 0; ; attemptCount++ {
		groups := r.GetShardMap().ListGroups()
		group := groups[attemptCount/platform.GroupSize%len(groups)]
		current := newServiceCall(group, timeout, newClient, invoke, &response)
		current.bypassesGateway = false
		attemptErr := r.runAttempt(ctx, current, 0)
		if attemptErr == nil {
			return response, nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = attemptErr
		}
		isExpired := retryTimeout > 0 && time.Since(startTime) >= retryTimeout
		if isExpired || !rpc.IsRetryable(attemptErr) || !backoff.Wait(ctx, attemptErr) {
			return response, lastErr
		}
	}
}

// leaderTimeout is how long CallAllLeaders waits for a group to have a leader.
const leaderTimeout = 30 * time.Second

// CallAllLeaders is CallLeader for every group, concurrently. It returns the responses by group, and the error of
// the lowest group that has failed. A failure does not cancel the other calls. A removed group has the zero response.
func CallAllLeaders[Client, Response any](ctx context.Context, r *Router,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error)) ([]Response, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	shardMap := r.RefreshShardMap(ctx)
	responses := make([]Response, shardMap.GetGroupCount())
	failures := CallAllGroups(shardMap, func(group int) (err error) {
		responses[group], err = CallLeader(ctx, r, group, 0, newClient, invoke)
		return err
	})
	return responses, cmp.Or(failures...)
}
