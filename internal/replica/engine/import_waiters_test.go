package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// importTransactions replaces group 0 with a state of format version 3 that has only its own transactions.
func (c *cluster) importTransactions(data mapData) error {
	source, destination := c.states[0], New(0, len(c.states))
	source.flushRecords()
	source.root.FormatVersion, source.root.LastVersion2Sequence = formatversion.MinActive, source.root.Sequence
	destination.AttachData(data)
	importer := destination.BeginImport(source.root)
	source.transactions.scanRecords(func(t *Transaction) {
		local := wire.Encode(exportParticipation(&t.local))
		importer.AddTransactions([]uint64{t.Number}, [][]byte{wire.Encode(&t.Transaction)}, [][]byte{local})
	})
	c.states[0] = destination
	return importer.Finish()
}

func TestImportedReadOfDroppedPrepareResumesAtVersion4(t *testing.T) {
	c := newCluster(t, 2)
	account, readerID := c.findKey("account", 0), c.findKey("reader", 0)
	c.runtime = newRuntime(func(tx *reprise.Tx) { settlement.Accounts.Get(tx, account) })
	c.checksInvariants, c.withholdDecisions = true, true
	c.startTransaction(c.findKey("id", 1), settlement.DepositProgram, settlement.Deposit{Account: account, Amount: 1}, 0)
	c.runUntilIdle()
	c.withholdDecisions = false
	c.startTransaction(readerID, "program", 0, 0)
	c.runUntilIdle()

	// The import drops the prepare, as it does for one of the home group.
	testkit.RequireNoError(t, c.importTransactions(mapData{}))
	c.states[0].Apply(&enginepb.Entry{FormatVersion: formatversion.MinActive, Time: c.time, TimerBudget: 100})
	if count := c.states[0].blockedWaiters.GetCount(); count != 1 {
		t.Fatalf("%d reads wait under version 3, expected 1 as in its release", count)
	}
	c.runUntilIdle()
	c.requireOutcome(readerID, "committed")
}

// Format version 2 let a worker without the SDK leave a counter below its reservations.
func TestInvalidCounterDoesNotStopConvertedGroup(t *testing.T) {
	c := newCluster(t, 1)
	c.checksInvariants = false // The counter violates them.
	c.runtime = newRuntime(func(tx *reprise.Tx) {
		reservation, err := settlement.Accounts.Reserve(tx, "shipper", 100)
		if err == nil {
			tx.Select(reprise.After(time.Minute))
			err = reservation.Withdraw(100)
		}
		if err != nil {
			panic(err)
		}
	})
	withdrawFunds := func(id string) {
		c.startTransaction(id, "program", 0, 0)
		c.runUntilIdle()
	}
	c.depositFunds("shipper", 100)
	withdrawFunds("reserved")
	testkit.RequireNoError(t, c.importTransactions(mapData{}))
	withdrawFunds("uncovered")
	c.requireOutcome("uncovered", abortcode.Panic)
	c.advanceTime(time.Hour)
	c.requireOutcome("reserved", "committed")

	// A credit makes the counter valid again.
	c.startTransaction("credit", settlement.DepositProgram, settlement.Deposit{Account: "shipper", Amount: 200}, 0)
	c.runUntilIdle()
	withdrawFunds("covered")
	withdrawFunds("excess")
	c.advanceTime(time.Hour)
	c.requireOutcome("covered", "committed")
	c.requireOutcome("excess", abortcode.Panic)
}

func TestDeadlockOfConvertedLocksIsDetected(t *testing.T) {
	testkit.RequireNoError(t, checkConvertedDeadlock(t, 0))
}

func TestDeadlockFromBeforeConversionIsDetected(t *testing.T) {
	testkit.RequireNoError(t, checkConvertedDeadlock(t, time.Second))
}

// checkConvertedDeadlock converts two transactions after conversionDelay. They deadlock after one second.
func checkConvertedDeadlock(t *testing.T, conversionDelay time.Duration) error {
	c := newOrderingCluster(t, 1)
	for index, keys := range [][]string{{"x", "y"}, {"y", "x"}} {
		c.startTransaction(fmt.Sprint(index), "lock", waitInput{Keys: keys, Timeout: time.Hour, Sleep: time.Second}, 0)
	}
	c.runUntilIdle()
	c.advanceTime(conversionDelay)
	// Version 2 has no deadlock checks.
	state := c.states[0]
	for _, id := range []string{"0", "1"} {
		number, _ := state.FindTransactionNumber(id)
		state.transactions.modifyRecord(number).DeadlockCheck = nil
	}
	state.releaseRecords()
	state.endEntry()
	testkit.RequireNoError(t, c.importTransactions(mapData{}))
	c.states[0].workBudget = 1 // The scan for lock waits needs several entries.
	for range 4 {
		c.advanceTime(20 * time.Second)
	}
	if len(c.outcomes) != 2 {
		return fmt.Errorf("the outcomes are %v after 80 s, expected 2", c.outcomes)
	}
	return nil
}
