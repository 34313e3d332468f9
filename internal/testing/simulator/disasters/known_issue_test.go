package disasters

import (
	"fmt"
	"testing"
	"time"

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
