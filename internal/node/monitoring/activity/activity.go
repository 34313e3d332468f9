// Package activity has the arithmetic of reprisev1.Activity and its histograms.
package activity

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/replica"
)

// BucketBoundsMicros are the bounds of the histograms of an Activity.
var BucketBoundsMicros = replica.LatencyBucketBoundsMicros[:]

// New returns an Activity whose counts are zero.
func New() *reprisev1.Activity {
	newHistogram := func() *reprisev1.LatencyHistogram {
		return &reprisev1.LatencyHistogram{Counts: make([]uint64, len(BucketBoundsMicros)+1)}
	}
	return &reprisev1.Activity{OutcomeLatency: newHistogram(), LogCommitLatency: newHistogram()}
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
