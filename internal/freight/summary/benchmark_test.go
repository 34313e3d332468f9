package summary

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// BenchmarkOfflinePhases times what precedes and follows a run of b.N contracts at 100,000 per second, apart from the
// cluster. Run it with -benchtime 60000000x for ten minutes' worth.
func BenchmarkOfflinePhases(b *testing.B) {
	options := generator.NewOptions()
	options.Rate, options.Suspended = 100_000, min(b.N, options.Suspended)
	options.Duration, options.Percents.InsufficientFunds = time.Duration(b.N)*time.Second/100_000, 0
	startTime := time.Now()
	finishPhase := func(name string) {
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
		startTime = time.Now()
	}
	index, err := trace.BuildIndex(b.Context(), generator.NewSource(options), trace.IndexOptions{})
	testkit.RequireNoError(b, err)
	finishPhase("index")
	check := checker.New(index, checker.Options{})
	parallel.VisitIndexes(index.Contracts.Len(), 1024, func(contractIndex int) {
		addContractLines(check, index.ContractIDs.Get(contractIndex), index.Contracts.Get(contractIndex))
	})
	finishPhase("lines")
	addAccountLines(check, index)
	startTime = time.Now()
	result, err := check.CheckObservations(b.Context())
	testkit.RequireNoError(b, err)
	finishPhase("check")
	summary := NewSummary(index, result, nil)
	finishPhase("summary")
	if !summary.Passed {
		b.Fatal(summary.FormatText())
	}
}

// addContractLines adds what a cluster with a latency of 10 to 40 ms and a feed with the lowest price would answer.
func addContractLines(check *checker.Checker, id string, terms *trace.Contract) {
	latency := 10*millisecond + trace.Time(terms.Base)%(30*millisecond)
	line := observation.OutcomeLine{ID: id, Outcome: observation.Suspended, StartedAt: new(terms.At + latency/2)}
	switch readyAt := terms.GetReadyAt(); {
	case readyAt != trace.Never:
		check.AddFeedRequest(&observation.FeedLine{At: readyAt, Contract: id, IdempotencyKey: id, Price: feed.MinPrice})
		payout, _ := terms.GetPayout(feed.MinPrice)
		line.Outcome, line.Payout = observation.Committed, &payout
		line.FinishedAt, line.Timestamp = new(readyAt+latency), int64(readyAt+latency)
	case terms.IsCancelled:
		line.Outcome, line.FinishedAt = observation.AbortedPrefix+"cancelled", new(terms.CancelAt+latency)
	case terms.Deadline <= second:
		line.Outcome, line.FinishedAt = observation.AbortedPrefix+"deadline", new(terms.At+terms.Deadline+latency)
	}
	check.AddOutcome(&line)
}

// addAccountLines adds the final balances, and reads that are answered with those.
func addAccountLines(check *checker.Checker, index *trace.Index) {
	balances := append([]int64(nil), index.Balances...)
	for contractIndex := range index.Contracts.Len() {
		if terms := index.Contracts.Get(contractIndex); terms.TriggerAt != trace.Never {
			payout, _ := terms.GetPayout(feed.MinPrice)
			balances[terms.Shipper] -= payout
			balances[terms.Carrier] += payout
		}
	}
	for account := range balances {
		name := index.AccountNames.Get(account)
		check.AddBalance(&observation.BalanceLine{Account: name, Balance: &balances[account]})
	}
	readAt := index.EndAt + second
	for readIndex := range index.Reads.Len() {
		line := observation.ReadLine{
			Index: readIndex, SentAt: readAt, ReceivedAt: readAt, Timestamp: int64(readAt),
			Balances: map[string]int64{},
		}
		for _, account := range index.GetReadAccounts(readIndex) {
			line.Balances[index.AccountNames.Get(int(account))] = balances[account]
		}
		check.AddRead(&line)
	}
}
