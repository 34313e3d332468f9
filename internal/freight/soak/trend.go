package soak

import "slices"

// minTrendIntervals gives each third of a run two intervals.
const minTrendIntervals = 6

// The growth that counts as level. Latency and the files vary more between intervals than memory does.
const (
	memoryLimitPercent  = 10
	defaultLimitPercent = 25
	noLimit             = 0
)

// Trend compares the last third of the intervals with the middle third. The first third is the warm-up.
type Trend struct {
	Name string `json:"name"`
	// Thirds holds the median of the intervals in each third.
	Thirds        [3]float64 `json:"thirds"`
	GrowthPercent float64    `json:"growth_percent"`
	// LimitPercent is absent for a quantity that is not checked.
	LimitPercent float64 `json:"limit_percent,omitzero"`
	IsGrowing    bool    `json:"exceeds_limit"`
}

// quantity is a column of the report.
type quantity struct {
	name         string
	limitPercent float64
	getValue     func(*Interval) float64
}

const mebibyte = 1 << 20

var quantities = []quantity{
	{"p50 ms", defaultLimitPercent, func(row *Interval) float64 { return 1000 * row.P50.ToDuration().Seconds() }},
	{"p99 ms", noLimit, func(row *Interval) float64 { return 1000 * row.P99.ToDuration().Seconds() }},
	{"typical p99 ms", defaultLimitPercent, func(row *Interval) float64 { return 1000 * row.TypicalP99.ToDuration().Seconds() }},
	{"node MiB", memoryLimitPercent, selectMean(nodeMemory, mebibyte)},
	{"unrestarted node MiB", memoryLimitPercent, func(row *Interval) float64 { return row.UnrestartedNodes[nodeMemory].Mean / mebibyte }},
	{"workers MiB", defaultLimitPercent, selectMean(workerMemory, mebibyte)},
	{"log MiB", defaultLimitPercent, selectMean(logSize, mebibyte)},
	{"snapshots MiB", defaultLimitPercent, selectMean(snapshotSize, mebibyte)},
	{"history MiB", noLimit, selectMean(historySize, mebibyte)},
	{"goroutines", defaultLimitPercent, selectMean(goroutines, 1)},
	{"open files", defaultLimitPercent, selectMean(openFiles, 1)},
}

func selectMean(resource Resource, unit float64) func(*Interval) float64 {
	return func(row *Interval) float64 { return row.AllNodes[resource].Mean / unit }
}

// computeTrends returns nothing for fewer than minTrendIntervals, and omits a quantity that was not measured.
func computeTrends(intervals []Interval) (trends []Trend) {
	if len(intervals) < minTrendIntervals {
		return nil
	}
	for _, quantity := range quantities {
		trend := Trend{Name: quantity.name, LimitPercent: quantity.limitPercent}
		for third := range trend.Thirds {
			var values []float64
			for _, row := range intervals[third*len(intervals)/3 : (third+1)*len(intervals)/3] {
				values = append(values, quantity.getValue(&row))
			}
			trend.Thirds[third] = computeMedian(values)
		}
		if trend.Thirds[1] > 0 {
			trend.GrowthPercent = 100 * (trend.Thirds[2]/trend.Thirds[1] - 1)
			trend.IsGrowing = trend.LimitPercent != noLimit && trend.GrowthPercent > trend.LimitPercent
			trends = append(trends, trend)
		}
	}
	return trends
}

// computeMedian sorts values. It returns 0 if there are none.
func computeMedian[T ~int64 | ~float64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	lower, upper := values[(len(values)-1)/2], values[len(values)/2]
	return lower + (upper-lower)/2
}
