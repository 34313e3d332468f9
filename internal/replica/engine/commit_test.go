package engine

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// A remote prepare is a promise, so the home group's own credit yields to it, even if its program ended first.
func TestHomeGroupChecksOverflowAtTheCommit(t *testing.T) {
	c := newCluster(t, 2)
	c.checksInvariants, c.withholdDecisions = true, true
	account, localID, remoteID := c.findKey("account", 0), c.findKey("local", 0), c.findKey("remote", 1)
	for _, id := range []string{localID, remoteID} {
		c.startTransaction(id, settlement.DepositProgram, settlement.Deposit{Account: account, Amount: 1 << 62}, 0)
		c.runUntilIdle()
	}
	c.certifyTransaction(localID)
	c.requireOutcome(localID, abortcode.Overflow)
	c.certifyTransaction(remoteID)
	c.requireBalance(account, 1<<62)
	c.requireNoLeak()
}

// A read does not wait for an undecided transaction of the group itself, which must then commit above its timestamp.
func TestHomeGroupCommitsAboveCompletedReads(t *testing.T) {
	c := newCluster(t, 2)
	shipper, id := c.findKey("shipper", 1-keyspace.GetHome("carrier", 2)), c.findKey("contract", 0)
	c.depositFunds(shipper, 100)
	c.withholdDecisions = true
	c.startContract(id, shipper, "", 0)
	c.sendProof(id, "carrier")
	c.runUntilIdle()
	readTimestamp := c.time + second
	c.next[0].MinimumClock = readTimestamp
	c.runUntilIdle()

	var timestamps []int64
	c.applyEntry = func(state *State, encoded []byte) *Result {
		result := applyEncoded(state, encoded)
		for _, change := range result.Changes {
			timestamps = append(timestamps, change.Timestamp)
		}
		return result
	}
	c.certifyTransaction(id)
	if expected := []int64{readTimestamp + 1, readTimestamp + 1}; !slices.Equal(timestamps, expected) {
		t.Errorf("the changes have the timestamps %v, expected %v", timestamps, expected)
	}
}

func TestSecondStartInOneEntryIsVoidAfterAnImmediateAbort(t *testing.T) {
	c := newCluster(t, 1)
	c.startWithOperations("id", &programpb.Operation{})
	c.startWithOperations("id", &programpb.Operation{Kind: progress.OperationSelect})
	c.runUntilIdle()
	c.requireOutcome("id", abortcode.InvalidArgument)
	c.requireNoLeak()
}

func TestResultCountsFullyAttestedCommits(t *testing.T) {
	for attesters, expectedCount := range map[uint32]int{0b00111: 0, 0b11011: 0, 0b11111: 1} {
		c := newCluster(t, 1)
		c.startTransaction("deposit", settlement.DepositProgram, settlement.Deposit{Account: "shipper", Amount: 1}, 0)
		count := 0
		for range 10 {
			for _, decision := range c.next[0].Decisions {
				decision.Attesters = attesters
			}
			c.runRound()
			count += c.states[0].result.FullyAttestedCommitCount
		}
		c.requireOutcome("deposit", "committed")
		if count != expectedCount {
			t.Errorf("the attesters %05b give the count %d, expected %d", attesters, count, expectedCount)
		}
	}
}
