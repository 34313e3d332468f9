package soak

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/faults"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const reportVersion = 1

// Report is the content of report.json.
type Report struct {
	Version int `json:"version"`
	// Passed means that the run reached its end and that every answer was right. If not, Error says why.
	Passed bool   `json:"passed"`
	Error  string `json:"error,omitzero"`
	// LevelsOff means that there are Trends, and that none exceeds its limit.
	LevelsOff              bool                  `json:"levels_off"`
	Seed                   uint64                `json:"seed"`
	Rate                   int                   `json:"rate"`
	GroupCount             int                   `json:"groups"`
	SuspendedOutcomeCounts map[string]int        `json:"suspended_outcomes"`
	Deployment             *Deployment           `json:"deployment"`
	Recheck                Recheck               `json:"recheck"`
	Trends                 []Trend               `json:"trends"`
	Faults                 []faults.AppliedFault `json:"faults"`
	Intervals              []Interval            `json:"intervals"`
}

// Interval is a line of intervals.jsonl.
type Interval struct {
	Version int        `json:"version"`
	Index   int        `json:"index"`
	StartAt trace.Time `json:"start_ms"`
	// StartDelay is the time since the end of the previous interval, which its check took.
	StartDelay    trace.Time `json:"start_delay_ms"`
	Passed        bool       `json:"passed"`
	ContractCount int        `json:"contracts"`
	// P50, P99 and Max are latencies from ready to commit.
	P50 trace.Time `json:"p50_ms"`
	P99 trace.Time `json:"p99_ms"`
	Max trace.Time `json:"max_ms"`
	// TypicalP99 is the median of the p99 of each second. Unlike P99, it does not depend on a short fault.
	TypicalP99 trace.Time `json:"typical_p99_ms"`
	// AttestedByAllPercent and StealSeconds are those of the interval's summary.
	AttestedByAllPercent *float64 `json:"attested_by_all_percent"`
	StealSeconds         float64  `json:"steal_cpu_s"`
	Resources
}

func newInterval(index int, startAt trace.Time, result *summary.Summary, resources Resources) *Interval {
	var latencies []trace.Time
	for _, second := range result.Series {
		if second.P99 > 0 {
			latencies = append(latencies, second.P99)
		}
	}
	latency := result.Latency.Settlement
	return &Interval{
		Version: reportVersion, Index: index, StartAt: startAt, Passed: result.Passed,
		ContractCount:        result.ContractCount - result.OutcomeCounts[observation.Suspended],
		AttestedByAllPercent: result.AttestedByAllPercent, StealSeconds: result.StealSeconds,
		P50: latency.P50, P99: latency.P99, Max: latency.Max, TypicalP99: computeMedian(latencies), Resources: resources,
	}
}

func (i *Interval) formatText() string {
	text := fmt.Sprintf("check passed: %v, contracts %d", i.Passed, i.ContractCount)
	for _, quantity := range quantities {
		text += fmt.Sprintf(", %s %.0f", quantity.name, quantity.getValue(i))
	}
	return text
}

// completeFields fills the fields that follow from the others. failure is nil if the run passed.
func (r *Report) completeFields(config *Config, failure error) {
	r.Version, r.Seed, r.Rate, r.GroupCount = reportVersion, config.Workload.Seed, config.Workload.Rate, config.Environment.GroupCount
	r.Passed = failure == nil
	if !r.Passed {
		r.Error = failure.Error()
	}
	r.Trends = computeTrends(r.Intervals)
	r.LevelsOff = len(r.Trends) > 0 && len(r.listGrowingNames()) == 0
}

func (r *Report) listGrowingNames() (names []string) {
	for _, trend := range r.Trends {
		if trend.IsGrowing {
			names = append(names, trend.Name)
		}
	}
	return names
}

// FormatText returns the report for a terminal. Its last line states the result.
func (r *Report) FormatText() string {
	var text strings.Builder
	contractCount := r.writeIntervalTable(&text)
	r.writeTrendTable(&text)
	var longestCatchUp trace.Time
	for _, fault := range r.Faults {
		longestCatchUp = max(longestCatchUp, fault.CatchUp)
	}
	fmt.Fprintf(&text, "%d faults; the longest catch-up took %.1f s\n", len(r.Faults), longestCatchUp.ToDuration().Seconds())
	if r.Deployment != nil {
		fmt.Fprintln(&text, r.Deployment.formatText())
	}
	if !r.Passed {
		fmt.Fprintf(&text, "%s\nFAILED: the run was cut short by the error above\n", strings.TrimSpace(r.Error))
		return text.String()
	}
	fmt.Fprintf(&text, "%d contracts that were still suspended committed at the end; the first receipt is %s\n",
		r.SuspendedOutcomeCounts[observation.Committed], r.Deployment.FirstReceipt)
	fmt.Fprintf(&text, "check passed: %d contracts in %d intervals; %d outcomes were unchanged at the end\n",
		contractCount, len(r.Intervals), r.Recheck.OutcomeCount)
	return text.String()
}

func (r *Report) writeIntervalTable(text *strings.Builder) (contractCount int) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "start\t")
	for _, quantity := range quantities {
		fmt.Fprintf(table, "%s\t", quantity.name)
	}
	for _, row := range r.Intervals {
		contractCount += row.ContractCount
		fmt.Fprintf(table, "\n%v\t", row.StartAt.ToDuration().Round(time.Second))
		for _, quantity := range quantities {
			fmt.Fprintf(table, "%.0f\t", quantity.getValue(&row))
		}
	}
	fmt.Fprint(table, "\n\n")
	table.Flush()
	return contractCount
}

func (r *Report) writeTrendTable(text *strings.Builder) {
	if len(r.Trends) == 0 {
		fmt.Fprintf(text, "no trends: there are %d intervals; the minimum is %d\n", len(r.Intervals), minTrendIntervals)
		return
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "median\tfirst third\tmiddle third\tlast third\tgrowth\tlimit\t")
	for _, trend := range r.Trends {
		limit := "none"
		if trend.LimitPercent != noLimit {
			limit = fmt.Sprintf("%.0f%%", trend.LimitPercent)
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%+.1f%%\t%s\t\n", trend.Name, trend.Thirds[0], trend.Thirds[1], trend.Thirds[2], trend.GrowthPercent, limit)
	}
	table.Flush()
	if r.LevelsOff {
		fmt.Fprint(text, "\nmemory, latency and log size level off\n")
	} else {
		fmt.Fprintf(text, "\nNOT LEVEL: %s\n", strings.Join(r.listGrowingNames(), ", "))
	}
}
