package node

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

// backend implements routing.Node by posting calls to the loop of the present replica instance.
type backend struct{ *node }

// callReplica is callStage for the state stage.
func callReplica[T any](
	ctx context.Context, n *node, stopCode reprisev1.ErrorCode, start func(*replica.Replica, func(T, *reprisev1.Error)),
) (T, error) {
	return callStage(ctx, n, platform.StageState, stopCode, start)
}

// callStage runs start on stage and waits for its answer. If the replica stops or stalls first, the error has stopCode.
func callStage[T any](
	ctx context.Context, n *node, stage platform.StageID, stopCode reprisev1.ErrorCode,
	start func(*replica.Replica, func(T, *reprisev1.Error)),
) (T, error) {
	stalled, isStalled := n.getStallSignal()
	if isStalled {
		return *new(T), reprisev1.NewError(notLeader, "node %v has lost its leadership: %s", n.config.Self, stallReason)
	}
	return awaitStage(ctx, n, stage, stopCode, stalled, start)
}

// awaitStage is callStage, which ends once stalled is closed. That may be nil.
func awaitStage[T any](
	ctx context.Context, n *node, stage platform.StageID, stopCode reprisev1.ErrorCode, stalled <-chan struct{},
	start func(*replica.Replica, func(T, *reprisev1.Error)),
) (T, error) {
	type answer struct {
		value T
		err   *reprisev1.Error
	}
	var zero T
	current := n.instance.Load()
	if current == nil {
		return zero, reprisev1.NewError(notLeader, "node %v is restarting its replica", n.config.Self)
	}
	answers := make(chan answer, 1)
	current.loop.GetStage(stage).Post(func() {
		start(current.replica, func(value T, err *reprisev1.Error) { answers <- answer{value, err} })
	})
	select {
	case received := <-answers:
		if received.err != nil {
			return zero, received.err
		}
		return received.value, nil
	case <-stalled:
		return zero, reprisev1.NewError(stopCode, "node %v lost its leadership during the request: %s", n.config.Self, stallReason)
	case <-current.loop.Done():
		return zero, reprisev1.NewError(stopCode, "node %v stopped its replica during the request", n.config.Self)
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// callHandler is callReplica for a handler and its message.
func callHandler[Request, Response any](
	ctx context.Context, n *node, stopCode reprisev1.ErrorCode, handle replicaapi.Handler[Request, Response],
	message Request,
) (Response, error) {
	return callReplica(ctx, n, stopCode, func(r *replica.Replica, done replicaapi.Callback[Response]) {
		handle(r, message, done)
	})
}

// queryReplica is callReplica for a function that answers at once and cannot fail. It outlasts a stall, because its callers
// take an error for a stopped replica.
func queryReplica[T any](ctx context.Context, n *node, getAnswer func(*replica.Replica) T) (T, error) {
	return awaitStage(ctx, n, platform.StageState, notLeader, nil, func(r *replica.Replica, done replicaapi.Callback[T]) {
		done(getAnswer(r), nil)
	})
}

const (
	notLeader      = reprisev1.ErrorCode_ERROR_CODE_NOT_LEADER
	outcomeUnknown = reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
)

func (b backend) SubmitWrites(ctx context.Context, writes []request.Write) ([]request.WriteResult, error) {
	var refusals *admission.Refusals
	if current := b.instance.Load(); current != nil {
		refusals = current.replica.Writes.GetRefusals()
	}
	submitWrites := replicaapi.PrepareWrites(writes, refusals, func() bool { return ctx.Err() != nil })
	b.elections.waitForLeader(ctx)
	b.writes.beginWrite()
	defer b.writes.endWrite()
	results, err := callStage(ctx, b.node, platform.StageScheduling, outcomeUnknown, submitWrites)
	b.shardLoad.countWrites(writes, results)
	return results, err
}

func (b backend) Lookup(ctx context.Context, request *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error) {
	b.elections.waitForLeader(ctx)
	return limitQuery(ctx, b.lookupLimiter, len(request.Ids), func(func()) (*reprisev1.LookupResponse, error) {
		query := replica.LookupQuery{IDs: request.Ids, IncludeAudit: request.IncludeAudit, IsAbandoned: func() bool { return ctx.Err() != nil }}
		statuses, err := callReplica(context.WithoutCancel(ctx), b.node, notLeader, func(r *replica.Replica, done replicaapi.Callback[[]replica.TransactionStatus]) {
			r.Transactions.LookUpTransactions(query, replicaapi.ConvertError(done))
		})
		if err != nil {
			return nil, err
		}
		return replicaapi.NewLookupResponse(b.config.Self.Group, request, statuses), nil
	})
}

func (b backend) Read(ctx context.Context, request *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	return limitQuery(ctx, b.readLimiter, len(request.Keys), func(release func()) (*reprisev1.ReadResponse, error) {
		addresses := replicaapi.ListReadAddresses(request)
		snapshot, err := callReplica(context.WithoutCancel(ctx), b.node, notLeader, func(r *replica.Replica, done replicaapi.Callback[*read.Snapshot]) {
			timer := time.AfterFunc(maxReadHoldTime, release)
			r.Reads.ReadSnapshot(addresses, replicaapi.ConvertError(func(snapshot *read.Snapshot, err *reprisev1.Error) {
				timer.Stop()
				done(snapshot, err)
			}))
		})
		if err != nil {
			return nil, err
		}
		return replicaapi.NewReadResponse(request, snapshot), nil
	})
}

func (b backend) FindName(ctx context.Context, request *reprisev1.FindNameRequest) (bool, error) {
	// The search for an unknown name visits every shard.
	return limitQuery(ctx, b.nameLimiter, 1, func(func()) (bool, error) {
		return callHandler(context.WithoutCancel(ctx), b.node, notLeader, replicaapi.FindName, request)
	})
}
