package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A move keeps the due times, and the target's clock is ahead.
func TestKnownIssueMovedTimeoutFiresEarly(t *testing.T) {
	const timeout, clockLead = time.Minute, 100 * time.Millisecond
	c := newPlacementCluster(t, 2)
	c.modifyEntries(func(s *State, entry *enginepb.Entry) { entry.Time += int64(s.shared.Group) * clockLead.Microseconds() })
	dueTime := c.time + timeout.Microseconds()
	id := c.runBody(0, newReceiverBody(keyspace.Channel, c.findKey("id0", 0), timeout, "timeout"))
	c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): 1})
	c.finishMoves()
	c.time = dueTime - clockLead.Microseconds() - 1
	c.runUntilIdle()
	c.requireOutcome(id, "")
	c.time++
	c.runUntilIdle()
	var violation error
	if c.outcomes[id] == "committed" {
		violation = fmt.Errorf("the timeout has fired %v early", clockLead)
	}
	testkit.ExpectFailure(t, violation)
}

// The target of a move is behind its source. For one roundCount, the entry with the source's decision first has the PREPARED
// from group 0 that commits a transaction.
func TestCommitTimestampExceedsTheEndTimeDuringAMove(t *testing.T) {
	const sourceLead = 300 * time.Millisecond
	for roundCount := range 12 {
		c := newPlacementCluster(t, 3)
		c.modifyEntries(func(s *State, entry *enginepb.Entry) {
			if s.shared.Group == 1 {
				entry.Time += sourceLead.Microseconds()
			}
		})
		c.observeResult = func(result *Result) {
			for _, outcome := range result.Block.Outcomes {
				if outcome.ErrorCode == "" && outcome.Timestamp <= result.Block.Time {
					t.Errorf("%s has the timestamp %d, and the end time %d", outcome.Id, outcome.Timestamp, result.Block.Time)
				}
			}
		}
		c.requestMoves(map[int]int{keyspace.GetTransactionShard(c.findKey("moved", 1)): 2})
		for range roundCount {
			c.time += second / 100
			c.runRound()
		}
		c.queueBody(2, newSenderBody(keyspace.Channel, c.findKey("key", 0), "sender"))
		for range 20 {
			c.time += second / 100
			c.runRound()
		}
		c.finishMoves()
	}
}

// A sleep has a margin of two hours, and its monotonic timer is due while a move has frozen the transaction.
func TestSleepWithMarginEndsAfterAMove(t *testing.T) {
	const duration, margin = time.Minute, 2 * time.Hour
	for _, isAborted := range []bool{false, true} {
		c := newPlacementCluster(t, 2)
		entryMargin := margin
		c.modifyEntries(func(_ *State, entry *enginepb.Entry) { entry.LatestTime = entry.Time + entryMargin.Microseconds() })
		id := c.runBody(0, func(tx *reprise.Tx) error { tx.Sleep(duration); return nil })
		entryMargin = 0
		number, _ := c.states[0].home.FindTransactionNumber(id)
		for c.requestMoves(map[int]int{keyspace.GetTransactionShard(id): 1}); !c.states[0].home.IsFrozen(number); c.runRound() {
			if !c.hasUnfinishedMove() {
				t.Fatalf("the move has not frozen %s", id)
			}
			c.time += second / 100
		}
		c.isCutOff[1] = isAborted
		c.next[0].ElapsedTime = duration.Microseconds()
		c.runRound()
		c.advanceTime(5 * time.Second)
		c.finishMoves()
		if isMoved := c.getShardMap().GetHome(id) == 1; isMoved == isAborted {
			t.Fatalf("with isAborted = %v, the home of %s is group %d", isAborted, id, c.getShardMap().GetHome(id))
		}
		c.next[1].ElapsedTime = duration.Microseconds()
		c.runUntilIdle()
		c.requireOutcome(id, "committed")
	}
}
