package summary

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func TestTimelineMeasuresRecovery(t *testing.T) {
	// Nothing commits from 3 s to 5 s. Then 200 contracts commit per second, so the backlog ends at 7 s.
	index, result := newRun()
	for contractIndex := range result.Contracts {
		if contract := &result.Contracts[contractIndex]; contract.FinishedAt > 3*second && contract.FinishedAt < 7*second {
			contract.FinishedAt = 5*second + (contract.FinishedAt-3*second)/2
		}
	}
	timeline := Timeline{index, result}
	if count, drainedAt := timeline.MeasureBacklog(5 * second); count != 202 || drainedAt != 6*second {
		t.Errorf("the backlog of %d drained at %v, expected 202 and 6 s", count, drainedAt)
	}
	if actual := timeline.FindRecovery(6*second, 100*millisecond); actual != 6900*millisecond {
		t.Errorf("the p99 recovered at %v, expected 6.9 s", actual)
	}
	if actual := timeline.FindFirstCommits(4*second, 2); !slices.Equal(actual, []trace.Time{5005 * millisecond, trace.Never}) {
		t.Errorf("the first commits are at %v, expected 5005 ms and never", actual)
	}
	if actual := timeline.MeasureSettlements(4*second, 5*second); actual.Count != 100 || actual.Max != 1510*millisecond {
		t.Errorf("the fifth second has the latencies %+v, expected 100 of up to 1510 ms", actual)
	}
}

func TestDeferredStartsPreventRecoveryAndCompletion(t *testing.T) {
	index, result := newRun()
	index.InheritedCount = 1000
	for contractIndex := range result.Contracts {
		if contract := &result.Contracts[contractIndex]; contract.Outcome == checker.OutcomeCommitted {
			contract.StartedAt = 2 * index.Contracts.Get(contractIndex).At
		}
	}
	timeline := Timeline{index, result}
	recoveredAt, completedAt, rate := timeline.FindRecovery(2*second, 100*millisecond), timeline.FindCompletion(), timeline.MeasureStartRate()
	if recoveredAt != trace.Never || completedAt != 21960*millisecond || rate != 50 {
		t.Errorf("recovery, completion and rate are %v, %v and %v, expected never, 21960 ms and 50", recoveredAt, completedAt, rate)
	}
}
