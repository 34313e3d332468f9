package routing

import (
	"context"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// fullBatchBytes leaves room for one further write of any size within limits.MaxRequestBytes.
const fullBatchBytes = limits.MaxRequestBytes / 4

// mergingNode is a remote Node that sends concurrent single writes in one request. A request costs both nodes about a
// hundred times as much as a further write in it.
type mergingNode struct {
	Node

	mutex sync.Mutex
	// queued is the batch that has not been sent, or nil.
	queued        *mergedBatch
	inFlightCount int
}

// mergedBatch is the writes of several callers. The node's mutex guards the fields above answered.
type mergedBatch struct {
	writes    []request.Write
	byteCount int
	timer     *time.Timer
	// waiterCount is the number of callers whose context has not ended.
	waiterCount int
	// cancel is set when the batch is sent.
	cancel context.CancelFunc

	// answered is closed once results and err are set.
	answered chan struct{}
	results  []request.WriteResult
	err      error
}

// SubmitWrites implements Node. A write may still be sent, within MaxBatchDelay, after ctx has ended.
func (n *mergingNode) SubmitWrites(ctx context.Context, writes []request.Write) ([]request.WriteResult, error) {
	// The answer to a cancellation waits for other groups, and would delay those of unrelated callers.
	if len(writes) != 1 || writes[0].Kind.IsAbort() {
		return n.Node.SubmitWrites(ctx, writes)
	}
	batch, index := n.addWrite(&writes[0])
	if batch == nil {
		defer n.finishWrites(1)
		return n.Node.SubmitWrites(ctx, writes)
	}
	select {
	case <-batch.answered:
		if batch.err != nil {
			return nil, batch.err
		}
		return batch.results[index : index+1], nil
	case <-ctx.Done():
		n.leaveBatch(batch)
		return nil, ctx.Err()
	}
}

// addWrite returns the batch of write and its index there, or nil if write leaves alone and the caller must send it.
func (n *mergingNode) addWrite(write *request.Write) (*mergedBatch, int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	batch := n.queued
	if batch == nil {
		if IsBatchReady(1, n.inFlightCount) {
			n.inFlightCount++
			return nil, 0
		}
		batch = &mergedBatch{answered: make(chan struct{})}
		n.queued, batch.timer = batch, time.AfterFunc(MaxBatchDelay, func() { n.sendOverdueBatch(batch) })
	}
	batch.writes = append(batch.writes, *write)
	batch.byteCount += rpc.GetWriteSize(write)
	batch.waiterCount++
	if IsBatchReady(len(batch.writes), n.inFlightCount) || batch.byteCount >= fullBatchBytes {
		n.sendQueuedLocked()
	}
	return batch, len(batch.writes) - 1
}

func (n *mergingNode) sendOverdueBatch(batch *mergedBatch) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.queued == batch {
		n.sendQueuedLocked()
	}
}

func (n *mergingNode) sendQueuedLocked() {
	batch := n.queued
	batch.timer.Stop()
	ctx, cancel := context.WithCancel(context.Background())
	n.queued, batch.cancel = nil, cancel
	n.inFlightCount += len(batch.writes)
	go func() {
		defer cancel()
		batch.results, batch.err = n.Node.SubmitWrites(ctx, batch.writes)
		n.finishWrites(len(batch.writes))
		close(batch.answered)
	}()
}

func (n *mergingNode) finishWrites(count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.inFlightCount -= count
	if n.queued != nil && IsBatchReady(len(n.queued.writes), n.inFlightCount) {
		n.sendQueuedLocked()
	}
}

// leaveBatch discards or cancels batch when its last caller leaves. The callers' watchdog thereby limits its duration.
func (n *mergingNode) leaveBatch(batch *mergedBatch) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	batch.waiterCount--
	switch {
	case batch.waiterCount > 0:
	case n.queued == batch:
		batch.timer.Stop()
		n.queued = nil
	default:
		batch.cancel()
	}
}
