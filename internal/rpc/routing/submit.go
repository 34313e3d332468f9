package routing

import (
	"context"
	"errors"
	"sync"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// SubmitOnce makes one attempt to perform writes in group, and returns one result per write. The writes
// must fit in one request. The caller records failures and retries.
func (r *Router) SubmitOnce(ctx context.Context, group int, writes []*Write) (results []*reprisev1.WriteResult) {
	err := r.runAttempt(ctx, call{group: group, invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
		results, err = submitBatch(ctx, node, writes)
		if err != nil {
			return err
		}
		for _, result := range results {
			if err := result.GetError(); rpc.IsRetryable(err) && err.Code != rpc.Overloaded {
				return err
			}
		}
		return nil
	}}, 0)
	if results == nil {
		failure := &reprisev1.WriteResult{Error: err}
		for range writes {
			results = append(results, failure)
		}
	}
	return results
}

func submitBatch(ctx context.Context, node Node, writes []*Write) ([]*reprisev1.WriteResult, error) {
	request := new(reprisev1.SubmitRequest)
	for _, write := range writes {
		switch write.Kind {
		case Start:
			request.Starts = append(request.Starts, write.Request.(*reprisev1.StartRequest))
		case Send:
			request.Sends = append(request.Sends, write.Request.(*reprisev1.MessageRequest))
		case Publication:
			request.Publications = append(request.Publications, write.Request.(*reprisev1.MessageRequest))
		case Cancellation:
			request.Cancellations = append(request.Cancellations, write.Request.(*reprisev1.CancelRequest))
		}
	}
	response, err := node.Submit(ctx, request)
	if err != nil {
		return nil, err
	}
	resultsByKind := [writeKindCount][]*reprisev1.WriteResult{
		response.GetStarts(), response.GetSends(), response.GetPublications(), response.GetCancellations(),
	}
	results := make([]*reprisev1.WriteResult, len(writes))
	for index, write := range writes {
		remaining := resultsByKind[write.Kind]
		if len(remaining) == 0 {
			return nil, reprisev1.NewError(rpc.Internal, "the node returned fewer results than the %d writes", len(writes))
		}
		results[index], resultsByKind[write.Kind] = remaining[0], remaining[1:]
	}
	return results, nil
}

// Submit validates and performs at most limits.MaxBatchItems writes in any groups, with retries, and
// returns one result per write.
func (r *Router) Submit(ctx context.Context, writes []Write) []*reprisev1.WriteResult {
	type batch struct {
		group, size int
		indexes     []int
	}
	var batches []*batch
	results, openBatches := make([]*reprisev1.WriteResult, len(writes)), make([]*batch, len(r.groups))
	for index := range writes {
		group, err := writes[index].Route(len(r.groups))
		if err != nil {
			results[index] = &reprisev1.WriteResult{Error: err}
			continue
		}
		// A request that arrived as JSON can be larger as protobuf.
		size, current := writes[index].GetSize(), openBatches[group]
		if current == nil || current.size+size > limits.MaxRequestBytes {
			current = &batch{group: group}
			batches, openBatches[group] = append(batches, current), current
		}
		current.size, current.indexes = current.size+size, append(current.indexes, index)
	}
	var running sync.WaitGroup
	for batchIndex, current := range batches {
		if batchIndex == len(batches)-1 {
			r.submitWithRetries(ctx, current.group, writes, current.indexes, results)
		} else {
			running.Go(func() { r.submitWithRetries(ctx, current.group, writes, current.indexes, results) })
		}
	}
	running.Wait()
	return results
}

// submitWithRetries sets results[index] for each index in pending.
func (r *Router) submitWithRetries(ctx context.Context, group int, writes []Write, pending []int, results []*reprisev1.WriteResult) {
	callErr := r.runCall(ctx, call{group: group, invoke: func(ctx context.Context, node Node, _ *attempt) (retryErr error) {
		batch := make([]*Write, len(pending))
		for batchIndex, index := range pending {
			batch[batchIndex] = &writes[index]
		}
		attemptResults, err := submitBatch(ctx, node, batch)
		if err != nil {
			decoded := rpc.DecodeError(err)
			for _, write := range batch {
				write.RecordFailure(decoded)
			}
			return err
		}
		remaining := pending[:0]
		for batchIndex, index := range pending {
			results[index] = attemptResults[batchIndex]
			if err := results[index].GetError(); err != nil {
				writes[index].RecordFailure(err)
				if r.shouldRetry(err) {
					remaining, retryErr = append(remaining, index), err
				} else {
					results[index] = r.newFailure(group, &writes[index], err)
				}
			}
		}
		pending = remaining
		return retryErr
	}})
	lastErr, _ := errors.AsType[*reprisev1.Error](callErr)
	for _, index := range pending {
		results[index] = r.newFailure(group, &writes[index], lastErr)
	}
}

// newFailure returns the final result of a failed write. A caller that does its own routing gets
// NOT_LEADER unchanged, with its hint.
func (r *Router) newFailure(group int, write *Write, lastErr *reprisev1.Error) *reprisev1.WriteResult {
	if r.config.LocalOnly && rpc.IsRefusal(lastErr) && !write.mayHaveApplied {
		return &reprisev1.WriteResult{Error: lastErr}
	}
	return &reprisev1.WriteResult{Error: write.GetFinalError(group)}
}
