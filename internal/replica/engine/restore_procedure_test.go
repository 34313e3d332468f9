package engine

import (
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A message that is not repeated cannot reach another receiver when its receiver in the source is cancelled.
func TestCancellationPaysOnceIfTheProcessedMessageIsNotRepeated(t *testing.T) {
	bank := cancelRestoredReceiver(t, "restore bank=hold b")
	testkit.RequireNoError(t, bank.checkPayments())
	if len(bank) != 2 {
		t.Errorf("the payments are %v, expected one to a and one to b", bank)
	}
}

func TestKnownIssueMessageOfACancelledTransactionIsPaidAgain(t *testing.T) {
	testkit.ExpectFailure(t, cancelRestoredReceiver(t, "restore bank=hold a").checkPayments())
}

// cancelRestoredReceiver cancels the transaction that has paid a in the source, after script. Another waits on its key.
func cancelRestoredReceiver(t *testing.T, script string) mockBank {
	bank, paySender := mockBank{}, func(tx *reprise.Tx) { payPayee(tx, receiveSender(tx)) }
	newBankCluster(t, 4, paySender, bank).runEvents("start a")
	c := newBankCluster(t, 4, paySender, bank).runEvents("start")
	c.startTransaction("other", "program", 0, 0)
	c.runEvents(script)
	c.next[0].Cancellations, c.heldIDs = []string{"t"}, nil
	c.runUntilIdle()
	c.runEvents("bank=send")
	number, _ := c.states[0].FindTransactionNumber("other")
	for _, pending := range c.states[0].FindTransaction(number).Pending {
		if IsFetch(pending) {
			bank[signing.NewIdempotencyKey("cluster", "other", pending.Id, pending.FetchId)] = pending.Body[1]
		}
	}
	return bank
}
