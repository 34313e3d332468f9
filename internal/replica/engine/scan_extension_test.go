package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
)

// scanDuringExtension scans transactionCount transactions, whose default deadlines are extended after the first visit.
// It returns the number of visits by ID.
func scanDuringExtension(t *testing.T, transactionCount int) map[string]int {
	c := newOrderingCluster(t, 1)
	for i := range transactionCount {
		input := waitInput{Keys: []string{"key"}, Sleep: time.Hour, Timeout: 30 * 24 * time.Hour}
		c.startTransaction(fmt.Sprint("contract-", i), "receive", input, 0)
	}
	c.runUntilIdle()
	cursor, visitCounts := c.states[0].BeginScan(), map[string]int{}
	countVisit := func(visited *Transaction) bool {
		visitCounts[strings.Clone(visited.Id)]++
		return true
	}
	c.states[0].ContinueScan(&cursor, 1, countVisit)
	c.advanceTime(2 * time.Hour)
	if !c.states[0].ContinueScan(&cursor, 2*transactionCount, countVisit) {
		t.Fatal("the scan is not complete")
	}
	return visitCounts
}

func TestScanVisitsTransactionsWithExtendedDeadlines(t *testing.T) {
	if visitCounts := scanDuringExtension(t, 3); len(visitCounts) != 3 {
		t.Errorf("the scan visits %v, expected 3 transactions", visitCounts)
	}
}

func TestScanDoesNotRepeatTransactionWithExtendedDeadline(t *testing.T) {
	for id, visitCount := range scanDuringExtension(t, 3) {
		if visitCount != 1 {
			t.Errorf("the scan visits %s %d times, expected once", id, visitCount)
		}
	}
}

func TestScansBetweenExtensionsVisitTransactionOnce(t *testing.T) {
	const day = 24 * time.Hour
	c := newCluster(t, 1)
	c.checksInvariants, c.runtime = true, newRuntime(func(tx *reprise.Tx) {
		for _, duration := range []time.Duration{day, 30 * day, 60 * day} {
			tx.Select(reprise.After(duration))
		}
	})
	c.startTransaction("contract", "program", 0, 0)
	c.runUntilIdle()
	var cursors []ScanCursor
	for _, duration := range []time.Duration{0, 2 * day, 31 * day} {
		c.advanceTime(duration)
		cursors = append(cursors, c.states[0].BeginScan())
	}
	requireVisitCount := func(expected int) {
		t.Helper()
		for extensionCount, cursor := range cursors {
			if scanned, _ := c.states[0].CopyScannedTransactions(&cursor, 10, 1<<20); len(scanned) != expected {
				t.Errorf("the scan after %d extensions has %d visits, expected %d", extensionCount, len(scanned), expected)
			}
		}
	}
	requireVisitCount(1)
	// Loading a snapshot rebuilds the indexes.
	state := c.states[0]
	state.flushRecords()
	state.indexes = recordIndexes{}
	state.buildIndexes(&state.indexes)
	requireVisitCount(1)
	c.advanceTime(61 * day)
	c.requireOutcome("contract", "committed")
	requireVisitCount(0)
}
