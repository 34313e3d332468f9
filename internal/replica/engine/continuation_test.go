package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// requireBoundedEntries fails the test if a later entry changes measure by more than limit.
func (c *cluster) requireBoundedEntries(limit int, measure func(*State) int) {
	c.applyEntry = func(state *State, encoded []byte) *Result {
		previous := measure(state)
		result := applyEncoded(state, encoded)
		if change := measure(state) - previous; max(change, -change) > limit {
			c.Fatalf("one entry of group %d makes a change of %d, expected at most %d", state.shared.Group, change, limit)
		}
		return result
	}
}

func (c *cluster) setWorkLimit(budget int) {
	for _, state := range c.states {
		state.shared.WorkLimit = budget
	}
}

func TestManyBlockedReservationsResumeInSeveralEntries(t *testing.T) {
	const waiterCount, budget = 100, 4
	c := newCluster(t, 2)
	c.setWorkLimit(budget)
	c.checksInvariants, c.withholdDecisions = true, true
	deposit, depositID := settlement.Deposit{Account: c.findKey("shipper", 0), Amount: 1 << 40}, c.findKey("id", 1)
	c.startTransaction(depositID, settlement.DepositProgram, deposit, 0)
	c.runUntilIdle()
	c.withholdDecisions = false
	for index := range waiterCount {
		c.startContract(fmt.Sprint(index), deposit.Account, "", 0)
		c.sendProof(fmt.Sprint(index), "carrier")
	}
	c.runUntilIdle()
	c.requireBoundedEntries(2*budget, func(s *State) int { return countRows(s, "counter.blockedWaiters") })
	c.certifyTransaction(depositID)
	c.requireCommitCount(waiterCount + 1)
	c.requireNoLeak()
}

func TestLastOfManyRetainedPublicationsWinsAgainstATimeout(t *testing.T) {
	const publicationCount, budget = 100, 4
	for owner := range 2 {
		c := newOrderingCluster(t, 2)
		c.setWorkLimit(budget)
		c.executeStep = func(*home.Transaction) []byte { return nil }
		address := keyspace.NewAddress(keyspace.Topic, "name", c.findKey("key", owner))
		for index := range publicationCount {
			c.sendMessage(address, fmt.Sprint("sender-", index), 0)
		}
		c.runUntilIdle()
		c.requireBoundedEntries(2*budget, func(s *State) int { return countRows(s, "channel.copies") })

		// The second receiver subscribes while the copies of the first subscription are being deleted.
		for receiver := range 2 {
			id, sender := c.findKey(receiver, 0), fmt.Sprint("sender-", publicationCount-1)
			cases := []*programpb.SelectCase{{Address: address, Sender: sender}}
			c.startWithOperations(id, &programpb.Operation{Kind: progress.OperationSelect, Cases: cases, Timeout: 1})
			c.runRound()
			c.time += second
			c.runUntilIdle()
			number, _ := c.states[0].home.FindTransactionNumber(id)
			record, copyCount := c.states[0].home.FindTransaction(number).Record,
				countRows(c.states[0], "channel.copies")
			if !bytes.Contains(record, []byte(sender)) || copyCount != publicationCount {
				t.Fatalf("owner %d: the record is %q, with %d copies", owner, record, copyCount)
			}
			c.time += channel.SubscriptionIdleTimeout.Microseconds()
			c.runRound()
		}
		c.applyEntry = applyEncoded
		c.requireNoLeak()
	}
}

func TestLargeTransactionsEndInSeparateEntries(t *testing.T) {
	const transactionCount, lockCount = 10, 50
	for _, expected := range []string{"committed", abortcode.Terminated} {
		c := newOrderingCluster(t, 1)
		c.setWorkLimit(lockCount / 2)
		c.completeWith()
		for index := range transactionCount {
			var operations []*programpb.Operation
			for lock := range lockCount {
				address := keyspace.NewAddress(keyspace.Map, "name", fmt.Sprint(lock))
				operations = append(operations, &programpb.Operation{Kind: progress.OperationLock, Address: address})
			}
			c.startWithOperations(fmt.Sprint(index), operations...)
			if expected == abortcode.Terminated {
				c.next[0].Terminations = append(c.next[0].Terminations, fmt.Sprint(index))
			}
		}
		c.applyEntry = func(state *State, encoded []byte) *Result {
			result := applyEncoded(state, encoded)
			if outcomeCount := len(result.Block.Outcomes); outcomeCount > 2 {
				t.Fatalf("an entry has %d outcomes, expected one from its commands and one from its timers",
					outcomeCount)
			}
			return result
		}
		c.runUntilIdle()
		for index := range transactionCount {
			c.requireOutcome(fmt.Sprint(index), expected)
		}
		c.requireNoLeak()
	}
}
