package summary

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const millisecond, second = trace.Millisecond, trace.Second

// newRun returns 1,000 loaded contracts, then 100 contracts per second from 1 s to 11 s. The proof of
// each follows after 1 s, and its commit after another 20 ms.
func newRun() (*trace.Index, *checker.Result) {
	index, result := &trace.Index{}, &checker.Result{OutcomeNames: []string{checker.OutcomeSuspended: "suspended", checker.OutcomeCommitted: "committed", checker.OutcomeDeadline: "aborted:deadline"}}
	for range 1000 {
		index.Contracts.Append(trace.Contract{TriggerAt: trace.Never})
		result.Contracts = append(result.Contracts, checker.Contract{Outcome: checker.OutcomeSuspended, StartedAt: 50 * millisecond, FinishedAt: trace.Never})
	}
	for at := second; at < 11*second; at += 10 * millisecond {
		index.Contracts.Append(trace.Contract{At: at, TriggerAt: at + second})
		result.Contracts = append(result.Contracts, checker.Contract{Outcome: checker.OutcomeCommitted, StartedAt: at + 3*millisecond, FinishedAt: at + 1020*millisecond})
	}
	return index, result
}

func TestSummaryMeasuresSteadyPhase(t *testing.T) {
	index, result := newRun()
	samples := []Sample{
		{At: 0, ResidentBytes: 1_000_000, StealCPU: 100 * second},
		{At: second, ClusterCPU: 9 * second, ResidentBytes: 3_500_000},
		{At: 21 * second, ClusterCPU: 10 * second, PeakResidentBytes: 7, StealCPU: 102_500 * millisecond},
	}
	s := NewSummary(index, result, samples)
	if s.Steady.SettledRate != 100 || s.Steady.StartAt != 2500*millisecond || s.OutcomeCounts["committed"] != 1000 {
		t.Errorf("the steady phase is %+v, and the counts are %v", s.Steady, s.OutcomeCounts)
	}
	if s.Latency.Proof.P99 != 20*millisecond || s.Latency.Start.Max != 3*millisecond || s.Latency.LoadStart.Max != 50*millisecond || s.Latency.Arrival.Count != 0 {
		t.Errorf("the latencies are %+v", s.Latency)
	}
	if s.CPU.Cluster != 500 || s.Memory != (Memory{7, 1000, 500}) || s.StealSeconds != 2.5 {
		t.Errorf("the usage is %+v", s.Usage)
	}
	expected := Second{Second: 5, SettledCount: 100, P99: 20 * millisecond, StartP99: s.Latency.Start.P99}
	if s.Series[5] != expected || !slices.Equal(s.LongestCommitGaps, []trace.Time{10 * millisecond}) {
		t.Errorf("second 5 is %+v, and the gaps are %v", s.Series[5], s.LongestCommitGaps)
	}
}

func TestOrdinaryLatencyOmitsOnlyBursts(t *testing.T) {
	index, result := newRun()
	addArrival := func(contractCount int, at, latency trace.Time) {
		for range contractCount {
			index.Contracts.Append(trace.Contract{TriggerAt: at, IsTriggeredByArrival: true})
			committed := checker.Contract{Outcome: checker.OutcomeCommitted, FinishedAt: at + latency}
			result.Contracts = append(result.Contracts, committed)
		}
	}
	addArrival(MinBurstSize, 5*second, 900*millisecond)
	addArrival(50, 6*second, 70*millisecond)
	ordinary := NewSummary(index, result, nil).Latency.Ordinary
	if ordinary.Count != 1050 || ordinary.P99 != 70*millisecond {
		t.Errorf("the ordinary latency is %+v; expected 1050 contracts and a p99 of 70 ms", ordinary)
	}
}

func TestMissingAnswersCountAsInfinite(t *testing.T) {
	index, result := newRun()
	for contractIndex := 1500; contractIndex < 1511; contractIndex++ {
		result.Contracts[contractIndex].Outcome, result.Contracts[contractIndex].FinishedAt = checker.OutcomeSuspended, trace.Never
	}
	s := NewSummary(index, result, nil)
	if latency := s.Latency.Settlement; latency.P99 != trace.Never || latency.P90 != 20*millisecond || latency.MissingCount != 11 {
		t.Errorf("the latency is %+v", latency)
	}
	if s.LongestCommitGaps[0] != 120*millisecond {
		t.Errorf("the gaps are %v", s.LongestCommitGaps)
	}
}

func TestBurstsAreSeparatedFromOtherContracts(t *testing.T) {
	index, result := newRun()
	index.EndAt = 12 * second
	for position := range trace.Time(MinBurstSize) {
		index.Contracts.Append(trace.Contract{TriggerAt: 3 * second, IsTriggeredByArrival: true})
		index.Contracts.Append(trace.Contract{At: position, TriggerAt: trace.Never, Deadline: 8*second - position})
		result.Contracts = append(result.Contracts,
			checker.Contract{Outcome: checker.OutcomeCommitted, FinishedAt: 5*second - position},
			checker.Contract{Outcome: checker.OutcomeDeadline, FinishedAt: 8100*millisecond - position})
	}
	const latency = 20 * millisecond
	expected := []Burst{
		{"wake", 3 * second, MinBurstSize, 2 * second, Percentiles{201, 0, latency, latency, latency, latency, latency}, Percentiles{}},
		{"deadline", 8 * second, MinBurstSize, 100 * millisecond, Percentiles{101, 0, latency, latency, latency, latency, latency}, Percentiles{}},
	}
	if bursts := NewSummary(index, result, nil).Bursts; !slices.Equal(bursts, expected) {
		t.Errorf("the bursts are %+v; expected %+v", bursts, expected)
	}
}

func TestUnaffectedContractsInvolveNoGroupWithFault(t *testing.T) {
	index, result := newRun()
	index.Faults = []trace.Event{{Fault: &trace.Fault{Action: trace.ActionKill, Group: 1}}, {Fault: &trace.Fault{Action: trace.ActionRecover}}}
	result.AccountGroups = []uint16{0, 1}
	result.Contracts[1500].Group, index.Contracts.Get(1501).Shipper, index.Contracts.Get(1502).Carrier = 1, 1, 1
	for _, contractIndex := range []int{1500, 1501, 1502} {
		result.Contracts[contractIndex].FinishedAt += second
	}
	latencies := NewSummary(index, result, nil).Latency
	if latencies.Unaffected.Count != 997 || latencies.Unaffected.Max != 20*millisecond || latencies.Proof.Max != 1020*millisecond {
		t.Errorf("the latencies are %+v", latencies)
	}
}
