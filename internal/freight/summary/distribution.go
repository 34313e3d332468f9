package summary

import (
	"math/bits"
	"slices"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// significantBits keeps a latency that another player reports within 0.1%.
const significantBits = 11

// distribution has each distinct time once, in ascending order.
type distribution []repeatedTime

type repeatedTime struct {
	Time  trace.Time
	Count int
}

// newDistribution sorts times.
func newDistribution(times []trace.Time) (d distribution) {
	sortTimes(times)
	for _, value := range times {
		d = d.appendTime(repeatedTime{value, 1})
	}
	return d
}

// appendTime requires that no element of d is later than next.
func (d distribution) appendTime(next repeatedTime) distribution {
	if last := len(d) - 1; last >= 0 && d[last].Time == next.Time {
		d[last].Count += next.Count
		return d
	}
	return append(d, next)
}

// roundUp returns d with times of significantBits, of which there are few. It overwrites d.
func (d distribution) roundUp() distribution {
	rounded := d[:0]
	for _, next := range d {
		unit := trace.Time(1) << max(0, bits.Len64(uint64(max(next.Time, 0)))-significantBits)
		rounded = rounded.appendTime(repeatedTime{(next.Time + unit - 1) &^ (unit - 1), next.Count})
	}
	return slices.Clone(rounded)
}

// mergeDistributions returns the union of the distributions that get selects from sources.
func mergeDistributions[Source any](sources []Source, get func(*Source) distribution) distribution {
	if len(sources) == 1 {
		return get(&sources[0])
	}
	var all distribution
	for index := range sources {
		all = append(all, get(&sources[index])...)
	}
	compact.SortByKey(all, func(element *repeatedTime) int64 { return int64(element.Time) })
	merged := all[:0]
	for _, next := range all {
		merged = merged.appendTime(next)
	}
	return merged
}

func (d distribution) getCount() (count int) {
	for _, element := range d {
		count += element.Count
	}
	return count
}

// getTime returns the time that position others precede. position must be below getCount.
func (d distribution) getTime(position int) trace.Time {
	for ; position >= d[0].Count; d = d[1:] {
		position -= d[0].Count
	}
	return d[0].Time
}

func (d distribution) getPercentiles() Percentiles {
	count := d.getCount()
	if count == 0 {
		return Percentiles{}
	}
	getRank := func(perMille int) trace.Time { return d.getTime((count*perMille+999)/1000 - 1) }
	percentiles := Percentiles{count, 0, getRank(500), getRank(900), getRank(990), getRank(999), getRank(1000)}
	if last := d[len(d)-1]; last.Time >= trace.Never {
		percentiles.MissingCount = last.Count
	}
	return percentiles
}

// NewPercentiles sorts latencies. Without any, every percentile is zero.
func NewPercentiles(latencies []trace.Time) Percentiles {
	return newDistribution(latencies).getPercentiles()
}

func sortTimes(times []trace.Time) {
	compact.SortByKey(times, func(at *trace.Time) int64 { return int64(*at) })
}
