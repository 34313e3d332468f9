package disasters

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueRestorePaysForATransactionThatTheSourceAborted(t *testing.T) {
	source := newWaitCluster(t)
	source.startWait("holder", 0, waitInput{LockKey: "key", ReceiveKey: "end", Timeout: time.Hour}, 0)
	original := source.startWait("original", 0, waitInput{LockKey: "key", Jobs: []string{"a"}}, 0)
	backup := source.createBackup()
	source.terminateTransaction(original)
	replaceOriginal := func(c *cluster) {
		c.sendMessage("end", "value", time.Hour)
		c.startWait("replacement", 0, waitInput{Jobs: []string{"a"}}, 0)
	}
	replaceOriginal(source)
	source.requirePaidOnce("a")
	o := newOperator(backup.startAfter(source))
	replaceOriginal(o.cluster)
	o.completeRestore()
	var violation error
	if count := len(o.bank.processed); count > 1 {
		violation = fmt.Errorf("the bank has made %d payments, expected 1", count)
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueFollowUpGetsAHeldRequestThatNeverLeft(t *testing.T) {
	var violation error
	if sentRequests := terminateWithHeldRequest(t); len(sentRequests) > 0 {
		violation = fmt.Errorf("the follow-up gets the requests %+v, although no cluster has sent one", sentRequests)
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueRestoreOfLaggingTimersHoldsAnUnexpiredTransaction(t *testing.T) {
	first := newOperator(newWaitCluster(t).restoreCluster())
	first.decideAllRequests()
	testkit.RequireNoError(t, reconcile.Resume(t.Context(), first))
	first.advanceTime(10 * time.Second)
	first.startWait("holder", 0, waitInput{LockKey: "key", ReceiveKey: "end", Timeout: 3 * downtime}, 0)
	first.startWait("unexpired", 0, waitInput{LockKey: "key", Jobs: []string{"a"}}, 10*time.Minute)
	first.advanceTime(time.Second)
	second := newOperator(first.restoreCluster())
	second.sendMessage("end", "value", time.Hour)
	second.requireRequestCounts(0, 1)
	second.requireOrphanCount(0)
	var violation error
	if held := second.listHeld(); len(held) > 0 {
		violation = fmt.Errorf("the release holds %v, although the source has stopped long before that deadline", held)
	}
	testkit.ExpectFailure(t, violation)
}
