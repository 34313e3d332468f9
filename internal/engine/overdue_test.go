package engine

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/formatversion"
)

func TestOverdueScanVisitsEachDueDeadlineOnce(t *testing.T) {
	const duration, margin = 1000, 1_000_000
	c := newCluster(t, 1)
	c.depositFunds("shipper", 300)
	c.startContract("without margin", "shipper", "", 2*duration)
	c.runUntilIdle()
	c.next[0].FormatVersion, c.next[0].LatestTime = formatversion.TimerMargins, c.time+margin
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
		var ids []string
		scan := state.BeginOverdueScan(state.GetTime() + offset)
		for !state.ContinueOverdueScan(scan, 1, func(transaction *Transaction) { ids = append(ids, transaction.Id) }) {
		}
		if !slices.Equal(ids, expected) {
			t.Errorf("%d µs after the log time the scan visits %q, expected %q", offset, ids, expected)
		}
	}
}
