package simulation

import "time"

// event is a callback at a virtual time. If process is not nil, it runs only while that process does.
type event struct {
	time     time.Duration
	sequence uint64
	process  *process
	callback func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap ordered by time, then by insertion. It does not use container/heap,
// which would allocate for every event.
type eventQueue struct {
	heap         []event
	lastSequence uint64
}

func (q *eventQueue) pushEvent(at time.Duration, process *process, callback func()) {
	q.lastSequence++
	added := event{time: at, sequence: q.lastSequence, process: process, callback: callback}
	q.heap = append(q.heap, added)
	index := len(q.heap) - 1
	for index > 0 && added.isBefore(&q.heap[(index-1)/2]) {
		q.heap[index] = q.heap[(index-1)/2]
		index = (index - 1) / 2
	}
	q.heap[index] = added
}

// popUntil removes and returns the first event unless it is later than deadline.
func (q *eventQueue) popUntil(deadline time.Duration) (event, bool) {
	if len(q.heap) == 0 || q.heap[0].time > deadline {
		return event{}, false
	}
	length := len(q.heap) - 1
	first, moved := q.heap[0], q.heap[length]
	index := 0
	for child := 1; child < length; child = 2*index + 1 {
		if child+1 < length && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(&moved) {
			break
		}
		q.heap[index] = q.heap[child]
		index = child
	}
	q.heap[index] = moved
	q.heap[length] = event{}
	q.heap = q.heap[:length]
	return first, true
}
