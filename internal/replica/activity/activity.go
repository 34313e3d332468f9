// Package activity has the arithmetic of reprisev1.Activity and its histograms.
package activity

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// BucketBoundsMicros holds the inclusive upper bound of each bucket except the last, which has none. The bounds
// are part of the protocol between nodes: a node ignores a histogram with another number of buckets.
var BucketBoundsMicros = []uint64{
	250, 500, 1e3, 2e3, 3e3, 5e3, 7.5e3, 10e3, 15e3, 20e3, 30e3, 40e3, 50e3, 75e3, 100e3, 150e3, 250e3, 500e3, 1e6, 2.5e6, 5e6, 10e6,
}

// New returns an Activity whose counts are zero.
func New() *reprisev1.Activity {
	newHistogram := func() *reprisev1.LatencyHistogram {
		return &reprisev1.LatencyHistogram{Counts: make([]uint64, len(BucketBoundsMicros)+1)}
	}
	return &reprisev1.Activity{OutcomeLatency: newHistogram(), LogCommitLatency: newHistogram()}
}

// ObserveLatency adds count observations of latency to a histogram of an Activity from New.
func ObserveLatency(histogram *reprisev1.LatencyHistogram, latency time.Duration, count uint64) {
	micros := uint64(latency.Microseconds())
	bucket, _ := slices.BinarySearch(BucketBoundsMicros, micros)
	histogram.Counts[bucket] += count
	histogram.SumMicros += micros * count
}

// AddIncrease adds to total, which is from New, the increase from earlier to later. A nil earlier counts as zero.
func AddIncrease(total, earlier, later *reprisev1.Activity) {
	total.StartCount += later.GetStartCount() - earlier.GetStartCount()
	total.CommitCount += later.GetCommitCount() - earlier.GetCommitCount()
	total.FullyAttestedCommitCount += later.GetFullyAttestedCommitCount() - earlier.GetFullyAttestedCommitCount()
	total.AbortCount += later.GetAbortCount() - earlier.GetAbortCount()
	total.OverloadCount += later.GetOverloadCount() - earlier.GetOverloadCount()
	addHistogramIncrease(total.OutcomeLatency, earlier.GetOutcomeLatency(), later.GetOutcomeLatency())
	addHistogramIncrease(total.LogCommitLatency, earlier.GetLogCommitLatency(), later.GetLogCommitLatency())
}

func addHistogramIncrease(total, earlier, later *reprisev1.LatencyHistogram) {
	if len(later.GetCounts()) != len(total.Counts) {
		return
	}
	total.SumMicros += later.SumMicros - earlier.GetSumMicros()
	for bucket, count := range later.Counts {
		total.Counts[bucket] += count
		if bucket < len(earlier.GetCounts()) {
			total.Counts[bucket] -= earlier.Counts[bucket]
		}
	}
}

// Clone returns a copy of source.
func Clone(source *reprisev1.Activity) *reprisev1.Activity {
	clone := New()
	AddIncrease(clone, nil, source)
	return clone
}
