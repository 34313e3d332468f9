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
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
)

// streamHeartbeatInterval is the longest silence on an outcome stream.
const streamHeartbeatInterval = time.Second

// maxOutcomeBatchBytes is the default limit of gRPC clients. Only a batch of one block can exceed it, because a cursor
// names the end of a block.
const maxOutcomeBatchBytes = 4 << 20

// outcomeWatch is a one-time notification of an outcome. It takes effect before any later call.
type outcomeWatch struct {
	instance *instance
	notified chan struct{}
	// encodedBlock may be read once notified is closed.
	encodedBlock []byte
	// cancel is confined to the loop.
	cancel func()
}

func (b backend) watchOutcome(id string) *outcomeWatch {
	watch := &outcomeWatch{instance: b.instance.Load(), notified: make(chan struct{})}
	if watch.instance != nil {
		watch.instance.loop.Post(func() {
			watch.cancel = watch.instance.replica.Outcomes.WatchOutcome(id, func(encodedBlock []byte) {
				watch.encodedBlock = encodedBlock
				close(watch.notified)
			})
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
	case <-timer.C:
	case <-w.instance.loop.Done():
	case <-ctx.Done():
	}
}

// getBlock returns the block of the notification if it follows sequence. Reading the history instead would
// take two further loop events.
func (w *outcomeWatch) getBlock(sequence uint64, includeAudit bool) []*historypb.Block {
	select {
	case <-w.notified:
	default:
		return nil
	}
	block := &historypb.Block{}
	if w.encodedBlock == nil || block.UnmarshalVTUnsafe(w.encodedBlock) != nil || block.Sequence != sequence+1 {
		return nil
	}
	if !includeAudit && !replica.NeedsAudits(block) {
		block.Audits = nil
	}
	return []*historypb.Block{block}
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
	cursor, err := callReplica(ctx, b.node, notLeader, func(r *replica.Replica, done func(uint64, *reprisev1.Error)) {
		r.Outcomes.OpenOutcomeStream(request.Cursor, request.FromLatest, replicaapi.ConvertError(done))
	})
	batch := &reprisev1.OutcomeBatch{Cursor: cursor}
	for err == nil {
		err = send(batch)
		if err == nil {
			batch, err = b.readOutcomeBatch(ctx, batch.Cursor, request.IncludeAudit)
		}
	}
	return err
}

// readOutcomeBatch returns once it has an outcome, or a heartbeat is due.
func (b backend) readOutcomeBatch(
	ctx context.Context, cursor uint64, includeAudit bool,
) (*reprisev1.OutcomeBatch, error) {
	deadline := time.Now().Add(streamHeartbeatInterval)
	for {
		batch, err := b.waitForBlocks(ctx, cursor, includeAudit, deadline)
		if err != nil || len(batch.Transactions) > 0 || !time.Now().Before(deadline) {
			return batch, err
		}
		cursor = batch.Cursor
	}
}

// waitForBlocks returns the batch of the blocks that follow cursor. It may have none, at the latest at deadline.
func (b backend) waitForBlocks(
	ctx context.Context, cursor uint64, includeAudit bool, deadline time.Time,
) (*reprisev1.OutcomeBatch, error) {
	// The watch precedes the read, so no block falls between them.
	watch := b.watchOutcome(replica.AnyTransaction)
	defer watch.cancelWatch()
	sequence := outcomecursor.GetSequence(cursor)
	readBlocks := func(r *replica.Replica, done replicaapi.Callback[[]*historypb.Block]) {
		r.Outcomes.ReadOutcomes(sequence, includeAudit, replicaapi.ConvertError(done))
	}
	batch, err := server.RunLongPollQuery(ctx, func() (*reprisev1.OutcomeBatch, error) {
		blocks, err := callReplica(ctx, b.node, notLeader, readBlocks)
		if err != nil || len(blocks) == 0 {
			return nil, err
		}
		return b.convertBlocks(cursor, blocks, includeAudit)
	})
	if err != nil || batch != nil {
		return batch, err
	}
	watch.waitForChange(ctx, deadline)
	return b.convertBlocks(cursor, watch.getBlock(sequence, includeAudit), includeAudit)
}

// convertBlocks returns the batch of blocks, which follow cursor. It ends before the first further block that would
// take it beyond maxOutcomeBatchBytes.
func (b backend) convertBlocks(cursor uint64, blocks []*historypb.Block, includeAudit bool) (*reprisev1.OutcomeBatch, error) {
	batch, err := replicaapi.ConvertBlocks(b.config.Self.Group, cursor, blocks)
	if err != nil {
		return nil, err
	}
	if !includeAudit {
		replicaapi.RemoveAudits(batch.Transactions)
	}
	outcomeCount, byteCount := 0, (&reprisev1.OutcomeBatch{Cursor: math.MaxUint64}).SizeVT()
	for index, block := range blocks {
		byteCount += (&reprisev1.OutcomeBatch{Transactions: batch.Transactions[outcomeCount:][:len(block.Outcomes)]}).SizeVT()
		if index > 0 && byteCount > maxOutcomeBatchBytes {
			blocks, batch.Transactions = blocks[:index], slices.Delete(batch.Transactions, outcomeCount, len(batch.Transactions))
			break
		}
		outcomeCount += len(block.Outcomes)
	}
	if len(blocks) > 0 {
		lastBlock := blocks[len(blocks)-1]
		batch.Cursor = outcomecursor.NewChecked(lastBlock.Sequence, historyhash.HashBlock(lastBlock))
	}
	return batch, nil
}
