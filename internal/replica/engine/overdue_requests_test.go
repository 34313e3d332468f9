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

// The leader completes the cancellation only once the timers run, and `restore resume` starts them only at ActiveCount 0.
func TestSuspendedRequestDoesNotBlockResumptionOfTimers(t *testing.T) {
	run := func(tx *reprise.Tx) { payPayee(tx, "a") }
	// mockBank ignores suspensions, so the event "disconnect" keeps the fetch pending.
	c := newBankCluster(t, 4, run, mockBank{}).runEvents("disconnect start")
	c.next[0].CancellationRequests = []string{"t"}
	c.runUntilIdle()
	state := c.runEvents("restore bank=hold bank=send").states[0]
	scan := state.BeginOverdueScan(max(c.time, c.findTransaction().getDeadline()) + time.Hour.Microseconds())
	if !state.ContinueOverdueScan(scan, 100) || scan.PastDeadline.Count != 1 || !state.hasSuspendedFetch(c.findTransaction()) {
		t.Fatalf("the scan is %+v, expected 1 transaction past its deadline with a suspended fetch", scan)
	}
	if scan.ActiveCount != 0 {
		t.Errorf("ActiveCount is %d, expected 0", scan.ActiveCount)
	}
}
