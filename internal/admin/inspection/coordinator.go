// Package inspection implements InspectionService and BufferService on top of the groups' services. The Go client and
// the nodes share it. inspection.proto and buffer.proto in proto/reprise/v1 document the methods.
package inspection

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

const (
	// optionalGroupTimeout is the wait for a group without which there is a partial answer. It outlasts an election.
	optionalGroupTimeout = 4 * time.Second
	// requiredGroupTimeout is the wait for any other group. It outlasts a read session.
	requiredGroupTimeout = 10 * time.Second
	maxReportedFailures  = 4
)

type groupClient = reprisev1connect.GroupInspectionServiceClient

// Coordinator is safe for concurrent use. Its errors are like those of its router.
type Coordinator struct {
	// Router must not have a local node.
	Router *routing.Router
	// listedMap is set during a list, whose groups must answer under that map. A call may then fail with routing.ErrShardMoved.
	listedMap *keyspace.ShardMap
}

// callGroup calls a method of the leader of group. Its error is a *reprisev1.Error.
func callGroup[Request, Response any](ctx context.Context, c Coordinator, group int, timeout time.Duration,
	method func(groupClient, context.Context, Request) (Response, error), request Request) (Response, error) {
	return callGroupService(ctx, c, group, timeout, reprisev1connect.NewGroupInspectionServiceClient, method, request)
}

// callGroupService is callGroup for any service.
func callGroupService[Client, Request, Response any](ctx context.Context, c Coordinator, group int, timeout time.Duration,
	newClient func(connect.HTTPClient, string, ...connect.ClientOption) Client,
	method func(Client, context.Context, Request) (Response, error), request Request) (Response, error) {
	return callOwner(ctx, c, func(*keyspace.ShardMap) int { return group }, timeout, newClient, method, request)
}

// callOwner is callGroupService for the group that getGroup selects in the present shard map.
func callOwner[Client, Request, Response any](ctx context.Context, c Coordinator, getGroup func(*keyspace.ShardMap) int, timeout time.Duration,
	newClient func(connect.HTTPClient, string, ...connect.ClientOption) Client,
	method func(Client, context.Context, Request) (Response, error), request Request) (response Response, err error) {
	startTime := time.Now()
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	invoke := func(ctx context.Context, client Client) (Response, error) { return method(client, ctx, request) }
	if c.listedMap != nil {
		response, err = routing.CallLeaderInEpoch(callContext, c.Router, getGroup(c.listedMap), c.listedMap.GetEpoch(), newClient, invoke)
	} else {
		response, err = routing.CallOwner(callContext, c.Router, getGroup, newClient, invoke)
	}
	if _, namesCause := errors.AsType[*reprisev1.Error](err); err != nil && !namesCause && !errors.Is(err, routing.ErrShardMoved) {
		err = reprisev1.NewError(rpc.Unavailable, "group %d has not answered within %v",
			getGroup(c.Router.GetShardMap()), time.Since(startTime).Round(100*time.Millisecond))
	}
	return response, err
}

// callAllGroups runs invoke for each group concurrently. Its error has the code of the first failure and the messages
// of the first few, because one group may fail only for waiting on another.
func (c Coordinator) callAllGroups(shardMap *keyspace.ShardMap, invoke func(group int) error) error {
	failures := slices.DeleteFunc(routing.CallAllGroups(shardMap, invoke), func(err error) bool { return err == nil })
	if len(failures) == 0 {
		return nil
	}
	if slices.Contains(failures, routing.ErrShardMoved) {
		return routing.ErrShardMoved
	}
	var messages []string
	for _, err := range failures[:min(len(failures), maxReportedFailures)] {
		messages = append(messages, getErrorMessage(err))
	}
	return reprisev1.NewError(rpc.DecodeError(failures[0]).Code, "%s", strings.Join(slices.Compact(messages), "; "))
}

// getErrorMessage returns the text of an error of callGroup without its code.
func getErrorMessage(err error) string { return rpc.DecodeError(err).Message }

// findNextGroup returns the first group from group on that is not removed. It may be beyond the last group.
func (c Coordinator) findNextGroup(group int) int {
	for c.listedMap.IsRemoved(group) {
		group++
	}
	return group
}
