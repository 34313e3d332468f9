package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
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

func TestKnownIssueScanRepeatsExtendedDeadline(t *testing.T) {
	var violation error
	if visitCount := scanDuringExtension(t, 3)["contract-0"]; visitCount != 1 {
		violation = fmt.Errorf("the scan visits contract-0 %d times, expected once", visitCount)
	}
	testkit.ExpectFailure(t, violation)
}
