package fetch

import (
	"cmp"
	"sync/atomic"
)

// The values of nginx's keepalive_requests before and since version 1.19.10.
const (
	initialStreamQuota = 100
	maxStreamQuota     = 1000
)

// streamQuota is the number of requests with effects after which the client ends an HTTP/2 connection. Many servers
// send GOAWAY after a fixed number, and a request that crosses that frame may have been processed. The client avoids
// that by stopping at the same number (journal/streams-beyond-goaway.md). It is safe for concurrent use.
type streamQuota struct {
	// learnedCount is zero until a connection has shown a value.
	learnedCount atomic.Uint32
}

func (q *streamQuota) isReached(streamCount uint32) bool {
	return streamCount >= cmp.Or(q.learnedCount.Load(), initialStreamQuota)
}

// recordGoAway takes the number of streams that the server has accepted on one connection.
func (q *streamQuota) recordGoAway(acceptedCount uint32) {
	if acceptedCount > 0 && acceptedCount <= maxStreamQuota {
		q.learnedCount.Store(acceptedCount)
	}
}

// recordClientClose takes the number of streams of a connection without a GOAWAY. If that has reached the quota, the
// server's limit is higher, and any earlier GOAWAY had another cause, such as a restart.
func (q *streamQuota) recordClientClose(streamCount uint32) {
	switch {
	case !q.isReached(streamCount):
	case streamCount < initialStreamQuota:
		q.learnedCount.Store(initialStreamQuota)
	default:
		q.learnedCount.Store(maxStreamQuota)
	}
}
