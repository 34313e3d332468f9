package engine

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// The source cluster goes on to run the child, wherever the backup has interrupted its parent's commit.
func TestChildOfParentThatFinishedBeforeBackupMayHaveRunInSource(t *testing.T) {
	stages := []string{"PREPARE is in flight", "prepared", "COMMIT is in flight", "scheduled"}
	for _, version := range []uint32{2, formatversion.Latest} {
		for _, backupStage := range stages {
			t.Run(fmt.Sprintf("version %d, %s", version, backupStage), func(t *testing.T) {
				c, parentID := newCluster(t, 2), findIDWithHome("parent", parentGroup)
				c.runtime = execution.NewRuntime(reprise.NewProgram("parent", startDeposit))
				hasVersion2 := version == 2
				completeStage := func(stage string) {
					c.runUntilIdle()
					if hasVersion2 {
						c.importAsVersion2(parentGroup)
						c.importAsVersion2(childGroup)
						c.runUntilIdle()
						hasVersion2 = stage != backupStage
					}
					if stage == backupStage {
						c.restoreAndResume()
					}
					c.isCutOff[childGroup] = !c.isCutOff[childGroup]
				}
				c.withholdDecisions, c.isCutOff[childGroup] = true, true
				c.startTransaction(parentID, "parent", findIDWithHome("child", childGroup), 0)
				completeStage(stages[0])
				completeStage(stages[1])
				if len(c.states[childGroup].ListStartChecks()) > 0 {
					c.isCutOff[childGroup] = false
					c.logStartCheck(&enginepb.StartCheck{Deployment: 1})
					c.isCutOff[childGroup] = true
				}
				c.certifyTransaction(parentID)
				completeStage(stages[2])
				completeStage(stages[3])

				_, sequences := c.states[childGroup].ListLeaderWork()
				start := c.states[childGroup].GetScheduledStart(sequences[0])
				if !start.MayHaveRunInSource {
					t.Errorf("the start is %v, expected MayHaveRunInSource", start)
				}
			})
		}
	}
}

func startDeposit(tx *reprise.Tx, id string) (int, error) {
	tx.Start(reprise.StartRequest{ID: id, Program: "deposit"})
	return 0, nil
}

func (c *cluster) restoreAndResume() {
	for group, state := range c.states {
		state.MarkRestored("backup")
		c.next[group].Resumption = &enginepb.Resumption{}
	}
	c.runUntilIdle()
}
