// Package schema has the inputs and results of the link check's programs.
package schema

import "time"

// The endpoints of the mock service. Only Idempotent may get a request twice.
const (
	HTTP1      = "http1"
	HTTP2      = "http2"
	Idempotent = "idempotent"
	Limited    = "limited"
)

// Increment adds one to the map entry and to the counter of each key.
type Increment struct {
	Keys []string
	// SharesLocks and LocksTogether first lock all keys at once, in shared or in exclusive mode.
	SharesLocks, LocksTogether bool
	// ChildID, unless empty, is started at the commit.
	ChildID string
	Aborts  bool
}

// GetCounterKey returns a key that usually has another owner than the map's key.
func GetCounterKey(key string) string { return "count of " + key }

// QueueOperation sends Value to the queue Key, or receives from it.
type QueueOperation struct {
	Key, Value string
	Aborts     bool
}

// Race waits for a message on Key. The zero Cutoff and the zero Timeout are absent.
type Race struct {
	Key     string
	IsTopic bool
	Cutoff  time.Time
	Timeout time.Duration
}

// Backlog names the map entry, the channel and the topic on which many transactions wait.
type Backlog struct{ Key string }

// BacklogResult is what a reader has got. Publications has the first three, in order.
type BacklogResult struct {
	Version      int64
	Publications string
}

// Payment sends one request.
type Payment struct {
	Endpoint, Method string
	// Timeout is that of WithTimeout, or zero.
	Timeout time.Duration
}

// Receipt is the reply to a payment. Each processing has a new Number.
type Receipt struct {
	TransactionID string
	Number        int64
}
