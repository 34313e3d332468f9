package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueLockTimeoutElapsesWhileTheHoldersSleepIsHeld(t *testing.T) {
	var violation error
	c := newPaymentCluster(t, 4, func(tx *reprise.Tx) {
		if _, _, err := restoredEntries.GetForUpdate(tx, "carrier"); err != nil {
			violation = fmt.Errorf("GetForUpdate failed although the holder sleeps for 1 s: %w", err)
		}
		tx.Sleep(time.Second)
	})
	c.runEvents("restore start")
	c.startTransaction("first-waiter", "program", 0, 0)
	c.startTransaction("second-waiter", "program", 0, 0)
	c.runUntilIdle()
	c.advanceTime(2 * time.Minute)
	c.runEvents("resume")
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueMessageOfACancelledTransactionIsPaidAgain(t *testing.T) {
	bank, paySender := mockBank{}, func(tx *reprise.Tx) { payPayee(tx, receiveSender(tx)) }
	newBankCluster(t, 4, paySender, bank).runEvents("start a")
	c := newBankCluster(t, 4, paySender, bank).runEvents("start")
	c.startTransaction("other", "program", 0, 0)
	c.runEvents("restore bank=hold a")
	c.next[0].Cancellations, c.heldIDs = []string{"t"}, nil
	c.runUntilIdle()
	c.runEvents("bank=send")
	number, _ := c.states[0].FindTransactionNumber("other")
	for _, pending := range c.states[0].FindTransaction(number).Pending {
		if IsFetch(pending) {
			bank[signing.NewIdempotencyKey("cluster", "other", pending.Id, pending.FetchId)] = pending.Body[1]
		}
	}
	testkit.ExpectFailure(t, bank.checkPayments())
}
