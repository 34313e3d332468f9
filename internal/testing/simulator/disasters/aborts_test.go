package disasters

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (c *cluster) terminateTransaction(id string) {
	c.groups[keyspace.GetHome(id, groupCount)].next.Terminations = []string{id}
	c.runUntilIdle()
	c.requireOutcome(id, abortcode.Terminated)
}

func (c *cluster) checkProcessedCount(expected int) error {
	if count := len(c.bank.processed); count != expected {
		return fmt.Errorf("%d requests are processed, expected %d", count, expected)
	}
	return nil
}

func TestTerminationAfterBookingSendsNoFurtherPayment(t *testing.T) {
	// The source has made only the first two payments.
	o := restoreAfterPayment(t, newBank(false), "a", "b")
	o.startSeries("t", "a", "b", "c")
	o.cancelTransaction("t")
	o.startSeries("other", "d")
	result, err := reconcile.Book(t.Context(), o, bankName, o.list)
	if err != nil || result.BookedCount != 2 {
		t.Fatalf("Book returns %+v and %v, expected 2 booked replies", result, err)
	}
	o.startSeries("later", "e")
	o.requireRequestCounts(2, 3)
	o.terminateTransaction("t")
	o.completeRestore()
	o.requireRequestCounts(4, 0)
	o.requirePaidOnce("d", "e")
}

func TestKnownIssueRestorePaysForATransactionThatTheSourceAborted(t *testing.T) {
	source := newWaitCluster(t)
	source.startWait("holder", 0, waitInput{LockKey: "key", ReceiveKey: "end", Timeout: time.Hour}, 0)
	original := source.startWait("original", 0, waitInput{LockKey: "key", Jobs: []string{"a"}}, 10*time.Second)
	backup := source.createBackup()
	source.advanceTime(20 * time.Second)
	source.requireOutcome(original, abortcode.Deadline)
	replaceOriginal := func(c *cluster) {
		c.sendMessage("end", "value", time.Hour)
		c.startWait("replacement", 0, waitInput{Jobs: []string{"a"}}, 0)
	}
	replaceOriginal(source)
	source.requirePaidOnce("a")
	o := newOperator(backup.startAfter(source))
	replaceOriginal(o.cluster)
	o.completeRestore()
	testkit.ExpectFailure(t, o.checkProcessedCount(1))
}

// The restored cluster has equal inputs whether or not its source has paid, so it can report the request only as unconfirmed.
func TestFollowUpGetsAHeldRequestAsUnconfirmed(t *testing.T) {
	var sentRequests []reprise.SentRequest
	o := newOperator(newCluster(t, execution.NewRuntime(reprise.NewProgram("series", func(tx *reprise.Tx, input seriesInput) (int, error) {
		if abort, isFollowUp := tx.GetParentAbort(); isFollowUp {
			sentRequests = abort.SentRequests
			return 0, nil
		}
		tx.StartOnAbort(reprise.FollowUp{Program: "series", Input: seriesInput{}})
		return paySeries(tx, input)
	})), newBank(false)).restoreCluster())
	o.startSeries("t", "a")
	o.terminateTransaction("t")
	o.completeRestore()
	o.requireRequestCounts(0, 0)
	if len(sentRequests) != 1 || sentRequests[0].HasReply || sentRequests[0].IdempotencyKey == "" {
		t.Errorf("the follow-up gets the requests %+v, expected one with a key and without a reply", sentRequests)
	}
}
