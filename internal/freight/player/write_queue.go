package player

import "sync"

const (
	// writeBytes is the assumed size of a write without its document.
	writeBytes = 512
	// maxSubmittedBytes is half of the client's default limit, so the client never blocks.
	maxSubmittedBytes = 32 << 20
)

// groupQueues has a queue for each queue that the client has for one group.
type groupQueues struct{ starts, messages, cancellations writeQueue }

// writeQueue passes writes to the client in order, and holds those beyond maxSubmittedBytes, so that an unavailable
// group or a refused class of writes delays no other. It has no goroutine: each answer submits the next write.
type writeQueue struct {
	mutex          sync.Mutex
	submittedBytes int
	waiting        []queuedWrite
}

type queuedWrite struct {
	byteCount int
	submit    func()
}

// addWrite calls submit now or later. The write's callback must call releaseWrite with the same byteCount.
func (q *writeQueue) addWrite(byteCount int, submit func()) {
	q.mutex.Lock()
	if len(q.waiting) > 0 || q.submittedBytes >= maxSubmittedBytes {
		q.waiting = append(q.waiting, queuedWrite{byteCount, submit})
		q.mutex.Unlock()
		return
	}
	q.submittedBytes += byteCount
	q.mutex.Unlock()
	submit()
}

func (q *writeQueue) releaseWrite(byteCount int) {
	q.mutex.Lock()
	q.submittedBytes -= byteCount
	for len(q.waiting) > 0 && q.submittedBytes < maxSubmittedBytes {
		next := q.waiting[0]
		q.waiting[0], q.waiting = queuedWrite{}, q.waiting[1:]
		q.submittedBytes += next.byteCount
		q.mutex.Unlock()
		next.submit()
		q.mutex.Lock()
	}
	q.mutex.Unlock()
}
