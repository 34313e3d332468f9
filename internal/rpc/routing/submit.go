package routing

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Submit performs at most limits.MaxBatchItems validated writes in any groups, with retries, and stores the result
// of each write at its index in results. It skips a write whose result already has an Error. A leader may still read
// writes after Submit has returned, so the caller must not modify them.
func (r *Router) Submit(ctx context.Context, writes []request.Write, results []request.WriteResult) {
	pending := make([]pendingWrite, 0, len(writes))
	for index := range writes {
		if results[index].Error == nil {
			pending = append(pending, pendingWrite{index: index})
		}
	}
	r.submitToOwners(ctx, pending, writes, results)
}

func (r *Router) submitToOwners(ctx context.Context, pending []pendingWrite, writes []request.Write, results []request.WriteResult) {
	batches := splitByGroup(r.GetShardMap(), pending, writes)
	if len(batches) == 0 {
		return
	}
	var running sync.WaitGroup
	for _, batch := range batches[:len(batches)-1] {
		running.Go(func() { r.submitWithRetries(ctx, batch, writes, results) })
	}
	r.submitWithRetries(ctx, batches[len(batches)-1], writes, results)
	running.Wait()
}

// groupBatch lists writes for one group that fit in one request, in ascending order of index.
type groupBatch struct {
	group, byteCount int
	pending          []pendingWrite
}

// pendingWrite is a write without a final result. index refers to the arguments of Submit.
type pendingWrite struct {
	index    int
	failures WriteFailures
}

// splitByGroup reuses the memory of pending.
func splitByGroup(shardMap *keyspace.ShardMap, pending []pendingWrite, writes []request.Write) (batches []*groupBatch) {
	openBatches := make([]*groupBatch, shardMap.GetGroupCount())
	for _, write := range pending {
		group, byteCount := GetGroup(&writes[write.index], shardMap), rpc.GetWriteSize(&writes[write.index])
		batch := openBatches[group]
		// A request that arrived as JSON can be larger as protobuf.
		if batch == nil || batch.byteCount+byteCount > limits.MaxRequestBytes {
			batch = &groupBatch{group: group}
			if len(batches) == 0 {
				// A request of the Go client, or a forwarded one, has only one batch.
				batch.pending = pending[:0]
			}
			batches, openBatches[group] = append(batches, batch), batch
		}
		batch.byteCount += byteCount
		batch.pending = append(batch.pending, write)
	}
	return batches
}

// GetGroup returns the owner of a validated message, or the home of the transaction of another write.
func GetGroup(write *request.Write, shardMap *keyspace.ShardMap) int {
	if shardMap.GetGroupCount() == 1 {
		return 0
	}
	return shardMap.GetGroup(GetShard(write))
}

// GetShard returns the shard of a validated write.
func GetShard(write *request.Write) int {
	if write.IsMessage() {
		return keyspace.GetShard(write.NewAddress())
	}
	return keyspace.GetTransactionShard(write.ID)
}

// submitWithRetries sets the result of each write of batch. An attempt repeats only the writes that are still pending.
func (r *Router) submitWithRetries(
	ctx context.Context, batch *groupBatch, writes []request.Write, results []request.WriteResult,
) {
	// A leader refuses a cancellation that has to wait, so that it does not delay its batch. A single one delays nothing.
	// A refusal of a wider scope is about load, and only the client retries it.
	retriesOverload := len(writes) == 1 && writes[0].Kind.IsAbort()
	submitPending := func(ctx context.Context, node Node, _ *attempt) (retryErr error) {
		attemptResults, err := node.SubmitWrites(ctx, batch.selectPending(writes))
		if err != nil {
			decoded := rpc.FromAPIError(rpc.DecodeError(err))
			for pendingIndex := range batch.pending {
				batch.pending[pendingIndex].failures.RecordFailure(decoded)
			}
			return err
		}
		remaining := batch.pending[:0]
		for pendingIndex, write := range batch.pending {
			result := attemptResults[pendingIndex]
			if result.Error != nil {
				write.failures.RecordFailure(result.Error)
				if routingErr := getRoutingError(result.Error); r.shouldRetry(routingErr.Code, retriesOverload && routingErr.Scope == request.ScopeWrite) {
					remaining, retryErr = append(remaining, write), routingErr
					continue
				}
				result = r.newFailure(writes[write.index].Kind, batch.group, write.failures, result.Error)
			}
			result.Duplicate = write.failures.IsDuplicate(result)
			results[write.index] = result
		}
		batch.pending = remaining
		return retryErr
	}
	hasMoved := func(shardMap *keyspace.ShardMap) bool {
		return slices.ContainsFunc(batch.pending, func(write pendingWrite) bool { return GetGroup(&writes[write.index], shardMap) != batch.group })
	}
	err := r.runCall(ctx, call{group: batch.group, hasMoved: hasMoved, retriesOverload: retriesOverload, invoke: submitPending})
	if errors.Is(err, ErrShardMoved) {
		r.submitToOwners(ctx, batch.pending, writes, results)
		return
	}
	callErr, _ := errors.AsType[*reprisev1.Error](err)
	lastErr := rpc.FromAPIError(callErr)
	for _, write := range batch.pending {
		results[write.index] = r.newFailure(writes[write.index].Kind, batch.group, write.failures, lastErr)
	}
}

// getRoutingError returns the error that decides where and whether a write that failed with err is retried. A leader
// names itself in the unknown outcome of a cancellation that waits. Like an overload, that is no failure of the node.
func getRoutingError(err *request.Error) *request.Error {
	if err.GetCode() == request.OutcomeUnknown && err.LeaderSlot != nil {
		return &request.Error{Code: request.Overloaded, Message: err.Message}
	}
	return err
}

// selectPending returns the pending elements of writes. It copies nothing if all of them are pending.
func (b *groupBatch) selectPending(writes []request.Write) []request.Write {
	if len(b.pending) == len(writes) {
		return writes
	}
	selected := make([]request.Write, len(b.pending))
	for pendingIndex, write := range b.pending {
		selected[pendingIndex] = writes[write.index]
	}
	return selected
}

// newFailure returns the final result of a failed write. A caller that does its own routing gets
// NOT_LEADER unchanged, with its hint.
func (r *Router) newFailure(
	kind request.WriteKind, group int, failures WriteFailures, lastErr *request.Error,
) request.WriteResult {
	if r.config.LocalOnly && lastErr.GetCode().IsRefusal() && !failures.mayHaveApplied {
		return request.WriteResult{Error: lastErr}
	}
	err := failures.GetFinalError(kind, group)
	if err.Scope != request.ScopeWrite {
		err = new(*err)
		err.RefusingGroup = new(uint32(group))
	}
	return request.WriteResult{Error: err}
}

// SubmitOnce makes one attempt to perform validated writes in group, and returns one result per write. The writes
// must fit in one request. The caller records failures and retries.
func (r *Router) SubmitOnce(ctx context.Context, group int, writes []request.Write) (results []request.WriteResult) {
	err := r.runAttempt(ctx, call{group: group, invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
		results, err = node.SubmitWrites(ctx, writes)
		if err != nil {
			return err
		}
		// runAttempt moves the group's presumed leader, or follows a redirect, only if the attempt as a whole fails.
		for _, result := range results {
			if code := getRoutingError(result.Error).GetCode(); code.IsRetryable() && code != request.Overloaded {
				err = result.Error
				if result.Error.ShardMapEpoch == 0 {
					break
				}
			}
		}
		return err
	}}, 0)
	if results == nil {
		return slices.Repeat([]request.WriteResult{{Error: rpc.FromAPIError(err)}}, len(writes))
	}
	return results
}
