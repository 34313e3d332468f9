package client

import "time"

const (
	minWindowBytes = 64 << 10
	maxWindowBytes = maxBatchesInFlight * maxBatchBytes
	// A batch that is answered within fastBatchDuration enlarges the window, and one that ends later without an answer
	// reduces it. That is below the timeout of the status probes, which queue behind the batches and then cancel them.
	fastBatchDuration = time.Second
	windowDivisor     = 4
)

// sendWindow limits the bytes in flight to one group. Batches share the bandwidth, so on a slow link a fixed limit would
// make all of them time out together, again and again.
type sendWindow struct {
	limitBytes, inFlightBytes int
	reductionTime             time.Time
}

func (w *sendWindow) getFreeBytes() int { return w.limitBytes - w.inFlightBytes }

func (w *sendWindow) addBatch(byteCount int) { w.inFlightBytes += byteCount }

func (w *sendWindow) removeBatch(byteCount int, startTime, now time.Time, isAnswered bool) {
	switch duration := now.Sub(startTime); {
	case isAnswered && duration <= fastBatchDuration:
		w.limitBytes = min(w.limitBytes+byteCount, maxWindowBytes)
	// Batches that were in flight together count once.
	case !isAnswered && duration > fastBatchDuration && !startTime.Before(w.reductionTime):
		w.limitBytes, w.reductionTime = max(w.inFlightBytes/windowDivisor, minWindowBytes), now
	}
	w.inFlightBytes -= byteCount
}
