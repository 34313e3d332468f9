package client

import (
	"cmp"
	"container/heap"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// journal/client-batching.md explains these values.
const (
	maxBatchesInFlight = 20
	maxBatchSize       = min(4*routing.FullBatchSize, limits.MaxBatchItems)
	maxBatchBytes      = min(2<<20, limits.MaxRequestBytes)
	// sweepInterval is the period at which the contexts of unfinished writes are checked.
	sweepInterval = 50 * time.Millisecond
	// A batch of starts waits for up to startDelayPerGroup for each group of the cluster, within routing.MaxBatchDelay and
	// maxStartDelay. So the client's rate of calls does not grow with the cluster (journal/calls-to-many-groups.md).
	startDelayPerGroup = 160 * time.Microsecond
	maxStartDelay      = 10 * time.Millisecond
)

// groupBatchers has a batcher for each class of writes. An overloaded group refuses starts and needs the others to
// finish its open transactions, and the answer to a start or a cancellation can take seconds.
type groupBatchers struct{ starts, messages, aborts *batcher }

func startGroupBatchers(client *Client, group int, settings config) groupBatchers {
	startBatcher := func() *batcher {
		b := &batcher{client: client, group: group, settings: settings, wakeup: make(chan struct{}, 1), idleSenders: make(chan *batch)}
		b.linkWindow.limitBytes = maxWindowBytes
		client.goroutines.Go(b.runScheduler)
		return b
	}
	return groupBatchers{startBatcher(), startBatcher(), startBatcher()}
}

func (g groupBatchers) selectBatcher(write *pendingWrite) *batcher {
	switch {
	case write.Kind.IsAbort():
		return g.aborts
	case write.IsMessage():
		return g.messages
	}
	return g.starts
}

// batcher collects the writes of one class for one group into Submit calls, and retries those that fail. One
// goroutine schedules the batches, and each batch in flight has its own.
//
// Invariant: each unfinished write is in exactly one of blockedWrites, a queue and a batch in flight.
type batcher struct {
	client   *Client
	group    int
	settings config
	wakeup   chan struct{}
	// idleSenders is read by the goroutines of answered batches. A new one would have to grow its stack.
	idleSenders chan *batch
	// unblockedWrites is guarded by the mutex of the cancellationOrder.
	unblockedWrites []*pendingWrite

	mutex sync.Mutex
	// queues lacks the scopes that were idle at the latest sweep.
	queues       []*scopeQueue
	classWindow  refusalWindow
	linkWindow   sendWindow
	lastSequence uint64
	// blockedWrites wait for the cancellationOrder. Those in another state stay until the next sweep.
	blockedWrites []*pendingWrite
	// pendingCount and pendingBytes cover the unfinished writes, queued or in flight.
	pendingCount, pendingBytes int
	// sharedContext is nil unless the contexts of all unfinished writes end with it.
	sharedContext context.Context
	// capacityFreed, if not nil, is closed when a write finishes.
	capacityFreed chan struct{}
}

func (b *batcher) findQueueLocked(key scopeKey) *scopeQueue {
	for _, queue := range b.queues {
		if queue.key == key {
			return queue
		}
	}
	return nil
}

func (b *batcher) ensureQueueLocked(key scopeKey) *scopeQueue {
	queue := b.findQueueLocked(key)
	if queue == nil {
		queue = &scopeQueue{key: key}
		b.queues = append(b.queues, queue)
	}
	return queue
}

// selectQueueLocked returns the queue of a new write. Starts of different programs never share a batch, whose answer
// waits for their first steps. Messages of different names do, unless one name is being refused.
func (b *batcher) selectQueueLocked(write *pendingWrite) *scopeQueue {
	key := scopeKey{scope: request.ScopeProgram, name: write.Name}
	if write.Kind != request.Start && b.findQueueLocked(key) == nil {
		key = scopeKey{scope: request.ScopeClass}
	}
	return b.ensureQueueLocked(key)
}

func (b *batcher) wakeScheduler() {
	select {
	case b.wakeup <- struct{}{}:
	default:
	}
}

// getStopCause returns why write must not be attempted again, or nil.
func (b *batcher) getStopCause(write *pendingWrite) error {
	if b.client.lifetime.Err() != nil {
		return ErrClosed
	}
	return write.ctx.Err()
}

// hasCapacityLocked admits any write to an empty batcher, so that no limit blocks a write forever.
func (b *batcher) hasCapacityLocked(write *pendingWrite) bool {
	return b.pendingCount == 0 || b.pendingCount < b.settings.maxPendingWrites && b.pendingBytes+write.size <= b.settings.maxPendingBytes
}

func (b *batcher) enqueueWrite(write *pendingWrite) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The check is under the mutex, so the sweep after Close sees every write that passed it.
	if cause := b.getStopCause(write); cause != nil {
		return write.newFinalError(cause)
	}
	for !b.hasCapacityLocked(write) {
		if b.settings.refuseWhenFull {
			return b.newQueueFullError(nil)
		}
		if b.capacityFreed == nil {
			b.capacityFreed = make(chan struct{})
		}
		capacityFreed := b.capacityFreed
		b.mutex.Unlock()
		select {
		case <-capacityFreed:
		case <-write.ctx.Done():
		}
		b.mutex.Lock()
		if cause := b.getStopCause(write); cause != nil {
			return b.newQueueFullError(cause)
		}
	}
	if b.pendingCount == 0 {
		b.sharedContext = write.ctx
	} else if b.sharedContext != nil && write.ctx.Done() != b.sharedContext.Done() {
		b.sharedContext = nil
	}
	b.lastSequence++
	write.sequence, b.pendingCount, b.pendingBytes = b.lastSequence, b.pendingCount+1, b.pendingBytes+write.size
	if b.client.batchers.order.addWrite(write) {
		write.state, b.blockedWrites = writeBlocked, append(b.blockedWrites, write)
		if len(b.blockedWrites) == 1 {
			b.wakeScheduler()
		}
		return nil
	}
	queue := b.selectQueueLocked(write)
	wasReady := b.isBatchReadyLocked(queue)
	heap.Push(&queue.writes, write)
	if len(queue.writes) == 1 || !wasReady && b.isBatchReadyLocked(queue) {
		b.wakeScheduler()
	}
	return nil
}

func (b *batcher) queueUnblockedWritesLocked() {
	for _, write := range b.client.batchers.order.takeUnblockedWrites(b) {
		if write.state == writeBlocked {
			write.state = writeQueued
			heap.Push(&b.selectQueueLocked(write).writes, write)
		}
	}
}

func (b *batcher) newQueueFullError(cause error) error {
	return newError(reprisev1.NewError(rpc.Overloaded, "the client's queue for group %d has reached its limit of %d writes or %d bytes",
		b.group, b.settings.maxPendingWrites, b.settings.maxPendingBytes), cause)
}

func (b *batcher) finishWriteLocked(write *pendingWrite, result WriteResult, err error) {
	write.state, write.result, write.err = writeFinished, result, err
	b.client.batchers.order.removeWrite(write)
	b.pendingCount, b.pendingBytes = b.pendingCount-1, b.pendingBytes-write.size
	if b.capacityFreed != nil {
		close(b.capacityFreed)
		b.capacityFreed = nil
	}
}

// abandonWrite finishes a write whose context has ended, unless it is finished already. It runs no callback.
func (b *batcher) abandonWrite(write *pendingWrite) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.expireLocked(nil, write)
}

var errInFlight = request.NewError(request.OutcomeUnknown, "an attempt was in flight")

// expireLocked finishes write and appends it to finished, if it is unfinished and has a stop cause.
func (b *batcher) expireLocked(finished []*pendingWrite, write *pendingWrite) []*pendingWrite {
	cause := b.getStopCause(write)
	if cause == nil || write.state == writeFinished {
		return finished
	}
	if write.state == writeInFlight {
		write.failures.RecordFailure(errInFlight)
	} else if write.state == writeBlocked {
		write.failures.RecordFailure(errBlocked)
	} else if write.failures == (routing.WriteFailures{}) {
		// A write that a window has held back reports the refusal that caused it.
		if refusal := cmp.Or(b.selectQueueLocked(write).window.refusal, b.classWindow.refusal); refusal != nil {
			write.failures.RecordFailure(refusal)
		}
	}
	b.finishWriteLocked(write, WriteResult{}, write.newFinalError(cause))
	return append(finished, write)
}

// sweepLocked blocks new writes, so it skips a backlog whose only context has not ended.
func (b *batcher) sweepLocked(now time.Time) (finished []*pendingWrite) {
	if b.pendingCount == 0 || b.sharedContext == nil || b.sharedContext.Err() != nil || b.client.lifetime.Err() != nil {
		finished = b.expireAllLocked()
	}
	b.blockedWrites = slices.DeleteFunc(b.blockedWrites, func(write *pendingWrite) bool { return write.state != writeBlocked })
	b.queues = slices.DeleteFunc(b.queues, func(queue *scopeQueue) bool {
		return len(queue.writes)+len(queue.batchesInFlight) == 0 && !queue.window.resumeTime.After(now)
	})
	return finished
}

func (b *batcher) expireAllLocked() (finished []*pendingWrite) {
	for _, write := range b.blockedWrites {
		finished = b.expireLocked(finished, write)
	}
	for _, queue := range b.queues {
		previousCount := len(queue.writes)
		queue.writes = slices.DeleteFunc(queue.writes, func(write *pendingWrite) bool {
			finished = b.expireLocked(finished, write)
			return write.state == writeFinished
		})
		if len(queue.writes) < previousCount {
			heap.Init(&queue.writes)
		}
		for _, current := range queue.batchesInFlight {
			for _, write := range current.writes {
				finished = b.expireLocked(finished, write)
			}
		}
	}
	return finished
}

func (b *batcher) runScheduler() {
	timer := time.NewTimer(sweepInterval)
	defer timer.Stop()
	defer close(b.idleSenders)
	var sweepTime time.Time
	for isClosed := false; !isClosed; {
		select {
		case <-b.wakeup:
		case <-timer.C:
		case <-b.client.lifetime.Done():
			isClosed = true
		}
		b.mutex.Lock()
		b.queueUnblockedWritesLocked()
		now := time.Now()
		var expired []*pendingWrite
		if isClosed || !now.Before(sweepTime) {
			expired = b.sweepLocked(now)
			sweepTime = time.Now().Add(sweepInterval)
		}
		queue, sendTime := b.selectNextQueueLocked(now)
		for ; queue != nil && !sendTime.After(now); queue, sendTime = b.selectNextQueueLocked(now) {
			expired = b.startBatchLocked(expired, queue, now)
		}
		switch {
		case queue != nil && sendTime.Before(sweepTime):
			timer.Reset(sendTime.Sub(now))
		case len(b.queues)+len(b.blockedWrites) > 0:
			timer.Reset(time.Until(sweepTime))
		default:
			timer.Stop()
		}
		b.mutex.Unlock()
		if len(expired) > 0 {
			b.client.goroutines.Go(func() { runCallbacks(expired) })
		}
	}
}

// countSendableLocked returns how many writes of queue its windows admit. The result can be negative.
func (b *batcher) countSendableLocked(queue *scopeQueue) int {
	return min(len(queue.writes), queue.window.getFreeCount(), b.classWindow.getFreeCount())
}

// isBatchReadyLocked reports whether a batch of queue leaves before getMaxDelay.
func (b *batcher) isBatchReadyLocked(queue *scopeQueue) bool {
	return routing.IsBatchReady(b.countSendableLocked(queue), queue.window.inFlightCount)
}

// getMaxDelay returns the time after which a batch that begins with write follows the previous one, even if it is not ready.
func (b *batcher) getMaxDelay(write *pendingWrite) time.Duration {
	if write.Kind != request.Start {
		return routing.MaxBatchDelay
	}
	return min(max(time.Duration(b.client.GetGroupCount())*startDelayPerGroup, routing.MaxBatchDelay), maxStartDelay)
}

// selectNextQueueLocked returns the queue whose batch is due first, or nil if all wait for a write or an answer. Of
// those that are due now, it selects the one with the oldest write.
func (b *batcher) selectNextQueueLocked(now time.Time) (next *scopeQueue, sendTime time.Time) {
	if b.linkWindow.getFreeBytes() < minWindowBytes/2 {
		return nil, sendTime
	}
	for _, queue := range b.queues {
		if b.countSendableLocked(queue) <= 0 || len(queue.batchesInFlight) >= maxBatchesInFlight {
			continue
		}
		dueTime := getLatestTime(now, queue.window.resumeTime, b.classWindow.resumeTime, queue.writes[0].retryTime)
		if !b.isBatchReadyLocked(queue) {
			dueTime = getLatestTime(dueTime, queue.lastSendTime.Add(b.getMaxDelay(queue.writes[0])))
		}
		if next == nil || dueTime.Before(sendTime) || dueTime.Equal(sendTime) && queue.writes[0].sequence < next.writes[0].sequence {
			next, sendTime = queue, dueTime
		}
	}
	return next, sendTime
}

// startBatchLocked sends the oldest writes of queue, and appends those whose context has ended to expired.
func (b *batcher) startBatchLocked(expired []*pendingWrite, queue *scopeQueue, now time.Time) []*pendingWrite {
	maxCount := min(b.countSendableLocked(queue), queue.window.getMaxBatchSize(), b.classWindow.getMaxBatchSize())
	maxBytes := min(b.linkWindow.getFreeBytes(), maxBatchBytes)
	next := &batch{
		queue: queue, writes: make([]*pendingWrite, 0, maxCount), sendTime: now, queueRound: queue.window.round, classRound: b.classWindow.round,
	}
	for len(queue.writes) > 0 && len(next.writes) < maxCount {
		write := queue.writes[0]
		// An empty batch takes a write of any size.
		if write.retryTime.After(now) || next.size > 0 && next.size+write.size > maxBytes {
			break
		}
		heap.Pop(&queue.writes)
		expired = b.expireLocked(expired, write)
		if write.state == writeQueued {
			write.state = writeInFlight
			next.writes, next.size = append(next.writes, write), next.size+write.size
		}
	}
	if len(next.writes) > 0 {
		queue.batchesInFlight, queue.lastSendTime = append(queue.batchesInFlight, next), now
		queue.window.inFlightCount += len(next.writes)
		b.classWindow.inFlightCount += len(next.writes)
		b.classWindow.recordSend(now)
		b.linkWindow.addBatch(next.size)
		select {
		case b.idleSenders <- next:
		default:
			b.client.goroutines.Go(func() { b.runSender(next) })
		}
	}
	return expired
}

func getLatestTime(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
