package node

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/outcomecursor"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	replicarequest "github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// streamHeartbeatInterval is the longest silence on an outcome stream.
const streamHeartbeatInterval = time.Second

// maxOutcomeBatchBytes is the default limit of gRPC clients.
const maxOutcomeBatchBytes = 4 << 20

// outcomeWatch is a one-time notification of an outcome. It takes effect before any later call.
type outcomeWatch struct {
	instance *instance
	notified chan struct{}
	// shardMap precedes the watch.
	shardMap *shardMapVersion
	// cancel is confined to the loop.
	cancel func()
}

func (b backend) watchOutcome(id string) *outcomeWatch {
	watch := &outcomeWatch{instance: b.instance.Load(), notified: make(chan struct{}), shardMap: b.shardMap.Load()}
	if watch.instance != nil {
		watch.instance.loop.Post(func() {
			watch.cancel = watch.instance.replica.Outcomes.WatchOutcome(id, func() { close(watch.notified) })
		})
	}
	return watch
}

// waitForChange returns when the outcome may have changed, at the deadline, or when ctx ends.
func (w *outcomeWatch) waitForChange(ctx context.Context, deadline time.Time) {
	if w.instance == nil {
		return
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-w.notified:
	case <-w.shardMap.replaced:
	case <-timer.C:
	case <-w.instance.loop.Done():
	case <-w.instance.stalls.getSignal():
	case <-ctx.Done():
	}
}

func (w *outcomeWatch) cancelWatch() {
	select {
	case <-w.notified:
	default:
		if w.instance != nil {
			w.instance.loop.Post(func() { w.cancel() })
		}
	}
}

func (b backend) Wait(ctx context.Context, request *reprisev1.WaitRequest) (*reprisev1.Transaction, error) {
	deadline := time.Now().Add(time.Duration(request.TimeoutMs) * time.Millisecond)
	lookup := &reprisev1.LookupRequest{Ids: []string{request.Id}, IncludeAudit: request.IncludeAudit}
	for {
		watch := b.watchOutcome(request.Id)
		response, err := server.RunLongPollQuery(ctx, func() (*reprisev1.LookupResponse, error) { return b.Lookup(ctx, lookup) })
		if err != nil {
			watch.cancelWatch()
			return nil, err
		}
		transaction := response.Transactions[0]
		if transaction.GetAwaitsArchive() {
			watch.cancelWatch()
			return nil, rpc.ToAPIError(replicarequest.NewArchiveError(request.Id))
		}
		if transaction.Status != reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN || !time.Now().Before(deadline) {
			watch.cancelWatch()
			return transaction, nil
		}
		watch.waitForChange(ctx, deadline)
		watch.cancelWatch()
	}
}

func (b backend) StreamOutcomes(
	ctx context.Context, request *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error,
) error {
	b.elections.waitForLeader(ctx)
	position, err := callReplica(ctx, b.node, notLeader, func(r *replica.Replica, done replicaapi.Callback[outcomecursor.Position]) {
		r.Outcomes.OpenOutcomeStream(request.Cursor, request.FromLatest, replicaapi.ConvertError(done))
	})
	batch, stream := &outcomeBatch{end: position}, &outcomeStream{backend: b}
	for err == nil {
		// The count is read after the watermark, so it includes each group that can have an earlier outcome.
		groupCount := b.shardMap.Load().GetGroupCount()
		if initialCount := b.config.Topology.GetInitialGroupCount(); groupCount > initialCount && !request.FollowsAddedGroups {
			return reprisev1.NewError(rpc.FailedPrecondition,
				"the cluster has grown from %d to %d groups; update the client, or set follows_added_groups and read them all", initialCount, groupCount)
		}
		if batch.isFinal {
			return send(routing.NewFinalBatch(groupCount))
		}
		err = send(&reprisev1.OutcomeBatch{
			Transactions: batch.transactions, Cursor: batch.end.GetCursor(), WatermarkMicros: batch.watermark,
			GroupCount: uint32(groupCount),
		})
		if err == nil {
			batch, err = stream.readOutcomeBatch(ctx, batch.end, request.IncludeAudit)
		}
	}
	return err
}

// outcomeBatch holds consecutive outcomes, and the position that follows them.
type outcomeBatch struct {
	transactions []*reprisev1.Transaction
	end          outcomecursor.Position
	// watermark is a lower bound for the end times of the outcomes after end.
	watermark int64
	// isFinal means that the group is removed, and has no outcome after end.
	isFinal bool
}

// outcomeStream takes its blocks from a subscription while it is current, and otherwise from the history.
type outcomeStream struct {
	backend      backend
	subscription *blockSubscription
}

// readOutcomeBatch returns once it has an outcome, or a heartbeat is due.
func (s *outcomeStream) readOutcomeBatch(ctx context.Context, start outcomecursor.Position, includeAudit bool) (*outcomeBatch, error) {
	deadline := time.Now().Add(streamHeartbeatInterval)
	for time.Now().Before(deadline) {
		batch, err := s.waitForBlocks(ctx, start, includeAudit, deadline)
		if err != nil || len(batch.transactions) > 0 {
			return batch, err
		}
		start = batch.end
	}
	return callReplica(ctx, s.backend.node, notLeader, func(r *replica.Replica, done replicaapi.Callback[*outcomeBatch]) {
		sequence, shardMap := outcomecursor.GetSequence(start.BlockCursor), r.GetShardMap()
		s.backend.publishShardMap(shardMap)
		isFinal := r.IsServing() && shardMap.IsRemoved(r.GetNodeID().Group) && sequence >= r.Outcomes.GetOutcomeCursor()
		done(&outcomeBatch{end: start, watermark: r.Outcomes.GetWatermark(sequence), isFinal: isFinal}, nil)
	})
}

// waitForBlocks returns the batch of the blocks that follow start. It may have none, at the latest at deadline.
func (s *outcomeStream) waitForBlocks(
	ctx context.Context, start outcomecursor.Position, includeAudit bool, deadline time.Time,
) (batch *outcomeBatch, err error) {
	b, sequence := s.backend, outcomecursor.GetSequence(start.BlockCursor)
	if s.subscription == nil || s.subscription.hasEnded {
		s.subscription, err = b.subscribeBlocks(ctx)
		if err != nil {
			return nil, err
		}
	}
	if blocks := s.subscription.waitForBlocks(sequence, deadline); len(blocks) > 0 {
		for _, block := range blocks {
			if !includeAudit && !replica.NeedsAudits(block) {
				block.Audits = nil
			}
		}
		return b.convertBlocks(start, blocks, includeAudit)
	}
	readBlocks := func(r *replica.Replica, done replicaapi.Callback[[]*historypb.Block]) {
		r.Outcomes.ReadOutcomes(sequence, includeAudit, replicaapi.ConvertError(done))
	}
	return server.RunLongPollQuery(ctx, func() (*outcomeBatch, error) {
		blocks, err := callReplica(ctx, b.node, notLeader, readBlocks)
		if err != nil {
			return nil, err
		}
		return b.convertBlocks(start, blocks, includeAudit)
	})
}

// convertBlocks returns the batch that begins at start, in the first of blocks. It ends before the first further part
// of a block that would take it beyond maxOutcomeBatchBytes.
func (b backend) convertBlocks(start outcomecursor.Position, blocks []*historypb.Block, includeAudit bool) (*outcomeBatch, error) {
	converted, err := replicaapi.ConvertBlocks(b.config.Self.Group, start.BlockCursor, blocks)
	if err != nil {
		return nil, err
	}
	transactions := converted.Transactions
	if !includeAudit {
		replicaapi.RemoveAudits(transactions)
	}
	// getPosition returns the position after blockCount blocks and offset further outcomes.
	getPosition := func(blockCount, offset int) outcomecursor.Position {
		if blockCount == 0 {
			return outcomecursor.Position{BlockCursor: start.BlockCursor, Offset: offset}
		}
		block := blocks[blockCount-1]
		return outcomecursor.Position{BlockCursor: outcomecursor.NewChecked(block.Sequence, historyhash.HashBlock(block)), Offset: offset}
	}
	var blockStartIndex, endIndex, endBlockCount, endOffset int
	byteCount := (&reprisev1.OutcomeBatch{Cursor: math.MaxUint64, WatermarkMicros: math.MaxInt64, GroupCount: math.MaxUint32}).SizeVT()
	addPart := func(partEndIndex, blockCount, offset int) {
		if byteCount > maxOutcomeBatchBytes {
			return
		}
		byteCount += (&reprisev1.OutcomeBatch{Transactions: transactions[endIndex:partEndIndex]}).SizeVT()
		if byteCount <= maxOutcomeBatchBytes || endIndex == start.Offset {
			endIndex, endBlockCount, endOffset = partEndIndex, blockCount, offset
		}
	}
	endIndex, endOffset = start.Offset, start.Offset
	for index, block := range blocks {
		for _, offset := range outcomecursor.ListPartOffsets(block, includeAudit) {
			// The checksums of two blocks may leave too few cursors between them.
			if blockStartIndex+offset > endIndex && getPosition(index, offset).GetCursor() < getPosition(index+1, 0).GetCursor() {
				addPart(blockStartIndex+offset, index, offset)
			}
		}
		blockStartIndex += len(block.Outcomes)
		addPart(blockStartIndex, index+1, 0)
	}
	batch := &outcomeBatch{end: getPosition(endBlockCount, endOffset)}
	if len(blocks) > 0 {
		batch.transactions = slices.Clone(transactions[start.Offset:endIndex])
		batch.watermark = blocks[min(endBlockCount, len(blocks)-1)].Time
	}
	return batch, nil
}
