package client

import (
	"container/heap"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
)

func (b *batcher) runSender(first *batch) {
	for next := first; next != nil; next = <-b.idleSenders {
		b.submitBatch(next)
	}
}

func (b *batcher) submitBatch(current *batch) {
	writes := make([]request.Write, len(current.writes))
	for index, write := range current.writes {
		writes[index] = write.Write
	}
	if current.queue.key == redirectedKey {
		runCallbacks(b.recordResults(current, b.client.submitRedirected(writes)))
		return
	}
	runCallbacks(b.recordResults(current, b.client.router.SubmitOnce(b.client.lifetime, b.group, writes)))
}

// recordResults requeues the writes of a batch that need another attempt, and returns the finished ones.
func (b *batcher) recordResults(current *batch, results []request.WriteResult) []*pendingWrite {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, queue, acceptedCount := time.Now(), current.queue, 0
	if current.classRound == b.classWindow.round {
		// Redirected writes go to other groups.
		b.classWindow.updateProbing(queue.key == redirectedKey || slices.ContainsFunc(results, isServed))
	}
	finished := make([]*pendingWrite, 0, len(current.writes))
	for index, write := range current.writes {
		switch result := results[index]; {
		case write.state == writeFinished:
		case result.Error == nil:
			acceptedCount++
			b.finishWriteLocked(write, WriteResult{Duplicate: write.failures.IsDuplicate(result), Expired: result.Expired}, nil)
			finished = append(finished, write)
		case result.Error.Code.IsRetryable():
			write.failures.RecordFailure(result.Error)
			if result.Error.IsCancellationPending {
				b.client.batchers.order.removeWrite(write)
			}
			b.requeueLocked(write, current, result.Error, now)
			finished = b.expireLocked(finished, write)
		default:
			acceptedCount++ // The write has passed admission.
			write.failures.RecordFailure(result.Error)
			b.finishWriteLocked(write, WriteResult{}, write.newFinalError(nil))
			finished = append(finished, write)
		}
	}
	queue.batchesInFlight = slices.DeleteFunc(queue.batchesInFlight, func(other *batch) bool { return other == current })
	queue.window.inFlightCount -= len(current.writes)
	b.classWindow.inFlightCount -= len(current.writes)
	b.linkWindow.removeBatch(current.size, current.sendTime, now, results[0].Error.GetCode() != request.OutcomeUnknown)
	hasBacklog := slices.ContainsFunc(b.queues, func(queue *scopeQueue) bool { return len(queue.writes) > 0 })
	if acceptedCount > 0 {
		queue.window.recordAcceptance(acceptedCount, len(queue.writes) > 0)
		b.classWindow.recordAcceptance(acceptedCount, hasBacklog)
	}
	if hasBacklog {
		b.wakeScheduler()
	}
	return finished
}

// isServed is false for a failure of the node or the group.
func isServed(result request.WriteResult) bool {
	err := result.Error
	return err == nil || !err.Code.IsRetryable() || err.Code == request.Overloaded || err.ShardMapEpoch != 0
}

// requeueLocked moves a write that failed with the retryable err to the queue of its scope, and slows that scope down.
// A failure of the node or the group pauses the whole class.
func (b *batcher) requeueLocked(write *pendingWrite, source *batch, err *request.Error, now time.Time) {
	if b.requeueRedirectedLocked(write, err, now) {
		return
	}
	queue, window, round, priorInFlightCount := source.queue, &b.classWindow, source.classRound, 0
	if err.Code == request.Overloaded && err.Scope != request.ScopeClass {
		queue = b.ensureQueueLocked(getRefusalKey(write, err))
		// A write from another queue counts as one of the scope's first round, so it does not prolong later pauses.
		window, round = &queue.window, 0
		if queue == source.queue {
			round = source.queueRound
		} else if err.Scope == request.ScopeProgram {
			// All later messages of this name join the new queue, whose window has yet to count any.
			priorInFlightCount = source.queue.window.inFlightCount
		}
		if err.Scope == request.ScopeWrite {
			// This refusal says nothing about the other writes of the queue, so they take turns.
			b.lastSequence++
			write.sequence = b.lastSequence
		}
	}
	window.recordFailure(err, round, priorInFlightCount, now)
	write.state, write.retryTime = writeQueued, now.Add(err.RetryAfter)
	heap.Push(&queue.writes, write)
}

func runCallbacks(finished []*pendingWrite) {
	for _, write := range finished {
		write.callback(write.result, write.err)
	}
}
