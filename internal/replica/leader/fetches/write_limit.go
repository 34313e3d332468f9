package fetches

import (
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

// writeLimiter enforces a rate limit where requests leave. The endpointGate spaces only the starts of attempts, and those
// that then wait for a claim, a token or a connection would leave together. It is safe for concurrent use.
type writeLimiter struct {
	mutex sync.Mutex
	// writeTimes are those of the last second.
	writeTimes fifo.Queue[time.Duration]
}

// admitWrite counts a write at now, unless maxCount others have preceded it within a second.
func (l *writeLimiter) admitWrite(now time.Duration, maxCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.writeTimes.Len() > 0 && now-l.writeTimes.Peek() >= time.Second {
		l.writeTimes.Pop()
	}
	isAdmitted := l.writeTimes.Len() < maxCount
	if isAdmitted {
		l.writeTimes.Push(now)
	}
	return isAdmitted
}
