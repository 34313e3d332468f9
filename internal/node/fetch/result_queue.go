package fetch

import "sync"

// fullBatchSize is the size from which a larger batch would save little per signature. It bounds the delay of a
// batch, and the work that one invalid signature causes.
const fullBatchSize = 48

// resultQueue passes finished calls to deliver in batches, off the socket loops. One collector takes whatever has
// arrived while it processed the previous batch, so batches grow with the load and no call waits for a timer. A full
// batch gets its own goroutine, so verification uses as many cores as it needs.
//
// Invariant: if pending is not empty, isCollecting is set.
type resultQueue struct {
	deliver    func([]*inFlightRequest)
	goroutines sync.WaitGroup

	mutex        sync.Mutex
	pending      []*inFlightRequest
	isCollecting bool
}

func newResultQueue(deliver func([]*inFlightRequest)) *resultQueue {
	return &resultQueue{deliver: deliver}
}

// addCall does not block.
func (q *resultQueue) addCall(call *inFlightRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = append(q.pending, call)
	if batch := q.pending; len(batch) == fullBatchSize {
		q.pending = nil
		q.goroutines.Go(func() { q.deliver(batch) })
	} else if !q.isCollecting {
		q.isCollecting = true
		q.goroutines.Go(q.collectBatches)
	}
}

func (q *resultQueue) collectBatches() {
	for {
		q.mutex.Lock()
		batch := q.pending
		q.pending, q.isCollecting = nil, len(batch) > 0
		q.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		q.deliver(batch)
	}
}

// waitUntilDelivered must follow the last addCall.
func (q *resultQueue) waitUntilDelivered() { q.goroutines.Wait() }
