package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func TestMoveKeepsTheReleaseOfAnAbortUntilTheNextRestore(t *testing.T) {
	for name, test := range map[string]struct {
		isReleased, isRestoredAgain bool
		expected                    string
	}{"released": {true, false, "committed"}, "not released": {false, false, ""}, "aborted by a later source": {true, true, ""}} {
		t.Run(name, func(t *testing.T) {
			c := newPlacementCluster(t, 2)
			key := c.findKey("key", 0)
			id := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Hour, "sender"))
			restoreGroups := func(backupID string) {
				for _, state := range c.states {
					state.MarkRestored(RestoreOptions{BackupID: backupID, BackupTime: c.time, IsExact: true, SourceAborts: []SourceAbort{{ID: id}}})
				}
				c.next[0].RestoreUpdates = []*enginepb.RestoreUpdate{{ResumesTimers: true}}
				c.advanceTime(10 * time.Second)
			}
			restoreGroups("first")
			if test.isReleased {
				c.next[0].Confirmations = []*enginepb.Confirmation{{TransactionId: id, UndoesAbort: true}}
				c.runUntilIdle()
			}
			if test.isRestoredAgain {
				restoreGroups("second")
			}
			c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): 1})
			c.advanceTime(time.Second)
			c.finishMoves()
			if _, isMoved := c.states[1].FindTransactionNumber(id); !isMoved {
				t.Fatal("the transaction has not moved")
			}
			c.sendOrder(keyspace.Channel, key, "sender")
			c.runUntilIdle()
			c.requireOutcome(id, test.expected)
			number, isOpen := c.states[1].FindTransactionNumber(id)
			if isHeld := isOpen && c.states[1].FindTransaction(number).IsHeld(); isHeld != (test.expected == "") {
				t.Errorf("IsHeld returns %t in the target, and the outcome is %q", isHeld, test.expected)
			}
		})
	}
}
