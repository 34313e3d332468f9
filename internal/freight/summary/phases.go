package summary

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// PhaseTable divides the resumptions of one program and trigger into phases, as the leaders have sampled them. The table without
// a Program divides their log entries.
type PhaseTable struct {
	Program string `json:"program,omitzero"`
	Trigger string `json:"trigger,omitzero"`
	// Count is estimated from the sample.
	Count int64 `json:"count"`
	// Rows ends with the row total.
	Rows []PhaseRow `json:"rows"`
}

// PhaseRow describes one phase.
type PhaseRow struct {
	Name string `json:"name"`
	// Percent is the share of the resumptions that have the phase. P50 and P99 cover only those.
	Percent float64    `json:"percent"`
	P50     trace.Time `json:"p50_ms"`
	P99     trace.Time `json:"p99_ms"`
	// Mean covers all resumptions, and TailMean the slowest 1% of them. Both add up to those of the total.
	Mean     trace.Time `json:"mean_ms"`
	TailMean trace.Time `json:"slowest_percent_mean_ms"`
	// LeaderMeans has the Mean of the median group's leader, of the one at 90%, and of the last one, which is LastGroup's.
	LeaderMeans [3]trace.Time `json:"leader_means_ms"`
	LastGroup   int           `json:"last_group"`
}

// PhaseCounter sums the increases of the nodes' phase histograms. The zero value is empty.
type PhaseCounter struct {
	boundsMicros []uint64
	breakdowns   map[phaseKey]*phaseBreakdown
}

type phaseKey struct{ program, trigger string }

type phaseBreakdown struct {
	// rows ends with the total.
	rows []phaseHistogram
}

// phaseHistogram is a sum of reprisev1.PhaseHistogram, with the count and the sum of each group.
type phaseHistogram struct {
	name                   string
	counts, sumsMicros     []int64
	groupCounts, groupSums map[int]int64
}

// AddIncrease adds what a node of group has measured between two reports of one process. Either may be nil.
func (c *PhaseCounter) AddIncrease(group int, earlier, later *reprisev1.PhaseReport) {
	if c.breakdowns == nil && later != nil {
		c.boundsMicros, c.breakdowns = later.BucketBoundsMicros, map[phaseKey]*phaseBreakdown{}
	}
	if later != nil && slices.Equal(later.BucketBoundsMicros, c.boundsMicros) {
		c.addReport(group, later, 1)
		c.addReport(group, earlier, -1)
	}
}

func (c *PhaseCounter) addReport(group int, report *reprisev1.PhaseReport, sign int64) {
	for _, source := range append(slices.Clip(report.GetResumptions()), report.GetEntries()) {
		if source.GetTotal() == nil {
			continue
		}
		key := phaseKey{source.Program, source.Trigger}
		if c.breakdowns[key] == nil {
			c.breakdowns[key] = &phaseBreakdown{}
		}
		for _, histogram := range append(slices.Clip(source.Parts), source.Total) {
			c.breakdowns[key].ensureRow(histogram.Name, len(c.boundsMicros)+1).addHistogram(group, histogram, sign)
		}
	}
}

func (b *phaseBreakdown) ensureRow(name string, bucketCount int) *phaseHistogram {
	position := slices.IndexFunc(b.rows, func(row phaseHistogram) bool { return row.name == name })
	if position < 0 {
		position = len(b.rows)
		b.rows = append(b.rows, phaseHistogram{name, make([]int64, bucketCount), make([]int64, bucketCount), map[int]int64{}, map[int]int64{}})
	}
	return &b.rows[position]
}

func (h *phaseHistogram) addHistogram(group int, source *reprisev1.PhaseHistogram, sign int64) {
	for bucket := range min(len(h.counts), len(source.Counts), len(source.SumsMicros)) {
		count, sum := sign*int64(source.Counts[bucket]), sign*int64(source.SumsMicros[bucket])
		h.counts[bucket] += count
		h.sumsMicros[bucket] += sum
		h.groupCounts[group] += count
		h.groupSums[group] += sum
	}
}

func sumValues(values []int64) (sum int64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// ListTables returns the tables that have a sample: by program with the wake-ups first, and then that of the entries.
func (c *PhaseCounter) ListTables() (tables []PhaseTable) {
	for _, key := range slices.SortedFunc(maps.Keys(c.breakdowns), func(a, b phaseKey) int {
		return cmp.Or(cmp.Compare(b.program, a.program), cmp.Compare(b.trigger, a.trigger))
	}) {
		rows := c.breakdowns[key].rows
		total := &rows[slices.IndexFunc(rows, func(row phaseHistogram) bool { return row.name == "total" })]
		table := PhaseTable{Program: key.program, Trigger: key.trigger, Count: sumValues(total.counts)}
		for index := range rows {
			if sumValues(rows[index].counts) > 0 {
				table.Rows = append(table.Rows, c.newRow(&rows[index], total))
			}
		}
		if table.Count > 0 {
			tables = append(tables, table)
		}
	}
	return tables
}

func (c *PhaseCounter) newRow(phase, total *phaseHistogram) PhaseRow {
	totalCount := float64(sumValues(total.counts))
	row := PhaseRow{
		Name: phase.name, Percent: roundTenths(100 * float64(sumValues(phase.counts)) / totalCount),
		P50: c.interpolateQuantile(phase.counts, 0.5), P99: c.interpolateQuantile(phase.counts, 0.99),
		Mean: trace.Time(float64(sumValues(phase.sumsMicros)) / totalCount),
	}
	// The bucket that contains the p99 of the total contributes its share.
	tailCount, tailSum := totalCount/100, 0.0
	for bucket, missingCount := len(total.counts)-1, tailCount; bucket >= 0 && missingCount > 0; bucket-- {
		if count := float64(total.counts[bucket]); count > 0 {
			tailSum += float64(phase.sumsMicros[bucket]) * min(1, missingCount/count)
			missingCount -= count
		}
	}
	row.TailMean = trace.Time(tailSum / tailCount)

	getMean := func(group int) trace.Time { return trace.Time(phase.groupSums[group] / total.groupCounts[group]) }
	groups := slices.DeleteFunc(slices.Sorted(maps.Keys(total.groupCounts)), func(group int) bool { return total.groupCounts[group] <= 0 })
	slices.SortStableFunc(groups, func(a, b int) int { return cmp.Compare(getMean(a), getMean(b)) })
	for position, percent := range []int{50, 90, 100} {
		row.LastGroup = groups[(len(groups)*percent+99)/100-1]
		row.LeaderMeans[position] = getMean(row.LastGroup)
	}
	return row
}

// interpolateQuantile assumes that the durations of a bucket are spread evenly. In the last bucket it returns the lower bound.
func (c *PhaseCounter) interpolateQuantile(counts []int64, quantile float64) trace.Time {
	rank, lowerBound := quantile*float64(sumValues(counts)), 0.0
	for bucket, bound := range c.boundsMicros {
		count, upperBound := float64(counts[bucket]), float64(bound)
		if rank <= count {
			return trace.Time(math.Round(lowerBound + (upperBound-lowerBound)*rank/count))
		}
		rank, lowerBound = rank-count, upperBound
	}
	return trace.Time(lowerBound)
}

// writeText writes the table for a terminal, followed by an empty line.
func (t *PhaseTable) writeText(output io.Writer) {
	if t.Program == "" {
		fmt.Fprintln(output, "Parts of their log entries, in ms")
	} else {
		fmt.Fprintf(output, "Phases of about %d resumptions of %s after a %s, on the home's leader, in ms\n", t.Count, t.Program, t.Trigger)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	const nameFormat = "%-17s\t"
	fmt.Fprintf(table, nameFormat+"share\tp50\tp99\tmean\tin slowest 1%%\tmedian leader\tat 90%%\tlast\tits group\t\n", "")
	for _, row := range t.Rows {
		fmt.Fprintf(table, nameFormat+"%.1f%%\t", row.Name, row.Percent)
		for _, value := range append([]trace.Time{row.P50, row.P99, row.Mean, row.TailMean}, row.LeaderMeans[:]...) {
			fmt.Fprintf(table, "%.2f\t", float64(value)/float64(trace.Millisecond))
		}
		fmt.Fprintf(table, "%d\t\n", row.LastGroup)
	}
	table.Flush()
	fmt.Fprintln(output)
}
