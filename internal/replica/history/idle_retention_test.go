package history

import (
	"testing"
	"time"
)

func TestResultsExpireWithoutFurtherBlocks(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = 48 * time.Hour
	g.addBlocks(3)
	r := g.startSyncedReplica(0)
	for _, hourCount := range []int64{47, 48} {
		r.machine.Call(func() { r.store.SetRetention(g.retention, g.time+hourCount*hour) })
		g.world.RunFor(maintenanceCommitDelay + 3*tickInterval)
		items, err := r.store.storage.newPageReader().locateItems(partCount-1, g.getLastSequence())
		if isExpired := hourCount == 48; err != nil || (items.page == nil) != isExpired {
			t.Errorf("after %d hours, the page is stored: %t, with the error %v", hourCount, items.page != nil, err)
		}
	}
	// The chain continues from the expired block, also after a restart.
	r.restartAt(g.getLastSequence())
	r.advanceBlockTime(200)
	r.checkContents(g.getExpiredBlocks())
}

func TestSegmentsOfLongLivedReceiptsAreFew(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = time.Minute
	r := g.startSyncedReplica(0)
	for range 40 {
		g.time += time.Minute.Microseconds()
		g.addBlock(1).Messages[0].ExpiryTime = g.time + 100*hour
		r.applyBlocks()
		g.checkError(r.syncStore())
	}
	for p, expectedCount := range map[part]int{partReceipts: 1, partAudits: 40} {
		if segments, err := r.store.storage.logs[p].Sync(); err != nil || len(segments) != expectedCount {
			t.Errorf("the %s have %d segments with the error %v, expected %d", partNames[p], len(segments), err, expectedCount)
		}
	}
}
