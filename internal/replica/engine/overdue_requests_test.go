package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
)

func TestOverdueTransactionIsActiveFromItsHoldUntilItsCommit(t *testing.T) {
	run := func(tx *reprise.Tx) { payPayee(tx, receiveSender(tx)) }
	for hold, release := range map[string]string{"bank=hold": "bank=send", "deploy migrate": "send"} {
		c := newBankCluster(t, 4, run, mockBank{}).runEvents("start restore " + hold)
		c.time = max(c.time, c.findTransaction().getDeadline()) + time.Hour.Microseconds()
		requireActiveCount := func(script string, expected uint64) {
			t.Helper()
			state := c.runEvents(script).states[0]
			scan := state.BeginOverdueScan(c.time)
			if !state.ContinueOverdueScan(scan, 100) || scan.PastDeadline.Count != 1 || scan.ActiveCount != expected {
				t.Fatalf("after %q and %q the scan is %+v, expected 1 past its deadline and ActiveCount %d", hold, script, scan, expected)
			}
		}
		requireActiveCount("disconnect", 0)
		requireActiveCount("a", 1)
		requireActiveCount(release, 1)
		c.runEvents("recover resume").requireOutcome("t", "committed")
	}
}
