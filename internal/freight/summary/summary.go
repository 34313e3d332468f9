// Package summary computes the rates, latencies and costs of a run from its observations.
package summary

import (
	"math"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	formatVersion = 1
	// edgeDivisor leaves the first and last twentieth of the ready contracts out of the steady phase.
	edgeDivisor = 20
	// maxSeriesLength limits the per-second series to a week.
	maxSeriesLength = 7 * 24 * 3600
)

// Summary is the content of summary.json. docs/freight.md describes each field.
type Summary struct {
	Version int `json:"version"`
	// Passed means that the check passed and that there is no Error.
	Passed bool `json:"passed"`
	// Error is why the run itself failed.
	Error            string           `json:"error,omitzero"`
	Check            checker.Decision `json:"check"`
	ContractCount    int              `json:"contracts"`
	OutcomeCounts    map[string]int   `json:"outcomes"`
	FeedRequestCount int              `json:"feed_requests"`
	Steady           SteadyPhase      `json:"steady"`
	Latency          Latencies        `json:"latency_ms"`
	// LongestCommitGaps has the longest time without a commit in the steady phase, by home group.
	LongestCommitGaps []trace.Time `json:"longest_commit_gap_ms"`
	Bursts            []Burst      `json:"bursts,omitzero"`
	Restarts          []*Restart   `json:"restarts,omitzero"`
	// AttestedByAllPercent is the share of the cluster's commits that all replicas attested, or nil if none was counted.
	AttestedByAllPercent *float64 `json:"attested_by_all_percent"`
	// Phases covers the whole cluster, from time 0 to the end of the drain. Only the first of several players has it.
	Phases []PhaseTable `json:"phases,omitzero"`
	Usage
	Series []Second `json:"series"`
}

// SteadyPhase is the interval in which the middle 90% of the contracts with a proof or arrival became
// ready. It ends early if the last contract starts in its second half.
type SteadyPhase struct {
	StartAt trace.Time `json:"start_ms"`
	EndAt   trace.Time `json:"end_ms"`
	// OfferedRate counts scheduled contracts, and SettledRate commit acknowledgments.
	OfferedRate  float64 `json:"offered_per_second"`
	SettledRate  float64 `json:"settled_per_second"`
	SettledCount int     `json:"settled"`
}

// Latencies count from scheduled times, over the whole run.
type Latencies struct {
	// Settlement is the time from a contract's ready time to its commit. Proof and Arrival split it.
	Settlement Percentiles `json:"settlement"`
	Proof      Percentiles `json:"proof"`
	Arrival    Percentiles `json:"arrival"`
	// Ordinary is Settlement without the contracts that a Burst wakes. It is empty without a burst.
	Ordinary Percentiles `json:"ordinary,omitzero"`
	// Unaffected is Proof for the contracts that involve no group with a fault. It is empty without faults.
	Unaffected Percentiles `json:"unaffected,omitzero"`
	// LoadStart covers the contracts before the first one is ready, and Start the others.
	LoadStart Percentiles `json:"load_start"`
	Start     Percentiles `json:"start"`
	Read      Percentiles `json:"read"`
}

// Percentiles are nearest-rank percentiles. A missing answer counts as trace.Never.
type Percentiles struct {
	Count        int        `json:"count"`
	MissingCount int        `json:"missing"`
	P50          trace.Time `json:"p50"`
	P90          trace.Time `json:"p90"`
	P99          trace.Time `json:"p99"`
	P999         trace.Time `json:"p999"`
	Max          trace.Time `json:"max"`
}

// Second is one second of the run.
type Second struct {
	Second int `json:"second"`
	// SettledCount counts the commits acknowledged in it, and P99 covers the contracts that became ready in it.
	SettledCount int        `json:"settled"`
	P99          trace.Time `json:"p99_ms"`
	// UnaffectedP99 and StartP99 are as in Latencies.
	UnaffectedP99 trace.Time `json:"unaffected_p99_ms,omitzero"`
	StartP99      trace.Time `json:"start_p99_ms,omitzero"`
}

// NewSummary summarizes a checked run. samples may be empty.
func NewSummary(index *trace.Index, result *checker.Result, samples []Sample) *Summary {
	s := &Summary{
		Version: formatVersion, Passed: result.Decision.Passed, Check: result.Decision,
		ContractCount: len(result.Contracts), OutcomeCounts: map[string]int{}, FeedRequestCount: result.FeedRequestCount,
	}
	var firstReadyAt trace.Time
	parallel.RunTasks(
		func() { s.Steady, firstReadyAt = findSteadyPhase(index) },
		func() { s.Bursts = findBursts(index, result) },
	)
	parallel.RunTasks(func() {
		s.addCounts(index, result)
		s.Usage = newUsage(samples, s.Steady, result, firstReadyAt)
	}, func() { s.addLatencies(index, result, firstReadyAt) })
	if index.IsContinuation {
		s.Memory.BytesPerSuspended = 0 // The first sample already includes the inherited contracts.
	}
	return s
}

// WriteFile writes the summary as indented JSON.
func (s *Summary) WriteFile(path string) error { return WriteJSONFile(path, s) }

// WriteJSONFile writes value as indented JSON.
func WriteJSONFile(path string, value any) error {
	encoded, err := json.Marshal(value, jsontext.WithIndent("  "), jsontext.AllowInvalidUTF8(true), json.Deterministic(true))
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o666)
}

func findSteadyPhase(index *trace.Index) (phase SteadyPhase, firstReadyAt trace.Time) {
	readyTimes := make([]trace.Time, 0, index.Contracts.Len())
	for contractIndex := range index.Contracts.Len() {
		if readyAt := index.Contracts.Get(contractIndex).GetReadyAt(); readyAt != trace.Never {
			readyTimes = append(readyTimes, readyAt)
		}
	}
	if len(readyTimes) == 0 {
		return SteadyPhase{}, trace.Never
	}
	sortTimes(readyTimes)
	edge := len(readyTimes) / edgeDivisor
	phase = SteadyPhase{StartAt: readyTimes[edge], EndAt: readyTimes[len(readyTimes)-1-edge]}
	if lastAt := index.Contracts.Get(index.Contracts.Len() - 1).At; lastAt > readyTimes[len(readyTimes)/2] {
		phase.EndAt = min(phase.EndAt, lastAt)
	}
	phase.EndAt = max(phase.EndAt, phase.StartAt+trace.Second)
	return phase, readyTimes[0]
}

func (p *SteadyPhase) containsTime(at trace.Time) bool { return at >= p.StartAt && at < p.EndAt }

func (s *Summary) addCounts(index *trace.Index, result *checker.Result) {
	steady, offeredCount := &s.Steady, 0
	outcomeCounts := make([]int, len(result.OutcomeNames))
	var commitTimesByGroup [][]trace.Time
	for contractIndex := range result.Contracts {
		contract := &result.Contracts[contractIndex]
		outcomeCounts[contract.Outcome]++
		if steady.containsTime(index.Contracts.Get(contractIndex).At) {
			offeredCount++
		}
		for len(commitTimesByGroup) <= int(contract.Group) {
			commitTimesByGroup = append(commitTimesByGroup, []trace.Time{steady.StartAt, steady.EndAt})
		}
		if contract.Outcome == checker.OutcomeCommitted && steady.containsTime(contract.FinishedAt) {
			steady.SettledCount++
			commitTimesByGroup[contract.Group] = append(commitTimesByGroup[contract.Group], contract.FinishedAt)
		}
	}
	for outcome, count := range outcomeCounts {
		if count > 0 {
			s.OutcomeCounts[result.OutcomeNames[outcome]] = count
		}
	}
	if seconds := (steady.EndAt - steady.StartAt).ToDuration().Seconds(); seconds > 0 {
		steady.OfferedRate, steady.SettledRate = roundTenths(float64(offeredCount)/seconds), roundTenths(float64(steady.SettledCount)/seconds)
	}
	for _, times := range commitTimesByGroup {
		sortTimes(times)
		var longest trace.Time
		for position := 1; position < len(times); position++ {
			longest = max(longest, times[position]-times[position-1])
		}
		s.LongestCommitGaps = append(s.LongestCommitGaps, longest)
	}
}

func (s *Summary) addLatencies(index *trace.Index, result *checker.Result, firstReadyAt trace.Time) {
	isUnaffected := newUnaffectedFilter(index, result)
	var ordinary, unaffected, arrivals, loadStarts, reads []trace.Time
	proofs, starts := make([]trace.Time, 0, len(result.Contracts)), make([]trace.Time, 0, len(result.Contracts))
	type secondLatencies struct{ settlements, unaffected, starts []trace.Time }
	var latenciesBySecond []secondLatencies
	getSecond := func(at trace.Time) int {
		second := int(min(max(at/trace.Second, 0), maxSeriesLength))
		for len(s.Series) <= second {
			s.Series, latenciesBySecond = append(s.Series, Second{Second: len(s.Series)}), append(latenciesBySecond, secondLatencies{})
		}
		return second
	}
	for contractIndex := range result.Contracts {
		terms, contract := index.Contracts.Get(contractIndex), &result.Contracts[contractIndex]
		switch latency := getLatency(terms.At, contract.StartedAt); {
		case contractIndex < index.InheritedCount:
		case terms.At < firstReadyAt:
			loadStarts = append(loadStarts, latency)
		default:
			starts = append(starts, latency)
			second := getSecond(terms.At)
			latenciesBySecond[second].starts = append(latenciesBySecond[second].starts, latency)
		}
		if !hasSettlementLatency(terms, contract) {
			continue
		}
		latency := getLatency(terms.GetReadyAt(), contract.FinishedAt)
		second := getSecond(terms.GetReadyAt())
		if terms.IsTriggeredByArrival {
			arrivals = append(arrivals, latency)
		} else {
			proofs = append(proofs, latency)
			if isUnaffected(contractIndex) {
				unaffected = append(unaffected, latency)
				latenciesBySecond[second].unaffected = append(latenciesBySecond[second].unaffected, latency)
			}
		}
		if len(s.Bursts) > 0 && !isInBurst(terms, index.EndAt, s.Bursts) {
			ordinary = append(ordinary, latency)
		}
		latenciesBySecond[second].settlements = append(latenciesBySecond[second].settlements, latency)
		if contract.Outcome == checker.OutcomeCommitted {
			second = getSecond(contract.FinishedAt)
			s.Series[second].SettledCount++
		}
	}
	for readIndex := range result.Reads {
		if index.Shard.OwnsIndex(readIndex) {
			reads = append(reads, getLatency(index.Reads.Get(readIndex).At, result.Reads[readIndex].ReceivedAt))
		}
	}
	parallel.VisitIndexes(len(s.Series), 1, func(second int) {
		latencies, item := latenciesBySecond[second], &s.Series[second]
		item.P99, item.StartP99 = NewPercentiles(latencies.settlements).P99, NewPercentiles(latencies.starts).P99
		item.UnaffectedP99 = NewPercentiles(latencies.unaffected).P99
	})
	all := &s.Latency
	lists := []struct {
		percentiles *Percentiles
		latencies   []trace.Time
	}{
		{&all.Settlement, slices.Concat(proofs, arrivals)}, {&all.Proof, proofs}, {&all.Arrival, arrivals},
		{&all.Ordinary, ordinary}, {&all.Unaffected, unaffected}, {&all.LoadStart, loadStarts}, {&all.Start, starts},
		{&all.Read, reads},
	}
	parallel.VisitIndexes(len(lists), 1, func(index int) {
		*lists[index].percentiles = NewPercentiles(lists[index].latencies)
	})
}

// hasSettlementLatency reports whether a contract became ready and did not abort.
func hasSettlementLatency(terms *trace.Contract, contract *checker.Contract) bool {
	return terms.TriggerAt != trace.Never && (!contract.Outcome.IsFinal() || contract.Outcome == checker.OutcomeCommitted)
}

func getLatency(scheduledAt, answeredAt trace.Time) trace.Time {
	if answeredAt == trace.Never {
		return trace.Never
	}
	return answeredAt - scheduledAt
}

// NewPercentiles sorts latencies. Without any, every percentile is zero.
func NewPercentiles(latencies []trace.Time) Percentiles {
	count := len(latencies)
	if count == 0 {
		return Percentiles{}
	}
	sortTimes(latencies)
	answeredCount, _ := slices.BinarySearch(latencies, trace.Never)
	getRank := func(perMille int) trace.Time { return latencies[(count*perMille+999)/1000-1] }
	return Percentiles{count, count - answeredCount, getRank(500), getRank(900), getRank(990), getRank(999), getRank(1000)}
}

func sortTimes(times []trace.Time) {
	compact.SortByKey(times, func(at *trace.Time) int64 { return int64(*at) })
}

func roundTenths(value float64) float64 { return math.Round(value*10) / 10 }
