package routing

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/outcomecursor"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// The chunk sizes bound a node's response to a look-up, whose results and records can be large.
	lookupChunkSize      = 2000
	auditLookupChunkSize = 200
	// heartbeatTimeout ends a stream that has missed several of its heartbeats, which come each second.
	heartbeatTimeout = 3 * time.Second
)

// Lookup returns the state of any number of transactions, in the order of request.Ids.
func (r *Router) Lookup(ctx context.Context, request *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error) {
	return r.LookupWithOptions(ctx, request, LookupOptions{})
}

// LookupOptions are those of a node that serves a look-up.
type LookupOptions struct {
	// CheckChunk is called concurrently with each response of a node, and its error fails the look-up. If it is nil, a chunk
	// whose response is too large for a node is split.
	CheckChunk func(*reprisev1.LookupResponse) error
	// IsPartial has the effect of rpc.PartialLookupHeader.
	IsPartial bool
}

// LookupWithOptions is Lookup with options.
func (r *Router) LookupWithOptions(ctx context.Context, request *reprisev1.LookupRequest, options LookupOptions) (*reprisev1.LookupResponse, error) {
	transactions := make([]*reprisev1.Transaction, len(request.Ids))
	for slices.Contains(transactions, nil) {
		if err := r.lookUpMissing(ctx, request, options, transactions); err != nil {
			return nil, err
		}
	}
	return &reprisev1.LookupResponse{Transactions: transactions}, nil
}

// lookUpMissing sets the nil elements of transactions, except those of a group from which one of them has moved.
func (r *Router) lookUpMissing(ctx context.Context, request *reprisev1.LookupRequest,
	options LookupOptions, transactions []*reprisev1.Transaction) error {
	shardMap := r.GetShardMap()
	indexesByGroup := make([][]int, shardMap.GetGroupCount())
	for index, id := range request.Ids {
		if transactions[index] == nil {
			group := shardMap.GetHome(id)
			indexesByGroup[group] = append(indexesByGroup[group], index)
		}
	}
	chunkSize := lookupChunkSize
	if request.IncludeAudit {
		chunkSize = auditLookupChunkSize
	}
	tasks, ctx := errgroup.WithContext(ctx)
	failures := make([]error, len(indexesByGroup))
	for group, indexes := range indexesByGroup {
		if len(indexes) == 0 {
			continue
		}
		tasks.Go(func() error {
			for size := chunkSize; len(indexes) > 0 && failures[group] == nil; {
				size = min(size, len(indexes))
				response, err := r.lookupChunk(ctx, group, request, indexes[:size], transactions)
				if errors.Is(err, ErrShardMoved) {
					return nil
				}
				if options.IsPartial && ctx.Err() == nil && rpc.DecodeError(err).GetCode() == rpc.Unavailable {
					for _, index := range indexes {
						transactions[index] = &reprisev1.Transaction{Id: request.Ids[index], Group: uint32(group), Status: reprisev1.TransactionStatus_TRANSACTION_STATUS_UNAVAILABLE}
					}
					return nil
				}
				// The IDs have passed validation, so only the size of the response can be invalid.
				if options.CheckChunk == nil && size > 1 && rpc.DecodeError(err).GetCode() == rpc.InvalidArgument {
					size /= 2
					continue
				}
				if err == nil && options.CheckChunk != nil {
					err = options.CheckChunk(response)
				}
				indexes, failures[group] = indexes[size:], err
			}
			return failures[group]
		})
	}
	if err := tasks.Wait(); err != nil {
		return selectError(err, failures)
	}
	return nil
}

// lookupChunk sets transactions[index] for each of indexes.
func (r *Router) lookupChunk(ctx context.Context, group int, request *reprisev1.LookupRequest, indexes []int, transactions []*reprisev1.Transaction) (response *reprisev1.LookupResponse, err error) {
	chunk := &reprisev1.LookupRequest{Ids: make([]string, len(indexes)), IncludeAudit: request.IncludeAudit}
	for chunkIndex, index := range indexes {
		chunk.Ids[chunkIndex] = request.Ids[index]
	}
	hasMoved := func(shardMap *keyspace.ShardMap) bool {
		return slices.ContainsFunc(chunk.Ids, func(id string) bool { return shardMap.GetHome(id) != group })
	}
	err = r.runCall(ctx, call{group: group, hasMoved: hasMoved, invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
		response, err = node.Lookup(ctx, chunk)
		if err != nil {
			return err
		}
		if len(response.Transactions) != len(indexes) {
			return reprisev1.NewError(rpc.Internal, "group %d returned %d transactions for %d IDs", group, len(response.Transactions), len(indexes))
		}
		for chunkIndex, index := range indexes {
			transactions[index] = response.Transactions[chunkIndex]
		}
		return nil
	}})
	return response, err
}

// Wait returns a transaction once it has finished, or its open state after timeout. An unknown ID is a
// NOT_FOUND error.
func (r *Router) Wait(ctx context.Context, id string, timeout time.Duration, includeAudit bool) (transaction *reprisev1.Transaction, err error) {
	deadline := time.Now().Add(timeout)
	err = r.runKeyedCall(ctx, func(shardMap *keyspace.ShardMap) int { return shardMap.GetHome(id) }, call{
		timeout:    timeout + defaultAttemptTimeout,
		isLongPoll: true,
		invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
			remainingMs := max((time.Until(deadline) + time.Millisecond - 1).Milliseconds(), 1)
			transaction, err = node.Wait(ctx, &reprisev1.WaitRequest{Id: id, TimeoutMs: remainingMs, IncludeAudit: includeAudit})
			return err
		},
	})
	if err == nil && transaction.Status == reprisev1.TransactionStatus_TRANSACTION_STATUS_NOT_FOUND {
		return nil, reprisev1.NewError(rpc.NotFound, "no transaction has the ID %q", id)
	}
	return transaction, err
}

// Read returns one snapshot. Its coordinator is the local replica with LocalOnly, and otherwise a node
// of the group that owns the first key, so that the read depends on no further group.
func (r *Router) Read(ctx context.Context, request *reprisev1.ReadRequest) (response *reprisev1.ReadResponse, err error) {
	first := request.Keys[0]
	address := keyspace.NewAddress(keyspace.Counter, first.Counter, first.Key)
	if first.Counter == "" {
		address = keyspace.NewAddress(keyspace.Map, first.Map, first.Key)
	}
	getGroup := func(shardMap *keyspace.ShardMap) int {
		if r.config.LocalOnly {
			return r.config.LocalID.Group
		}
		return shardMap.GetOwner(address)
	}
	// A coordinator's answer names the group that has failed. A later attempt without an answer must not replace it,
	// because the watchdog cancels each slow attempt on a follower.
	var lastAnswer *reprisev1.Error
	var networkErr *net.OpError // It belongs to the latest attempt.
	err = r.runKeyedCall(ctx, getGroup, call{acceptsFollower: true, invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
		response, err = node.Read(ctx, request)
		if err == nil && len(response.Values) != len(request.Keys) {
			return reprisev1.NewError(rpc.Internal, "group %d returned %d values for %d keys", getGroup(r.GetShardMap()), len(response.Values), len(request.Keys))
		}
		networkErr, _ = errors.AsType[*net.OpError](err)
		if decoded := rpc.DecodeError(err); decoded.GetCode() == rpc.Unavailable && networkErr == nil {
			lastAnswer = decoded
		}
		return err
	}})
	if lastAnswer != nil && rpc.DecodeError(err).GetCode() == rpc.Unavailable {
		if networkErr != nil {
			return nil, reprisev1.NewError(rpc.Unavailable, "%s; a later attempt at group %d failed: %v", lastAnswer.Message, getGroup(r.GetShardMap()), networkErr)
		}
		return nil, lastAnswer
	}
	return response, err
}

// StreamOutcomes passes the batches of one group to send, and resumes after the last one that it passed
// when the leader changes. It returns nil only after a final batch. An error of send is returned unchanged.
func (r *Router) StreamOutcomes(ctx context.Context, request *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	cursor, fromLatest, failsIfRetired := request.Cursor, request.FromLatest, request.FailsIfRetired
	var sendErr error
	// isFinished reports whether the stream's end is known without asking its group, whose nodes may have stopped.
	isFinished := func(shardMap *keyspace.ShardMap) bool {
		return shardMap.IsRemoved(int(request.Group)) &&
			(fromLatest || cursor == outcomecursor.Final || r.GetTopology().Groups[request.Group].GetIsRetired())
	}
	finishStream := func() error {
		if !fromLatest && (cursor != 0 || failsIfRetired) && cursor != outcomecursor.Final {
			return reprisev1.NewError(rpc.FailedPrecondition, "cursor: group %d was retired, so its outcomes after %d are gone; the cursor %d skips them",
				request.Group, cursor, outcomecursor.Final)
		}
		return send(NewFinalBatch(r.GetGroupCount()))
	}
	if isFinished(r.GetShardMap()) {
		return finishStream()
	}
	err := r.runCall(ctx, call{
		group:      int(request.Group),
		hasMoved:   isFinished,
		timeout:    heartbeatTimeout,
		isLongPoll: true,
		invoke: func(ctx context.Context, node Node, progress *attempt) error {
			resumption := &reprisev1.StreamOutcomesRequest{
				Group: request.Group, Cursor: cursor, FromLatest: fromLatest, IncludeAudit: request.IncludeAudit,
				FollowsAddedGroups: request.FollowsAddedGroups, FailsIfRetired: failsIfRetired,
			}
			err := node.StreamOutcomes(ctx, resumption, func(batch *reprisev1.OutcomeBatch) error {
				progress.stopWaiting()
				defer progress.startWaiting()
				cursor, fromLatest, failsIfRetired = batch.Cursor, false, true
				sendErr = send(batch)
				return sendErr
			})
			if sendErr != nil || err == nil && cursor == outcomecursor.Final {
				return nil
			}
			if err == nil {
				return reprisev1.NewError(rpc.Unavailable, "the node ended the stream")
			}
			return err
		},
	})
	if sendErr != nil {
		return sendErr
	}
	if errors.Is(err, ErrShardMoved) {
		return finishStream()
	}
	return err
}

// NewFinalBatch returns the last batch in the outcome stream of a removed group.
func NewFinalBatch(groupCount int) *reprisev1.OutcomeBatch {
	return &reprisev1.OutcomeBatch{Cursor: outcomecursor.Final, GroupCount: uint32(groupCount), IsFinal: new(true)}
}
