package routing

import "time"

// The rule by which the Go client and a forwarding node send batches of writes. journal/api-batches.md explains
// the values.
const (
	// FullBatchSize writes leave regardless of those in flight.
	FullBatchSize = 1024
	// MaxBatchDelay bounds the time for which a large or slow batch in flight holds back the next one.
	MaxBatchDelay = 2 * time.Millisecond
	inFlightRatio = 2
)

// IsBatchReady reports whether queuedCount writes leave before MaxBatchDelay, while inFlightCount are unanswered.
// Answers clock the batches: a round trip has about inFlightRatio+1 of them at any rate, and light traffic never waits.
func IsBatchReady(queuedCount, inFlightCount int) bool {
	return queuedCount >= FullBatchSize || inFlightRatio*queuedCount >= inFlightCount
}
