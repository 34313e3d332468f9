package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

func TestChildInheritsOnlyForAsLongAsTheSourceCanHaveRun(t *testing.T) {
	const backupAge = 10 * time.Hour
	for delay, expected := range map[time.Duration]bool{backupAge - time.Minute: true, backupAge + time.Minute: false} {
		c, parentID := newCluster(t, 2), findIDWithHome("parent", parentGroup)
		c.runtime = execution.NewRuntime(reprise.NewProgram("parent", func(tx *reprise.Tx, id string) (int, error) {
			tx.Sleep(backupAge + delay)
			tx.Start(reprise.StartRequest{ID: id, Program: "deposit"})
			return 0, nil
		}))
		c.withholdDecisions = true
		c.startTransaction(parentID, "parent", findIDWithHome("child", childGroup), 0)
		c.runUntilIdle()
		for group, state := range c.states {
			state.MarkRestored("backup")
			c.next[group].Resumption = &enginepb.Resumption{}
		}
		for _, duration := range []time.Duration{backupAge, delay} {
			c.time += duration.Microseconds()
			c.runUntilIdle()
		}
		c.logStartCheck(&enginepb.StartCheck{Deployment: 1})
		c.certifyTransaction(parentID)
		_, sequences := c.states[childGroup].ListLeaderWork()
		start := c.states[childGroup].GetScheduledStart(sequences[0])
		if start.MayHaveRunInSource != expected {
			t.Errorf("%v after the resumption the start is %v, expected MayHaveRunInSource=%t", delay, start, expected)
		}
	}
}
