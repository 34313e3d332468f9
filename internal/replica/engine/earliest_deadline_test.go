package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// A restore holds a request if the source has passed the earliest deadline, and may therefore have replaced the transaction.
func TestMovedTransactionKeepsItsEarliestDeadline(t *testing.T) {
	c := newCluster(t, 2)
	c.checksInvariants = true
	id := c.findKey("contract", 0)
	c.depositFunds("shipper", 100)
	c.startContract(id, "shipper", "", 100*second)
	c.runUntilIdle()
	expected := c.time + 100*second
	for _, state := range c.states {
		state.MarkRestored(RestoreOptions{BackupID: "backup"})
	}
	c.time += 200 * second
	c.next[0].DeadlineChanges = []*enginepb.DeadlineChange{{TransactionId: id, Deadline: c.time + 1000*second}}
	c.next[0].RestoreUpdates = []*enginepb.RestoreUpdate{{ResumesTimers: true}}
	c.runUntilIdle()
	c.time += 300 * second // No shard moves until the timers have caught up.
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): 1})
	for roundCount := 0; c.getShardMap().GetHome(id) == 0 && roundCount < 1000; roundCount++ {
		c.runRound()
	}
	c.finishMoves()
	number, _ := c.states[1].FindTransactionNumber(id)
	if extensions := c.states[1].FindTransaction(number).DeadlineExtensions; len(extensions) != 1 || extensions[0].PreviousDeadline != expected {
		t.Errorf("the moved transaction has the extensions %v, expected one from %d", extensions, expected)
	}
	cursor, visitCount := c.states[1].BeginScan(), 0
	c.states[1].ContinueScan(&cursor, 10, func(*Transaction) bool { visitCount++; return true })
	if visitCount != 1 {
		t.Errorf("a scan visits it %d times, expected once", visitCount)
	}
}
