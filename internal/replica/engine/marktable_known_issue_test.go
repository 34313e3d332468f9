package engine

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FreezeContent runs on the state stage, and the outage of a participant lets marks accumulate.
func TestKnownIssueSnapshotEncodesAllMarksOnTheStateStage(t *testing.T) {
	const counterCount, maxAllocationCount = 20_000, 2000
	var table markTable
	for index := range uint64(counterCount) {
		table.addAmount(fmt.Append(nil, "account-", index), 1+index, 1)
	}
	var err error
	if count := testing.AllocsPerRun(1, func() { table.FreezeContent().Release() }); count > maxAllocationCount {
		err = fmt.Errorf("FreezeContent made %v allocations for %d counters, expected at most %d",
			count, counterCount, maxAllocationCount)
	}
	testkit.ExpectFailure(t, err)
}
