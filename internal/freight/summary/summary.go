// Package summary computes the rates, latencies and costs of a run from its observations.
package summary

import (
	"context"
	"math"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/exchange"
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
	Error string           `json:"error,omitzero"`
	Check checker.Decision `json:"check"`
	// PlayerCount is the number of players whose runs the summary has merged.
	PlayerCount      int            `json:"players"`
	ContractCount    int            `json:"contracts"`
	OutcomeCounts    map[string]int `json:"outcomes"`
	FeedRequestCount int            `json:"feed_requests"`
	Steady           SteadyPhase    `json:"steady"`
	Latency          Latencies      `json:"latency_ms"`
	// LongestCommitGaps has the longest time without a commit in the steady phase, by home group.
	LongestCommitGaps []trace.Time `json:"longest_commit_gap_ms"`
	Bursts            []Burst      `json:"bursts,omitzero"`
	Restarts          []*Restart   `json:"restarts,omitzero"`
	// AttestedByAllPercent is the share of the cluster's commits that all replicas attested, or nil if none was counted.
	AttestedByAllPercent *float64 `json:"attested_by_all_percent"`
	// Phases covers the whole cluster, from time 0 to the end of the drain. Of several players of a file, only the first has it.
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

// NewSummary summarizes a checked run of one player. samples may be empty.
func NewSummary(index *trace.Index, result *checker.Result, samples []Sample) *Summary {
	s, _ := NewJointSummary(context.Background(), nil, index, result, samples) // Only an exchange can fail.
	return s
}

// NewJointSummary is NewSummary for the runs of all peers together, each of which calls it. Only player 0 gets the counts, the
// latencies and the decision. Latencies of several players are rounded up by at most 0.1%.
func NewJointSummary(ctx context.Context, peers *exchange.Peers, index *trace.Index, result *checker.Result, samples []Sample) (*Summary, error) {
	outlines, err := exchange.GatherAtAll(ctx, peers, newOutline(index, result))
	if err != nil {
		return nil, err
	}
	s := &Summary{
		Version: formatVersion, PlayerCount: len(outlines), OutcomeCounts: map[string]int{}, Bursts: findBursts(outlines),
		Check: checker.Decision{Passed: true, ViolationCounts: map[checker.Rule]int{}},
	}
	var firstReadyAt trace.Time
	s.Steady, firstReadyAt = findSteadyPhase(outlines)
	parts, err := exchange.GatherAtFirst(ctx, peers, newPart(s, firstReadyAt, index, result, samples, len(outlines) > 1))
	if len(parts) > 0 {
		s.addParts(parts)
	}
	if index.IsContinuation {
		s.Memory.BytesPerSuspended = 0 // The first sample already includes the inherited contracts.
	}
	return s, err
}

// WriteFile writes the summary as indented JSON.
func (s *Summary) WriteFile(path string) error { return WriteJSONFile(path, s) }

// EncodeJSON returns value as indented JSON.
func EncodeJSON(value any) ([]byte, error) {
	return json.Marshal(value, jsontext.WithIndent("  "), jsontext.AllowInvalidUTF8(true), json.Deterministic(true))
}

// WriteJSONFile writes value as indented JSON.
func WriteJSONFile(path string, value any) error {
	encoded, err := EncodeJSON(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o666)
}

func (p *SteadyPhase) containsTime(at trace.Time) bool { return at >= p.StartAt && at < p.EndAt }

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

func roundTenths(value float64) float64 { return math.Round(value*10) / 10 }
