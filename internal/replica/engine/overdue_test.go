package engine

import (
	"slices"
	"testing"
	"time"
)

func TestOverdueScanVisitsEachDueDeadlineOnce(t *testing.T) {
	const duration, margin = 1000, 1_000_000
	c := newCluster(t, 1)
	c.depositFunds("shipper", 300)
	c.startContract("without margin", "shipper", "", 2*duration)
	c.runUntilIdle()
	c.next[0].LatestTime = c.time + margin
	c.startContract("with margin", "shipper", "", duration)
	c.startContract("not due", "shipper", "", 10*margin)
	c.runUntilIdle()
	state := c.states[0]
	state.MarkRestored("backup")
	c.next[0].ElapsedTime = duration
	c.runRound()

	for offset, expected := range map[int64][]string{
		0:            {"with margin"},
		2 * duration: {"without margin", "with margin"},
		2 * margin:   {"without margin", "with margin"},
	} {
		ids := scanOverdueTimers(state, offset).PastDeadline.IDs
		if !slices.Equal(ids, expected) {
			t.Errorf("%d µs after the log time the scan visits %q, expected %q", offset, ids, expected)
		}
	}
}

func TestOverdueScanCountsATimeoutWithTwoTimersOnce(t *testing.T) {
	const timeout, margin = 1000, 1_000_000
	c := newOrderingCluster(t, 1)
	c.next[0].LatestTime = c.time + margin
	c.startTransaction("due", "receive", waitInput{Keys: []string{"a"}, Timeout: timeout * time.Microsecond}, 0)
	c.startTransaction("not due", "receive", waitInput{Keys: []string{"b"}, Timeout: time.Hour}, 0)
	c.runUntilIdle()
	c.states[0].MarkRestored("backup")
	c.next[0].ElapsedTime = timeout
	c.runRound()
	for _, offset := range []int64{0, 2 * margin} {
		scan := scanOverdueTimers(c.states[0], offset)
		if !slices.Equal(scan.PastTimeout.IDs, []string{"due"}) || scan.PastDeadline.Count != 0 {
			t.Errorf("%d µs after the log time the scan is %+v, expected one overdue timeout", offset, scan)
		}
	}
}

// scanOverdueTimers completes a scan for offset microseconds after the log time, one timer at a time.
func scanOverdueTimers(state *State, offset int64) *OverdueScan {
	scan := state.BeginOverdueScan(state.GetTime() + offset)
	for !state.ContinueOverdueScan(scan, 1) {
	}
	return scan
}
