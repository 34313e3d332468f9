package history

import (
	"testing"
	"time"
)

func TestImportedResultsLeaveTheDiskWhenTheyExpire(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = 48 * time.Hour
	g.addBlocks(3)
	source := g.startSyncedReplica(0)
	source.advanceBlockTime(40)
	importHistory(g, source, g.getLastSequence())
	target := g.startReplica(1, g.getLastSequence())
	target.advanceBlockTime(9)
	g.world.RunFor(maintenanceCommitDelay)
	if items, err := target.store.storage.newPageReader().locateItems(partCount-1, 3); err != nil || items.page != nil {
		t.Errorf("the page remains after the expiry of block %d, or reading it fails with %v",
			target.store.maintenance.cursors.RetentionSequence, err)
	}
	target.checkContents(g.getExpiredBlocks())
}
