package summary

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/exchange"
	"github.com/gendry-freight/reprise/internal/freight/exchange/exchangetest"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func TestJointSummaryEqualsThatOfOnePlayer(t *testing.T) {
	const playerCount = 3
	index, result := newRun()
	for range MinBurstSize {
		index.Contracts.Append(trace.Contract{At: 11 * second, TriggerAt: 11 * second, IsTriggeredByArrival: true})
		result.Contracts = append(result.Contracts, checker.Contract{Outcome: checker.OutcomeCommitted, StartedAt: 11 * second, FinishedAt: 11 * second})
	}
	// These latencies need no rounding.
	random := rand.New(rand.NewPCG(1, 1))
	for position := 1000; position < len(result.Contracts); position++ {
		contract, terms := &result.Contracts[position], index.Contracts.Get(position)
		contract.Group, contract.StartedAt = uint16(random.IntN(4)), terms.At+trace.Time(random.IntN(2000))
		contract.FinishedAt = terms.GetReadyAt() + trace.Time(random.IntN(2000))<<8
	}
	for position := range 1000 {
		result.Contracts[position].StartedAt = 1 << 16
	}
	result.Contracts[1500].Outcome, result.Contracts[1500].FinishedAt = checker.OutcomeSuspended, trace.Never
	result.Decision = checker.Decision{ViolationCounts: map[checker.Rule]int{}}
	result.Decision.AddViolation(checker.RuleUnfinished, "one contract is due")
	expected := NewSummary(index, result, nil)
	expected.PlayerCount = playerCount

	exchangetest.RunPlayers(playerCount, func(peers *exchange.Peers) {
		ownIndex, own := &trace.Index{}, &checker.Result{OutcomeNames: result.OutcomeNames, Decision: checker.Decision{Passed: true}}
		for position := peers.GetShard().Index; position < len(result.Contracts); position += playerCount {
			ownIndex.Contracts.Append(*index.Contracts.Get(position))
			own.Contracts = append(own.Contracts, result.Contracts[position])
		}
		if peers.GetShard().Index == playerCount-1 {
			own.Decision = result.Decision
		}
		actual, err := NewJointSummary(t.Context(), peers, ownIndex, own, nil)
		if err != nil || peers.GetShard().Index == 0 && (!reflect.DeepEqual(actual, expected) || actual.Passed || len(actual.Bursts) != 1) {
			t.Errorf("the error is %v and the summary\n%+v, expected a failed one with a burst:\n%+v", err, actual, expected)
		}
	})
}

func TestRoundingNeverUnderstatesALatency(t *testing.T) {
	for _, latency := range []trace.Time{-5, 0, 2047, 2049, 100_001, 1<<20 - 1, 3600 * second, trace.Never} {
		if rounded := newDistribution([]trace.Time{latency}).roundUp()[0].Time; rounded < latency || rounded > latency+max(0, latency)/1000 {
			t.Errorf("%d µs is rounded to %d, expected at most 0.1%% more", latency, rounded)
		}
	}
}
