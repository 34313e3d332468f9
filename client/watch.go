package client

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// WatchOptions selects the outcomes that WatchOutcomes delivers. The zero value selects all history.
type WatchOptions struct {
	// Cursors is empty for a new consumer. Otherwise it holds for each group the Cursor of the last batch that was
	// processed, or 0. It may omit the groups that were added since.
	Cursors []uint64
	// FromLatest skips the outcomes that precede each group's stream. It excludes Cursors.
	FromLatest bool
	// SelectGroup, if not nil, reports whether to follow a group, so that several consumers can divide them. It must select one
	// of the present groups, and may be called concurrently.
	SelectGroup func(group int) bool
	// IncludeAudit sets Transaction.Audit.
	IncludeAudit bool
	// IncludeHeartbeats also delivers the empty batch that a group sends after each second without an outcome.
	IncludeHeartbeats bool
	// OnEstablished, if not nil, is called once, when the first batch of every selected group has been processed.
	// Even with FromLatest, the outcome of each transaction that is started afterwards is delivered.
	OnEstablished func()
}

// OutcomeBatch holds consecutive outcomes of one group.
type OutcomeBatch struct {
	Group int
	// Transactions have committed or aborted. It is empty in a batch that only reports a cursor, as the
	// first batch of each group does.
	Transactions []Transaction
	// Cursor resumes the group's stream after this batch.
	Cursor uint64
	// WatermarkMicros is a lower bound for the EndTimeMicros of the group's later outcomes. Zero states nothing.
	WatermarkMicros int64
	// GroupCount is the number of groups that can have outcomes below WatermarkMicros.
	GroupCount int
	// IsFinal marks the last batch of a removed group. Its Cursor must be stored like any other.
	IsFinal bool
}

// WatchOutcomes delivers each outcome of every group once, also across leader changes, until ctx ends
// or callback fails. It always returns an error; an error of callback is returned unchanged.
//
// Calls of callback for one group are sequential and in the order of its log; calls for different groups
// are concurrent. callback may keep the batch, and a slow callback slows only its group's stream.
// The streams of added groups begin by themselves, so Group can exceed an earlier result of GetGroupCount.
//
// A watch without Cursors omits the groups that are already retired. It fails with ErrFailedPrecondition if any other
// group is retired before its final batch is processed.
func (c *Client) WatchOutcomes(ctx context.Context, options WatchOptions, callback func(OutcomeBatch) error) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	groupCount := c.GetGroupCount()
	hasPosition := options.FromLatest || len(options.Cursors) > 0
	if options.FromLatest || len(options.Cursors) > groupCount {
		groupCount = c.router.RefreshShardMap(ctx).GetGroupCount()
	}
	if len(options.Cursors) > 0 && options.FromLatest {
		return newError(validation.NewError("Cursors", "must be empty with FromLatest"), nil)
	}
	if len(options.Cursors) > 0 && (len(options.Cursors) < rpc.GetInitialGroupCount(c.topology) || len(options.Cursors) > len(c.GetTopology().Groups)) {
		return newError(validation.NewError("Cursors", "has %d entries for %d groups", len(options.Cursors), groupCount), nil)
	}
	cursors := make([]uint64, max(groupCount, len(options.Cursors)))
	copy(cursors, options.Cursors)

	isSelected := func(group int) bool { return options.SelectGroup == nil || options.SelectGroup(group) }
	var selectedCount int64
	for group := range cursors {
		if isSelected(group) {
			selectedCount++
		}
	}
	if selectedCount == 0 {
		return newError(validation.NewError("SelectGroup", "selects none of %d groups", len(cursors)), nil)
	}

	streams, ctx := errgroup.WithContext(ctx)
	var streamCount, establishedCount atomic.Int64
	var startStreams func(groupCount int)
	handleBatch := func(batch OutcomeBatch) error {
		if batch.GroupCount > c.GetGroupCount() {
			c.router.RefreshShardMap(ctx)
		}
		err := callback(batch)
		if err == nil {
			startStreams(batch.GroupCount)
		}
		return err
	}
	runStream := func(group int, failsIfRetired bool) error {
		isAdded := group >= len(cursors)
		request := &reprisev1.StreamOutcomesRequest{
			Group: uint32(group), IncludeAudit: options.IncludeAudit, FollowsAddedGroups: true, FailsIfRetired: failsIfRetired,
		}
		if !isAdded {
			request.Cursor, request.FromLatest = cursors[group], options.FromLatest
		}
		return c.watchGroup(ctx, request, options.IncludeHeartbeats, handleBatch, func() {
			if !isAdded && establishedCount.Add(1) == selectedCount && options.OnEstablished != nil {
				options.OnEstablished()
			}
		})
	}
	startStreams = func(groupCount int) {
		for group := streamCount.Load(); group < int64(groupCount); group = streamCount.Load() {
			if streamCount.CompareAndSwap(group, group+1) && isSelected(int(group)) {
				// The first batches can announce groups that were retired before the call.
				failsIfRetired := hasPosition || establishedCount.Load() == selectedCount
				streams.Go(func() error { return runStream(int(group), failsIfRetired) })
			}
		}
	}
	startStreams(len(cursors))
	if err := streams.Wait(); err != nil { // The stream of group 0 has no final batch.
		return err
	}
	return newError(reprisev1.NewError(rpc.FailedPrecondition, "each group that SelectGroup selects was removed"), nil)
}

func (c *Client) watchGroup(ctx context.Context, request *reprisev1.StreamOutcomesRequest, includeHeartbeats bool, callback func(OutcomeBatch) error, onEstablished func()) error {
	var (
		isEstablished bool
		lastCursor    uint64
		callbackErr   error
	)
	for int(request.Group) >= len(c.GetTopology().Groups) {
		if c.router.RefreshShardMap(ctx).GetGroupCount() <= int(request.Group) && !contexttime.Sleep(ctx, routing.RedirectRetryDelay) {
			return convertError(ctx, ctx.Err())
		}
	}
	err := c.router.StreamOutcomes(ctx, request, func(batch *reprisev1.OutcomeBatch) error {
		if isEstablished && !includeHeartbeats && len(batch.Transactions) == 0 && batch.Cursor == lastCursor {
			return nil
		}
		lastCursor = batch.Cursor
		callbackErr = callback(OutcomeBatch{
			Group: int(request.Group), Transactions: convertTransactions(batch.Transactions), Cursor: batch.Cursor,
			WatermarkMicros: batch.WatermarkMicros, GroupCount: int(batch.GroupCount), IsFinal: batch.GetIsFinal(),
		})
		if callbackErr == nil && !isEstablished {
			isEstablished = true
			onEstablished()
		}
		return callbackErr
	})
	if callbackErr != nil || err == nil {
		return callbackErr
	}
	return convertError(ctx, err)
}
