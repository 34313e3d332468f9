package execution_test

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// checkBranchesAreCached returns an error if the 20th answer restarts a program with branchCount waiting branches.
func checkBranchesAreCached(t *testing.T, branchCount int) error {
	startCount := 0
	x := startProgram(t, func(tx *reprise.Tx) (any, error) {
		startCount++
		for range branchCount {
			tx.Go(func() error { balances.Get(tx, "a"); return nil })
		}
		return nil, tx.Wait()
	})
	for index := range 20 {
		startCount = 0
		x.Answer(index, &programpb.Choice{})
	}
	if startCount != 0 {
		return fmt.Errorf("one answer starts %d branches again, expected 0", startCount*branchCount)
	}
	return nil
}

func TestExecutionWithManyBranchesIsCached(t *testing.T) {
	for _, branchCount := range []int{100, 2100} {
		testkit.RequireNoError(t, checkBranchesAreCached(t, branchCount))
	}
}
