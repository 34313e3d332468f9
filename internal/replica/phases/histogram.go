package phases

import (
	"math"
	"slices"
	"time"
)

const (
	// BucketsPerOctave keeps an interpolated quantile within a few percent.
	BucketsPerOctave = 4
	// The bounds range from 2^minBoundExponent µs to about a minute.
	minBoundExponent, maxBoundExponent = 4, 26
	// BucketCount includes the last bucket, which has no upper bound.
	BucketCount = (maxBoundExponent-minBoundExponent)*BucketsPerOctave + 2
)

// BucketBoundsMicros holds the inclusive upper bound of each bucket except the last. It must not be modified.
var BucketBoundsMicros = func() (bounds []uint64) {
	for bucket := range BucketCount - 1 {
		bounds = append(bounds, uint64(math.Round(math.Exp2(minBoundExponent+float64(bucket)/BucketsPerOctave))))
	}
	return bounds
}()

// Histogram counts weighted durations by BucketBoundsMicros.
type Histogram struct {
	Counts [BucketCount]uint64
	// SumsMicros has the sum of the durations by the bucket of the total that each was part of. It tells which part has
	// made the slowest totals slow.
	SumsMicros [BucketCount]uint64
}

func findBucket(duration time.Duration) int {
	bucket, _ := slices.BinarySearch(BucketBoundsMicros, uint64(duration.Microseconds()))
	return bucket
}

func (h *Histogram) addDuration(duration time.Duration, totalBucket int, weight uint64) {
	h.Counts[findBucket(duration)] += weight
	h.SumsMicros[totalBucket] += uint64(duration.Microseconds()) * weight
}

// Breakdown has the histogram of some totals, and one for each of their parts. A part counts only where it has occurred.
type Breakdown struct {
	Total Histogram
	Parts []Histogram
}

// addParts takes durations, which is parallel to b.Parts and has absentDuration for a part that has not occurred.
func (b *Breakdown) addParts(durations []time.Duration, weight uint64) {
	if b.Parts == nil {
		b.Parts = make([]Histogram, len(durations))
	}
	var total time.Duration
	for _, duration := range durations {
		total += max(0, duration)
	}
	totalBucket := findBucket(total)
	b.Total.addDuration(total, totalBucket, weight)
	for part, duration := range durations {
		if duration != absentDuration {
			b.Parts[part].addDuration(duration, totalBucket, weight)
		}
	}
}

const absentDuration time.Duration = -1

func (b *Breakdown) clone() Breakdown { return Breakdown{b.Total, slices.Clone(b.Parts)} }
