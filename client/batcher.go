package client

import (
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
)

// batcher collects the writes for one group into Submit calls, and retries those that fail. One
// goroutine schedules the batches, and each batch in flight has its own.
//
// Starts have their own queue, capacity and backoff, because an overloaded group refuses starts and
// needs the other writes to finish its open transactions. Because of selectBatcher, each batcher uses
// only one of its two queues.
//
// Invariant: each unfinished write is in exactly one of a queue and a batch in flight.
type batcher struct {
	client   *Client
	group    int
	settings config
	wakeup   chan struct{}
	// cancellations and messages are further batchers for the group, in which these fields are nil. The answer to a start
	// or a cancellation can take seconds, so neither shares a batch, backoff or in-flight limit with other kinds of writes.
	cancellations, messages *batcher

	mutex              sync.Mutex
	starts, others     writeQueue
	batchesInFlight    []*batch
	inFlightWriteCount int
	window             sendWindow
	lastSendTime       time.Time
}

func startBatcher(client *Client, group int, settings config) *batcher {
	b := startScheduler(client, group, settings)
	b.cancellations = startScheduler(client, group, settings)
	b.messages = startScheduler(client, group, settings)
	return b
}

func (b *batcher) selectBatcher(write *pendingWrite) *batcher {
	if write.Kind.IsAbort() {
		return b.cancellations
	}
	if write.IsMessage() {
		return b.messages
	}
	return b
}

func startScheduler(client *Client, group int, settings config) *batcher {
	b := &batcher{client: client, group: group, settings: settings, wakeup: make(chan struct{}, 1)}
	b.window.limitBytes = maxWindowBytes
	client.goroutines.Go(b.runScheduler)
	return b
}

func (b *batcher) getQueue(write *pendingWrite) *writeQueue {
	if write.Kind == request.Start {
		return &b.starts
	}
	return &b.others
}

func (b *batcher) getQueues() [2]*writeQueue { return [...]*writeQueue{&b.others, &b.starts} }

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

func (b *batcher) enqueueWrite(write *pendingWrite) error {
	queue := b.getQueue(write)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The check is under the mutex, so the sweep after Close sees every write that passed it.
	if cause := b.getStopCause(write); cause != nil {
		return write.newFinalError(cause)
	}
	for !queue.hasCapacity(write, b.settings) {
		if b.settings.refuseWhenFull {
			return b.newQueueFullError(nil)
		}
		if queue.capacityFreed == nil {
			queue.capacityFreed = make(chan struct{})
		}
		capacityFreed := queue.capacityFreed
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
	wasReady := b.isBatchReadyLocked()
	queue.addWrite(write)
	if len(queue.writes) == 1 || !wasReady && b.isBatchReadyLocked() {
		b.wakeScheduler()
	}
	return nil
}

func (b *batcher) newQueueFullError(cause error) error {
	return newError(reprisev1.NewError(rpc.Overloaded, "the client's queue for group %d has reached its limit of %d writes or %d bytes",
		b.group, b.settings.maxPendingWrites, b.settings.maxPendingBytes), cause)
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
	}
	b.getQueue(write).finishWrite(write, WriteResult{}, write.newFinalError(cause))
	return append(finished, write)
}

func (b *batcher) sweepLocked() (finished []*pendingWrite) {
	for _, queue := range b.getQueues() {
		queue.writes = slices.DeleteFunc(queue.writes, func(write *pendingWrite) bool {
			finished = b.expireLocked(finished, write)
			return write.state == writeFinished
		})
	}
	for _, current := range b.batchesInFlight {
		for _, write := range current.writes {
			finished = b.expireLocked(finished, write)
		}
	}
	return finished
}

func (b *batcher) runScheduler() {
	timer := time.NewTimer(sweepInterval)
	defer timer.Stop()
	var sweepTime time.Time
	for isClosed := false; !isClosed; {
		select {
		case <-b.wakeup:
		case <-timer.C:
		case <-b.client.lifetime.Done():
			isClosed = true
		}
		b.mutex.Lock()
		now := time.Now()
		var expired []*pendingWrite
		if isClosed || !now.Before(sweepTime) {
			expired = b.sweepLocked()
			sweepTime = time.Now().Add(sweepInterval)
		}
		sendTime, canSend := b.getSendTimeLocked()
		for ; canSend && !sendTime.After(now); sendTime, canSend = b.getSendTimeLocked() {
			expired = b.startBatchLocked(expired, now)
		}
		switch {
		case canSend && sendTime.Before(sweepTime):
			timer.Reset(sendTime.Sub(now))
		case canSend || len(b.batchesInFlight) > 0:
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

// isBackingOffLocked reports whether queue has been left out of every batch since its latest failure.
func (b *batcher) isBackingOffLocked(queue *writeQueue) bool {
	return queue.resumeTime.After(b.lastSendTime)
}

// isBatchReadyLocked reports whether enough writes are queued for a batch to leave before routing.MaxBatchDelay.
func (b *batcher) isBatchReadyLocked() bool {
	queuedCount := 0
	for _, queue := range b.getQueues() {
		if !b.isBackingOffLocked(queue) {
			queuedCount += len(queue.writes)
		}
	}
	return routing.IsBatchReady(queuedCount, b.inFlightWriteCount)
}

// getSendTimeLocked returns when the next batch is due, unless it has to wait for a write or an answer.
func (b *batcher) getSendTimeLocked() (sendTime time.Time, canSend bool) {
	if len(b.batchesInFlight) >= maxBatchesInFlight || b.window.getFreeBytes() < minWindowBytes/2 {
		return time.Time{}, false
	}
	for _, queue := range b.getQueues() {
		dueTime := queue.resumeTime
		if !b.isBatchReadyLocked() && !b.isBackingOffLocked(queue) {
			dueTime = b.lastSendTime.Add(routing.MaxBatchDelay)
		}
		if len(queue.writes) > 0 && (!canSend || dueTime.Before(sendTime)) {
			sendTime, canSend = dueTime, true
		}
	}
	return sendTime, canSend
}

// startBatchLocked sends the oldest writes, and appends those whose context has ended to expired.
func (b *batcher) startBatchLocked(expired []*pendingWrite, now time.Time) []*pendingWrite {
	next := &batch{writes: make([]*pendingWrite, 0, min(len(b.starts.writes)+len(b.others.writes), maxBatchSize))}
	batchBytes := min(maxBatchBytes, b.window.getFreeBytes())
	// The first pass gives each queue half of the batch, so that neither starves the other.
	for passIndex := range 2 {
		for _, queue := range b.getQueues() {
			maxCount, maxBytes := maxBatchSize, batchBytes
			if passIndex == 0 {
				maxCount, maxBytes = len(next.writes)+maxBatchSize/2, next.size+batchBytes/2
			}
			if !queue.resumeTime.After(now) {
				queue.moveToBatch(next, maxCount, maxBytes)
			}
		}
	}
	for _, write := range next.expired {
		expired = b.expireLocked(expired, write)
	}
	if len(next.writes) > 0 {
		b.batchesInFlight, b.lastSendTime = append(b.batchesInFlight, next), now
		b.inFlightWriteCount += len(next.writes)
		b.window.addBatch(next.size)
		b.client.goroutines.Go(func() { b.submitBatch(next) })
	}
	return expired
}

func (b *batcher) submitBatch(current *batch) {
	writes := make([]request.Write, len(current.writes))
	for index, write := range current.writes {
		writes[index] = write.Write
	}
	startTime := time.Now()
	results := b.client.router.SubmitOnce(b.client.lifetime, b.group, writes)
	runCallbacks(b.recordResults(current, results, startTime))
}

// recordResults requeues the writes of a batch that need another attempt, and returns the finished ones.
func (b *batcher) recordResults(current *batch, results []request.WriteResult, startTime time.Time) []*pendingWrite {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.batchesInFlight = slices.DeleteFunc(b.batchesInFlight, func(other *batch) bool { return other == current })
	b.inFlightWriteCount -= len(current.writes)
	b.window.removeBatch(current.size, startTime, now, results[0].Error.GetCode() != request.OutcomeUnknown)
	finished := make([]*pendingWrite, 0, len(current.writes))
	for _, queue := range b.getQueues() {
		var retries []*pendingWrite
		var retryErr *request.Error
		for index, write := range current.writes {
			if write.state == writeFinished || b.getQueue(write) != queue {
				continue
			}
			err := results[index].Error
			if err == nil {
				queue.backoff = routing.Backoff{}
				result := WriteResult{Duplicate: write.failures.IsDuplicate(results[index]), Expired: results[index].Expired}
				queue.finishWrite(write, result, nil)
				finished = append(finished, write)
				continue
			}
			write.failures.RecordFailure(err)
			write.state = writeQueued
			if !err.Code.IsRetryable() {
				queue.finishWrite(write, WriteResult{}, write.newFinalError(nil))
				finished = append(finished, write)
			} else {
				finished = b.expireLocked(finished, write)
				if write.state == writeQueued {
					retries, retryErr = append(retries, write), err
				}
			}
		}
		if len(retries) > 0 {
			if retryErr.Code == request.Overloaded {
				// The group may refuse only these writes, so they must not precede the others in every batch.
				queue.writes = append(queue.writes, retries...)
			} else {
				queue.writes = append(retries, queue.writes...)
			}
			// Batches that were in flight together count as one failure.
			if !startTime.Before(queue.resumeTime) {
				queue.resumeTime = now.Add(queue.backoff.RecordFailure(rpc.ToAPIError(retryErr)))
			}
		}
	}
	if len(b.starts.writes)+len(b.others.writes) > 0 {
		b.wakeScheduler()
	}
	return finished
}

func runCallbacks(finished []*pendingWrite) {
	for _, write := range finished {
		write.callback(write.result, write.err)
	}
}
