package client

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

type writeState uint8

const (
	writeQueued writeState = iota
	writeInFlight
	writeFinished
)

// pendingWrite is a write from its call until its callback.
type pendingWrite struct {
	request.Write
	ctx      context.Context
	callback Callback
	group    int
	size     int

	// The remaining fields are guarded by the batcher's mutex. Whoever sets state to
	// writeFinished sets result and err, which never change afterwards, and runs the callback.
	failures routing.WriteFailures
	state    writeState
	result   WriteResult
	err      error
}

// newFinalError returns the error of a write that gets no further attempt. cause, unless nil, ended the retries.
func (w *pendingWrite) newFinalError(cause error) error {
	return newError(rpc.ToAPIError(w.failures.GetFinalError(w.Kind, w.group)), cause)
}

// writeQueue holds the writes of one priority for one group. The batcher's mutex guards it.
type writeQueue struct {
	// writes await an attempt, oldest first. Finished ones stay until the next batch or sweep.
	writes []*pendingWrite
	// pendingCount and pendingBytes cover the unfinished writes, queued or in flight.
	pendingCount, pendingBytes int
	// capacityFreed, if not nil, is closed when a write finishes.
	capacityFreed chan struct{}

	backoff routing.Backoff
	// resumeTime is when the queue may be sent again after a failed attempt.
	resumeTime time.Time
}

// hasCapacity admits any write to an empty queue, so that no limit blocks a write forever.
func (q *writeQueue) hasCapacity(write *pendingWrite, settings config) bool {
	return q.pendingCount == 0 || q.pendingCount < settings.maxPendingWrites && q.pendingBytes+write.size <= settings.maxPendingBytes
}

func (q *writeQueue) addWrite(write *pendingWrite) {
	q.writes = append(q.writes, write)
	q.pendingCount++
	q.pendingBytes += write.size
}

func (q *writeQueue) finishWrite(write *pendingWrite, result WriteResult, err error) {
	write.state, write.result, write.err = writeFinished, result, err
	q.pendingCount--
	q.pendingBytes -= write.size
	if q.capacityFreed != nil {
		close(q.capacityFreed)
		q.capacityFreed = nil
	}
}

// moveToBatch moves the oldest writes to target until it holds maxCount writes or maxBytes bytes. An empty target
// takes a write of any size.
func (q *writeQueue) moveToBatch(target *batch, maxCount, maxBytes int) {
	takenCount := 0
	for _, write := range q.writes {
		// A write whose context has ended is not sent, so it stays refused.
		if write.state == writeQueued && write.ctx.Err() != nil {
			target.expired = append(target.expired, write)
		} else if write.state == writeQueued {
			if len(target.writes) >= maxCount || len(target.writes) > 0 && target.size+write.size > maxBytes {
				break
			}
			write.state = writeInFlight
			target.writes, target.size = append(target.writes, write), target.size+write.size
		}
		takenCount++
	}
	clear(q.writes[:takenCount])
	if takenCount == len(q.writes) {
		q.writes = q.writes[:0]
	} else {
		q.writes = q.writes[takenCount:]
	}
}

// batch is the writes of one Submit call.
type batch struct {
	writes []*pendingWrite
	size   int
	// expired are the writes that were left out because their context had ended.
	expired []*pendingWrite
}
