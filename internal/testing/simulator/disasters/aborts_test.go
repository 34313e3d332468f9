package disasters

import (
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func (c *cluster) terminateTransaction(id string) {
	c.groups[keyspace.GetHome(id, groupCount)].next.Terminations = []string{id}
	c.runUntilIdle()
	c.requireOutcome(id, abortcode.Terminated)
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

func (c *cluster) restoreExactly() *cluster {
	restored := c.copyCluster()
	for _, g := range restored.groups {
		g.MarkRestored(engine.RestoreOptions{BackupID: "exact", OriginClusterID: clusterID, BackupTime: c.time, IsExact: true})
	}
	return restored.startAfter(c)
}

// terminateWithHeldRequest returns the requests that the follow-up gets. No cluster has sent one.
func terminateWithHeldRequest(t *testing.T) (sentRequests []reprise.SentRequest) {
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
	return sentRequests
}

// The restored cluster has equal inputs whether or not its source has paid, so it can report the request only as unconfirmed.
func TestFollowUpGetsAHeldRequestAsUnconfirmed(t *testing.T) {
	if sentRequests := terminateWithHeldRequest(t); len(sentRequests) != 1 || sentRequests[0].HasReply || sentRequests[0].IdempotencyKey == "" {
		t.Errorf("the follow-up gets the requests %+v, expected one with a key and without a reply", sentRequests)
	}
}
