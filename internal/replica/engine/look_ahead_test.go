package engine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// findCompensatedStage terminates a transaction between its two stages, and returns the stage whose follow-up runs. With hasFailure,
// the last step of the first stage exhausts its workers once.
func findCompensatedStage(t *testing.T, hasFailure bool) (compensatedStage int) {
	c := newCluster(t, 1)
	c.runtime = execution.NewRuntime(reprise.NewProgram("stages", func(tx *reprise.Tx, _ struct{}) (int, error) {
		tx.StartOnAbort(reprise.FollowUp{Program: "compensate", Input: tx.GetStage()})
		tx.Sleep(time.Second)
		return 0, tx.Continue("stages", nil)
	}), reprise.NewProgram("compensate", func(_ *reprise.Tx, stage int) (int, error) {
		compensatedStage = stage
		return 0, nil
	}))
	c.startTransaction("id", "stages", nil, 0)
	c.runUntilIdle()
	c.time += second
	c.runRound()
	if hasFailure {
		c.next[0].Steps[0].Failure = &enginepb.Failure{Code: abortcode.CPULimit}
	}
	for c.outcomes[keyspace.NewStageID("id", 1)] == "" {
		c.runRound()
	}
	c.next[0].Steps, c.next[0].Terminations = slices.Delete(c.next[0].Steps, 0, 1), []string{"id"}
	c.runUntilIdle()
	c.requireOutcome(keyspace.NewFollowUpID("id"), "committed")
	return compensatedStage
}

func TestKnownIssueRepeatedStepLeavesTheFollowUpOfACommittedStage(t *testing.T) {
	if stage := findCompensatedStage(t, false); stage != 2 {
		t.Fatalf("without a failure, stage %d is compensated, expected 2", stage)
	}
	var violation error
	if findCompensatedStage(t, true) == 1 {
		violation = errors.New("the follow-up of the committed stage runs")
	}
	testkit.ExpectFailure(t, violation)
}
