package disasters

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// restoreWithPaymentList restores a backup that precedes a payment to a service without idempotency keys.
func restoreWithPaymentList(t *testing.T, isPaymentListed bool) *cluster {
	source := newWaitCluster(t)
	source.bank.isIdempotent = false
	source.configureGroups()
	source.startWait("holder", 0, waitInput{LockKey: "key", ReceiveKey: "proof", Timeout: time.Hour}, 0)
	source.startWait("payer", 0, waitInput{LockKey: "key", Jobs: []string{"a"}}, 0)
	backup := source.createBackup()
	source.sendMessage("proof", "value", time.Hour)
	source.runUntilIdle()
	source.requirePaidOnce("a")
	o := newOperator(backup.startAfter(source))
	if !isPaymentListed {
		o.list = nil
	}
	o.sendMessage("proof", "value", time.Hour)
	o.completeRestore()
	return o.cluster
}

func TestKnownIssueLossyRestoreRepeatsAnUnlistedPayment(t *testing.T) {
	restoreWithPaymentList(t, true).requirePaidOnce("a")
	var violation error
	if count := len(restoreWithPaymentList(t, false).bank.processed); count > 1 {
		violation = fmt.Errorf("the bank has made %d payments, expected 1", count)
	}
	testkit.ExpectFailure(t, violation)
}
