package summary

import (
	"iter"
	"slices"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// Latency has recovered when the p99 of recoveryStepCount consecutive steps together is within its limit.
const (
	recoveryStep      = 100 * trace.Millisecond
	recoveryStepCount = 10
)

// Timeline answers queries about intervals of a checked run. A time that was not observed is trace.Never.
type Timeline struct {
	Index  *trace.Index
	Result *checker.Result
}

// listStarts yields the scheduled time and the acknowledgment of each start.
func (t Timeline) listStarts(yield func(scheduledAt, answeredAt trace.Time) bool) {
	for contractIndex := t.Index.InheritedCount; contractIndex < len(t.Result.Contracts); contractIndex++ {
		if !yield(t.Index.Contracts.Get(contractIndex).At, t.Result.Contracts[contractIndex].StartedAt) {
			return
		}
	}
}

// listSettlements yields the ready time and the commit of each contract that passes filter, which may be nil.
func (t Timeline) listSettlements(filter func(contractIndex int) bool) iter.Seq2[trace.Time, trace.Time] {
	return func(yield func(scheduledAt, answeredAt trace.Time) bool) {
		for contractIndex := range t.Result.Contracts {
			terms, contract := t.Index.Contracts.Get(contractIndex), &t.Result.Contracts[contractIndex]
			isSelected := hasSettlementLatency(terms, contract) && (filter == nil || filter(contractIndex))
			if isSelected && !yield(terms.GetReadyAt(), contract.FinishedAt) {
				return
			}
		}
	}
}

func measureLatency(requests iter.Seq2[trace.Time, trace.Time], startAt, endAt trace.Time) Percentiles {
	var latencies []trace.Time
	for scheduledAt, answeredAt := range requests {
		if scheduledAt >= startAt && scheduledAt < endAt {
			latencies = append(latencies, getLatency(scheduledAt, answeredAt))
		}
	}
	return NewPercentiles(latencies)
}

// MeasureSettlements covers the contracts that became ready from startAt until endAt.
func (t Timeline) MeasureSettlements(startAt, endAt trace.Time) Percentiles {
	return measureLatency(t.listSettlements(nil), startAt, endAt)
}

// MeasureUnaffected is MeasureSettlements for the contracts with a proof that involve no group with a fault.
func (t Timeline) MeasureUnaffected(startAt, endAt trace.Time) Percentiles {
	isUnaffected := newUnaffectedFilter(t.Index, t.Result)
	return measureLatency(t.listSettlements(func(contractIndex int) bool {
		return !t.Index.Contracts.Get(contractIndex).IsTriggeredByArrival && isUnaffected(contractIndex)
	}), startAt, endAt)
}

// MeasureBacklog returns the number of contracts that were ready and not committed at a time, and when 99% of them
// had committed.
func (t Timeline) MeasureBacklog(at trace.Time) (contractCount int, drainedAt trace.Time) {
	var commitTimes []trace.Time
	for readyAt, finishedAt := range t.listSettlements(nil) {
		if readyAt <= at && finishedAt > at {
			commitTimes = append(commitTimes, finishedAt)
		}
	}
	return len(commitTimes), max(at, NewPercentiles(commitTimes).P99)
}

// FindRecovery returns the beginning of the first second from earliestAt in which starts and settlements each have a
// p99 of at most maxP99. That second must end before the load does.
func (t Timeline) FindRecovery(earliestAt, maxP99 trace.Time) trace.Time {
	stepCount := int((t.Index.Contracts.Get(t.Index.Contracts.Len()-1).At - earliestAt) / recoveryStep)
	if stepCount < recoveryStepCount {
		return trace.Never
	}
	// A step's excess is 100 times its slow requests minus all its requests, so the sum of a good second is at most 0.
	sumExcesses := func(requests iter.Seq2[trace.Time, trace.Time]) []int {
		sums := make([]int, stepCount+1)
		for scheduledAt, answeredAt := range requests {
			if step := int((scheduledAt - earliestAt) / recoveryStep); scheduledAt >= earliestAt && step < stepCount {
				sums[step+1]--
				if answeredAt-scheduledAt > maxP99 {
					sums[step+1] += 100
				}
			}
		}
		for step := range stepCount {
			sums[step+1] += sums[step]
		}
		return sums
	}
	starts, settlements := sumExcesses(t.listStarts), sumExcesses(t.listSettlements(nil))
	for step := range stepCount - recoveryStepCount + 1 {
		if end := step + recoveryStepCount; starts[end] <= starts[step] && settlements[end] <= settlements[step] {
			return earliestAt + trace.Time(step)*recoveryStep
		}
	}
	return trace.Never
}

// FindFirstCommits returns, for each of groupCount home groups, its first commit after a time.
func (t Timeline) FindFirstCommits(after trace.Time, groupCount int) []trace.Time {
	commitTimes := slices.Repeat([]trace.Time{trace.Never}, groupCount)
	for contractIndex := range t.Result.Contracts {
		if contract := &t.Result.Contracts[contractIndex]; contract.Outcome == checker.OutcomeCommitted && contract.FinishedAt > after {
			commitTimes[contract.Group] = min(commitTimes[contract.Group], contract.FinishedAt)
		}
	}
	return commitTimes
}

func sortAnswerTimes(requests iter.Seq2[trace.Time, trace.Time]) (answerTimes []trace.Time) {
	for _, answeredAt := range requests {
		answerTimes = append(answerTimes, answeredAt)
	}
	sortTimes(answerTimes)
	return answerTimes
}

// FindCompletion returns when 99.9% of the starts had been acknowledged and 99.9% of the ready contracts had committed.
func (t Timeline) FindCompletion() trace.Time {
	return max(NewPercentiles(sortAnswerTimes(t.listStarts)).P999, NewPercentiles(sortAnswerTimes(t.listSettlements(nil))).P999)
}

// MeasureStartRate returns the acknowledged starts per second, without the first 20% and the last 10% of them.
func (t Timeline) MeasureStartRate() float64 {
	answerTimes := sortAnswerTimes(t.listStarts)
	first, last := len(answerTimes)/5, len(answerTimes)*9/10
	if first == last || answerTimes[last] == trace.Never {
		return 0
	}
	return float64(last-first) / max(answerTimes[last]-answerTimes[first], trace.Millisecond).ToDuration().Seconds()
}
