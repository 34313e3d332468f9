package routing

import (
	"cmp"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/internal/rpc"
)

// leaderTimeout is how long CallAllLeaders waits for a group to have a leader.
const leaderTimeout = 30 * time.Second

// CallAllLeaders is CallLeader for every group, concurrently. It returns the responses by group, and the error of
// the lowest group that has failed. A failure does not cancel the other calls.
func CallAllLeaders[Client, Response any](ctx context.Context, r *Router,
	newClient rpc.ClientConstructor[Client], invoke func(context.Context, Client) (Response, error)) ([]Response, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	responses, errs := make([]Response, r.GetGroupCount()), make([]error, r.GetGroupCount())
	var calls sync.WaitGroup
	for group := range responses {
		calls.Go(func() { responses[group], errs[group] = CallLeader(ctx, r, group, 0, newClient, invoke) })
	}
	calls.Wait()
	return responses, cmp.Or(errs...)
}

// IsUnimplemented reports whether err comes from a node whose release lacks the procedure.
func IsUnimplemented(err error) bool { return connect.CodeOf(err) == connect.CodeUnimplemented }
