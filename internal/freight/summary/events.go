package summary

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// MinBurstSize is above the number of contracts that an ordinary arrival wakes at 300,000 per second.
const MinBurstSize = 5000

// Restart is a node that a recovery started. Its durations are trace.Never if the run ended first.
type Restart struct {
	Node string     `json:"node"`
	At   trace.Time `json:"at_ms"`
	// CatchUp is the time until it voted and had applied the leader's log, and HistoryCatchUp until it
	// also had all finished transactions.
	CatchUp        trace.Time `json:"catch_up_ms"`
	HistoryCatchUp trace.Time `json:"history_catch_up_ms"`
}

// Burst is a set of at least MinBurstSize contracts that one arrival wakes or that have the same deadline.
type Burst struct {
	Kind          string     `json:"kind"`
	At            trace.Time `json:"at_ms"`
	ContractCount int        `json:"contracts"`
	// Duration is the time until all have finished.
	Duration trace.Time `json:"duration_ms"`
	// Others covers the other contracts that became ready meanwhile, or within a second of At.
	Others Percentiles `json:"others_ms"`
	// Unaffected covers those of the others that involve no group with a fault. It is empty without faults.
	Unaffected Percentiles `json:"unaffected_ms,omitzero"`
}

type burstKey struct {
	kind string
	at   trace.Time
}

// getBurstKey returns the arrival or deadline that ends a contract, or false if there is none.
func getBurstKey(terms *trace.Contract, endAt trace.Time) (burstKey, bool) {
	if terms.TriggerAt != trace.Never {
		return burstKey{"wake", terms.GetReadyAt()}, terms.IsTriggeredByArrival
	}
	return burstKey{"deadline", terms.At + terms.Deadline}, terms.At+terms.Deadline <= endAt
}

func isInBurst(terms *trace.Contract, endAt trace.Time, bursts []Burst) bool {
	key, hasKey := getBurstKey(terms, endAt)
	return hasKey && slices.ContainsFunc(bursts, func(burst Burst) bool { return key == burstKey{burst.Kind, burst.At} })
}

// newUnaffectedFilter returns whether the trace has faults, and none in a contract's home group or in the groups of
// its accounts.
func newUnaffectedFilter(index *trace.Index, result *checker.Result) func(contractIndex int) bool {
	hasFault := map[uint16]bool{}
	for _, event := range index.Faults {
		if event.Fault.Action != trace.ActionRecover {
			hasFault[uint16(event.Fault.Group)] = true
		}
	}
	return func(contractIndex int) bool {
		terms := index.Contracts.Get(contractIndex)
		return len(hasFault) > 0 && !hasFault[result.Contracts[contractIndex].Group] &&
			!hasFault[result.AccountGroups[terms.Shipper]] && !hasFault[result.AccountGroups[terms.Carrier]]
	}
}

// burstTotals sums bursts by their Kind and At.
type burstTotals map[burstKey]Burst

func (t burstTotals) addBurst(key burstKey, contractCount int, duration trace.Time) {
	total := t[key]
	t[key] = Burst{Kind: key.kind, At: key.at, ContractCount: total.ContractCount + contractCount, Duration: max(total.Duration, duration)}
}

func listBurstCandidates(index *trace.Index, result *checker.Result) []Burst {
	candidates := burstTotals{}
	for contractIndex := range result.Contracts {
		if key, hasKey := getBurstKey(index.Contracts.Get(contractIndex), index.EndAt); hasKey {
			candidates.addBurst(key, 1, getLatency(key.at, result.Contracts[contractIndex].FinishedAt))
		}
	}
	return slices.Collect(maps.Values(candidates))
}

// findBursts returns the bursts without their latencies.
func findBursts(outlines []outline) (bursts []Burst) {
	totals := burstTotals{}
	for _, o := range outlines {
		for _, candidate := range o.BurstCandidates {
			totals.addBurst(burstKey{candidate.Kind, candidate.At}, candidate.ContractCount, candidate.Duration)
		}
	}
	for _, burst := range totals {
		if burst.ContractCount >= MinBurstSize {
			bursts = append(bursts, burst)
		}
	}
	slices.SortFunc(bursts, func(a, b Burst) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Kind, b.Kind)) })
	return bursts
}

// burstPart has one player's latencies for the fields of Burst with these names.
type burstPart struct{ Others, Unaffected distribution }

func newBurstPart(burst Burst, index *trace.Index, result *checker.Result, summarize func([]trace.Time) distribution) burstPart {
	isUnaffected := newUnaffectedFilter(index, result)
	var latencies, unaffected []trace.Time
	for contractIndex := range result.Contracts {
		terms, contract := index.Contracts.Get(contractIndex), &result.Contracts[contractIndex]
		offset := terms.GetReadyAt() - burst.At
		if hasSettlementLatency(terms, contract) && !isInBurst(terms, index.EndAt, []Burst{burst}) && offset >= 0 && offset <= max(burst.Duration, trace.Second) {
			latencies = append(latencies, getLatency(terms.GetReadyAt(), contract.FinishedAt))
			if isUnaffected(contractIndex) {
				unaffected = append(unaffected, latencies[len(latencies)-1])
			}
		}
	}
	return burstPart{summarize(latencies), summarize(unaffected)}
}
