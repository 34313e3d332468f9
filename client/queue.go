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
	writeQueued  writeState = iota
	writeBlocked            // By the cancellationOrder
	writeInFlight
	writeFinished
)

// pendingWrite is a write from its call until its callback.
type pendingWrite struct {
	request.Write
	ctx      context.Context
	callback Callback
	batcher  *batcher
	size     int
	// blockCount is the number of phases that are not active.
	blockCount int

	// The remaining fields are guarded by the batcher's mutex. Whoever sets state to
	// writeFinished sets result and err, which never change afterwards, and runs the callback.
	sequence  uint64
	retryTime time.Time
	failures  routing.WriteFailures
	state     writeState
	result    WriteResult
	err       error
	// phases is the write's position in the cancellationOrder. firstPhase saves their allocation.
	phases     []*orderPhase
	firstPhase [1]*orderPhase
}

// newFinalError returns the error of a write that gets no further attempt. cause, unless nil, ended the retries.
func (w *pendingWrite) newFinalError(cause error) error {
	return newWriteError(rpc.ToAPIError(w.failures.GetFinalError(w.Kind, w.batcher.group)), cause)
}

// scopeKey identifies a queue of a batcher. name is set for request.ScopeProgram and request.ScopeWrite.
type scopeKey struct {
	scope            request.Scope
	name             string
	destinationGroup int
}

// getRefusalKey returns the queue of a write that was refused with err, whose scope is not the class.
func getRefusalKey(write *pendingWrite, err *request.Error) scopeKey {
	if err.Scope == request.ScopeDestination {
		return scopeKey{scope: err.Scope, destinationGroup: err.DestinationGroup}
	}
	return scopeKey{scope: err.Scope, name: write.Name}
}

// scopeQueue holds the writes of one scope, which share batches. The batcher's mutex guards it.
type scopeQueue struct {
	key scopeKey
	// writes await an attempt. Finished ones stay until the next batch or sweep.
	writes          writeHeap
	window          refusalWindow
	batchesInFlight []*batch
	lastSendTime    time.Time
}

// writeHeap implements heap.Interface, with the lowest sequence number first.
type writeHeap []*pendingWrite

func (h writeHeap) Len() int           { return len(h) }
func (h writeHeap) Less(a, b int) bool { return h[a].sequence < h[b].sequence }
func (h writeHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *writeHeap) Push(write any)    { *h = append(*h, write.(*pendingWrite)) }

func (h *writeHeap) Pop() any {
	last := len(*h) - 1
	write := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return write
}

// batch is the writes of one Submit call.
type batch struct {
	queue    *scopeQueue
	writes   []*pendingWrite
	size     int
	sendTime time.Time
	// queueRound and classRound are the rounds of the two windows at sendTime.
	queueRound, classRound int
}
