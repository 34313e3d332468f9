package replica

import (
	"slices"
	"time"
)

// LatencyBucketBoundsMicros holds the inclusive upper bound of each bucket except the last, which has none. The bounds
// are part of the protocol between nodes: a node ignores a histogram with another number of buckets.
var LatencyBucketBoundsMicros = [...]uint64{
	250, 500, 1e3, 2e3, 3e3, 5e3, 7.5e3, 10e3, 15e3, 20e3, 30e3, 40e3, 50e3, 75e3, 100e3, 150e3, 250e3, 500e3,
	1e6, 2.5e6, 5e6, 10e6,
}

// LatencyHistogram counts latencies by LatencyBucketBoundsMicros.
type LatencyHistogram struct {
	Counts    [len(LatencyBucketBoundsMicros) + 1]uint64
	SumMicros uint64
}

// ObserveLatency adds count observations of latency.
func (h *LatencyHistogram) ObserveLatency(latency time.Duration, count uint64) {
	micros := uint64(latency.Microseconds())
	bucket, _ := slices.BinarySearch(LatencyBucketBoundsMicros[:], micros)
	h.Counts[bucket] += count
	h.SumMicros += micros * count
}
