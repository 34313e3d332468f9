package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// findCompensatedStage terminates a transaction between its two stages, and returns the stage whose follow-up runs. Unless failure is nil,
// the last step of the first stage ends with it once.
func findCompensatedStage(t *testing.T, failure *enginepb.Failure) (compensatedStage int, hasCommittedStage bool) {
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
	c.next[0].Steps[0].Failure = failure
	for c.outcomes[keyspace.NewStageID("id", 1)]+c.outcomes["id"] == "" {
		c.runRound()
	}
	hasCommittedStage = c.outcomes["id"] == ""
	if hasCommittedStage {
		c.next[0].Steps, c.next[0].Terminations = slices.Delete(c.next[0].Steps, 0, 1), []string{"id"}
	}
	c.runUntilIdle()
	c.requireOutcome(keyspace.NewFollowUpID("id"), "committed")
	return compensatedStage, hasCommittedStage
}

func TestFailedStepLeavesNoFollowUpOfACommittedStage(t *testing.T) {
	for name, test := range map[string]struct {
		failure          *enginepb.Failure
		compensatedStage int
		isCommitExpected bool
	}{
		"no failure":             {nil, 2, true},
		"failure of first stage": {&enginepb.Failure{Code: abortcode.CPULimit}, 1, false},
		// The second stage has failed in its first step, which therefore names no follow-up.
		"failure of second stage": {&enginepb.Failure{Code: abortcode.CPULimit, Message: programtext.LookAheadSuffix}, 1, true},
	} {
		if stage, hasCommitted := findCompensatedStage(t, test.failure); stage != test.compensatedStage || hasCommitted != test.isCommitExpected {
			t.Errorf("%s: stage %d is compensated and hasCommitted is %t, expected %d and %t", name, stage, hasCommitted, test.compensatedStage, test.isCommitExpected)
		}
	}
}
