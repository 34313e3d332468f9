package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func TestBackupOfVersion3KeepsEarlierRestores(t *testing.T) {
	state := newCluster(t, 1).states[0]
	for _, id := range []string{"first", "second"} {
		state.Apply(&enginepb.Entry{FormatVersion: formatversion.MinActive, Time: initialTime, Resumption: &enginepb.Resumption{}})
		state.MarkRestored(id)
	}
	if len(state.ListRestorations()) != 2 || !state.HasVersion4() {
		t.Errorf("version %d has the restorations %v, expected version 4 with two", state.GetFormatVersion(), state.ListRestorations())
	}
}

func TestLaterRestoresKeepTheSendTimeOfAnEarlierSource(t *testing.T) {
	c := newCluster(t, 1)
	c.depositFunds("shipper", 1000)
	expectedTimes := map[string]int64{}
	for _, id := range []string{"first", "second", "repeatable"} {
		c.startContract(id, "shipper", "", 0)
		c.runUntilIdle()
		c.states[0].MarkRestored("backup-" + id)
		expectedTimes[id] = c.time
		c.time += time.Hour.Microseconds()
		c.next[0].Resumption = &enginepb.Resumption{RepeatsRequests: id == "repeatable"}
		c.runUntilIdle()
	}
	expectedTimes["repeatable"] = c.time
	for id, expected := range expectedTimes {
		number, _ := c.states[0].FindTransactionNumber(id)
		actual, isForbidden := c.states[0].GetSourceSendTime(number), c.states[0].mustNotRepeatFetches(number)
		if actual != expected || isForbidden == (id == "repeatable") {
			t.Errorf("%s: the send time is %d, expected %d; mustNotRepeatFetches is %t", id, actual, expected, isForbidden)
		}
	}
}
