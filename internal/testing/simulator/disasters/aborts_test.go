package disasters

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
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

func TestReleaseHoldsATransactionWhoseDeadlineTheSourceHasReached(t *testing.T) {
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
	o.completeRestore() // It repeats the release after the hold has moved the deadline.
	o.requireRequestCounts(1, 1)
	o.terminateTransaction(original)
	o.requireRequestCounts(1, 0)
	o.requirePaidOnce("a")
}

func TestRequestAfterTheReleaseIsHeldIfTheSourceHasReachedItsDeadline(t *testing.T) {
	for _, restoreCount := range []int{1, 2} {
		source := newWaitCluster(t)
		source.startWait("holder", 0, waitInput{LockKey: "key", ReceiveKey: "end", Timeout: 3 * downtime}, 0)
		original := source.startWait("original", 1, waitInput{LockKey: "key", Jobs: []string{"a"}}, 10*time.Second)
		unexpired := source.startWait("unexpired", 2, waitInput{LockKey: "key", Jobs: []string{"c"}}, 4*downtime)
		backup := source.createBackup()
		source.advanceTime(20 * time.Second)
		source.requireOutcome(original, abortcode.Deadline)
		source.startWait("replacement", 0, waitInput{Jobs: []string{"a"}}, 0)
		o := newOperator(backup.startAfter(source))
		o.startWait("replacement", 0, waitInput{Jobs: []string{"a"}}, 0)
		_, _ = o.releaseBank()
		if restoreCount == 2 {
			o.cluster = o.restoreExactly()
		}
		o.sendMessage("end", "value", time.Hour)
		o.logResumption()
		o.startWait("later", 1, waitInput{Jobs: []string{"b"}}, 10*time.Second)
		o.advanceTime(5 * time.Second)
		o.requireRequestCounts(2, 1)
		o.terminateTransaction(original)
		o.requireOutcome(unexpired, committed)
		o.requirePaidOnce("a", "b", "c")
	}
}

func TestRestoreOfLaggingTimersHoldsOnlyExpiredTransactions(t *testing.T) {
	source := newWaitCluster(t)
	source.startWait("holder", 0, waitInput{LockKey: "key", ReceiveKey: "end", Timeout: 3 * downtime}, 0)
	startWaiter := func(c *cluster, prefix, job string, deadline time.Duration) string {
		return c.startWait(prefix, 0, waitInput{LockKey: "key", Jobs: []string{job}}, deadline)
	}
	startWaiter(source, "restored", "a", 10*time.Minute)
	first := newOperator(source.restoreCluster())
	first.decideAllRequests()
	testkit.RequireNoError(t, reconcile.Resume(t.Context(), first))
	first.advanceTime(10 * time.Second)
	startWaiter(first.cluster, "unexpired", "b", 10*time.Minute)
	expired := startWaiter(first.cluster, "expired", "c", 20*time.Second)
	backup := first.createBackup()
	first.advanceTime(30 * time.Second)
	first.requireOutcome(expired, abortcode.Deadline)
	second := newOperator(backup.startAfter(first.cluster))
	second.sendMessage("end", "value", time.Hour)
	second.requireRequestCounts(0, 1)
	second.requireOrphanCount(0)
	second.advanceTime(5 * time.Second)
	second.requireRequestCounts(2, 1)
	second.terminateTransaction(expired)
	second.requirePaidOnce("a", "b")
}

func TestDeadlineThatWasExtendedInTimeCausesNoHoldInALaterRestore(t *testing.T) {
	source := newWaitCluster(t)
	source.startWait("holder", 0, waitInput{LockKey: "key", ReceiveKey: "end", Timeout: 3 * downtime}, 0)
	ids := []string{source.startWait("restored", 0, waitInput{LockKey: "key", Jobs: []string{"a"}}, 40*time.Second)}
	first := newOperator(source.restoreCluster())
	first.decideAllRequests()
	testkit.RequireNoError(t, reconcile.Resume(t.Context(), first))
	first.advanceTime(2 * time.Second)
	ids = append(ids, first.startWait("new", 0, waitInput{LockKey: "key", Jobs: []string{"b"}}, 20*time.Second))
	for _, id := range ids {
		first.groups[0].next.DeadlineChanges = append(first.groups[0].next.DeadlineChanges, &enginepb.DeadlineChange{TransactionId: id})
	}
	first.advanceTime(22 * time.Second) // Both deadlines pass, but no timeout of the lock.
	second := newOperator(first.restoreCluster())
	second.sendMessage("end", "value", time.Hour)
	second.requireOrphanCount(0)
	second.advanceTime(5 * time.Second)
	second.requireRequestCounts(2, 0)
}

func TestReleaseHoldsARepeatedStartThatMayHaveExpired(t *testing.T) {
	for _, restoreCount := range []int{1, 2} {
		source := newWaitCluster(t)
		backup := source.createBackup()
		startAll := func(c *cluster) (original string) {
			c.startWait("holder", 0, waitInput{LockKey: "key", ReceiveKey: "end", Timeout: 3 * downtime}, 0)
			return c.startWait("original", 1, waitInput{LockKey: "key", Jobs: []string{"a"}}, 15*time.Second)
		}
		original := startAll(source)
		source.advanceTime(20 * time.Second)
		source.requireOutcome(original, abortcode.Deadline)
		o := newOperator(backup.startAfter(source))
		startAll(o.cluster)
		o.startWait("replacement", 0, waitInput{Jobs: []string{"a"}}, 0)
		o.startWait("unexpired", 2, waitInput{Jobs: []string{"b"}}, 4*downtime)
		if restoreCount == 2 {
			o.cluster = o.restoreExactly()
		}
		o.sendMessage("end", "value", time.Hour)
		o.requireRequestCounts(0, 3)
		_, _ = o.releaseBank()
		o.logResumption()
		o.advanceTime(5 * time.Second)
		o.requireRequestCounts(2, 1)
		o.terminateTransaction(original)
		o.requirePaidOnce("a", "b")
	}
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
