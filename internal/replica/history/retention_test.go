package history

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// getExpiredBlocks returns the chain as it must be once retention has caught up.
func (g *group) getExpiredBlocks() (expected []*historypb.Block) {
	for _, block := range g.blocks {
		if g.time-block.Time >= g.retention.Microseconds() {
			expired := &historypb.Block{Sequence: block.Sequence, Time: block.Time, PreviousHash: block.PreviousHash}
			for _, outcome := range block.Outcomes {
				expired.Outcomes = append(expired.Outcomes, &historypb.Outcome{Id: outcome.Id, ErrorCode: outcome.ErrorCode, Timestamp: outcome.Timestamp})
			}
			expired.Messages = slices.DeleteFunc(slices.Clone(block.Messages), func(receipt *historypb.MessageReceipt) bool { return receipt.ExpiryTime+hour <= g.time })
			block = expired
		}
		expected = append(expected, block)
	}
	return expected
}

// advanceBlockTime applies a block that is hourCount hours later and lets retention run.
func (r *replica) advanceBlockTime(hourCount int64) {
	r.time += hourCount * hour
	r.addBlock(1)
	r.applyBlocks()
	r.world.RunFor(maintenanceCommitDelay + 3*tickInterval)
}

func TestRetentionFollowsBlockTime(t *testing.T) {
	runOnEachDisk(t, func(g *group) {
		g.retention = 48 * time.Hour
		g.addBlocks(600) // Retention needs more than one step.
		g.addBlock(2).Messages[1].ExpiryTime = g.time + 100*hour
		r := g.startSyncedReplica(0)
		r.machine.SetClockOffset(1000 * time.Hour)
		r.advanceBlockTime(47)
		r.checkContents(g.blocks)

		r.advanceBlockTime(1)
		expected := g.getExpiredBlocks()
		if len(expected[600].Messages) != 1 || len(expected[600].Audits) != 0 || len(expected[601].Audits) != 1 {
			g.Fatalf("the expected blocks are %v", expected[600:])
		}
		r.checkContents(expected)

		g.checkError(r.syncStore())
		r.restartAt(g.getLastSequence())
		r.advanceBlockTime(60)
		r.checkContents(g.getExpiredBlocks())
		for p := partReceipts; p < partCount; p++ {
			if items, err := r.store.storage.newPageReader().locateItems(p, 601); err != nil || items.page != nil {
				g.Errorf("the expired %s remain, or reading them fails with %v", partNames[p], err)
			}
		}

		// The chain of tombstones passes the verification of a backfill and of a scrub.
		empty := g.startReplica(1, g.getLastSequence())
		empty.waitUntilComplete()
		g.world.RunFor(2 * time.Minute)
		empty.checkContents(g.getExpiredBlocks())
	})
}

func TestLaterReceiptWithSameDigestSurvives(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = time.Hour
	digest := [16]byte(g.addBlock(1).Messages[0].Digest)
	r := g.startSyncedReplica(0)
	g.time += 72 * hour
	g.addBlock(0).Messages = []*historypb.MessageReceipt{{Digest: digest[:], ExpiryTime: g.time + 100*hour}}
	for range 20 { // Each Sync adds a run, so the index merges both entries.
		r.advanceBlockTime(1)
		g.checkError(r.syncStore())
	}
	exists, err := r.lookUpKeys([]string{"c-1-0"}, [][16]byte{digest}, g.time)
	if err != nil || !exists[0] || !exists[1] {
		t.Fatalf("Lookup returned %v and %v", exists, err)
	}
	matches, err := r.store.storage.index.Find([]uint64{hashMessageDigest(digest[:])}, nil)
	if err != nil || len(matches) != 1 || matches[0].Sequence != 2 {
		t.Fatalf("the index has %v and %v, expected only block 2", matches, err)
	}
}

func TestRetentionReachesBackfilledBlocksDespitePowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed)
		g.addBlocks(300)
		g.addBlock(1).Messages[0].ExpiryTime = g.time + 50*hour
		g.time += 30 * hour
		g.addBlocks(5)
		g.startSyncedReplica(1) // It keeps everything for the default period.
		g.retention = 24 * time.Hour
		r := g.startReplica(0, g.getLastSequence())
		r.machine.LosePowerAfter(int(seed))
		g.world.RunFor(10 * time.Second)
		r.restartAt(g.getLastSequence())
		r.waitUntilComplete()
		r.advanceBlockTime(0)
		r.checkContents(g.getExpiredBlocks())
		r.advanceBlockTime(21)
		r.checkContents(g.getExpiredBlocks())
	}
}

func TestReceiptOutlastsItsTTLDespiteRetentionAndMerges(t *testing.T) {
	const day = 24 * hour
	g := newGroup(t, 1)
	g.retention = time.Minute
	// The index drops entries by the day, so the receipt expires just before midnight.
	g.time = (g.time/day+1)*day - hour/4
	receipt := g.addBlock(1).Messages[0]
	receipt.ExpiryTime = g.time + 1
	r := g.startSyncedReplica(0)
	g.time += hour / 2
	for range 20 { // Each Sync adds a run.
		r.advanceBlockTime(0)
		g.checkError(r.syncStore())
	}
	if exists, err := r.lookUpKeys(nil, [][16]byte{[16]byte(receipt.Digest)}, g.time); err != nil || !exists[0] {
		t.Fatalf("half an hour after the expiry, Lookup returned %v and %v", exists, err)
	}
}

func TestReplayedRetentionExpiresOnlyWhatItHadExpired(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = UnlimitedRetention
	g.addBlocks(10)
	r, replayedTime := g.startSyncedReplica(0), g.time
	r.advanceBlockTime(5)
	r.checkContents(g.blocks)

	r.store.SetRetention(time.Hour, replayedTime)
	g.world.RunFor(time.Minute)
	r.checkContents(g.blocks)

	g.retention = time.Hour
	r.store.SetRetention(g.retention, g.time)
	g.world.RunFor(2 * maintenanceCommitDelay)
	r.checkContents(g.getExpiredBlocks())
}

func TestCrashWhileSegmentsExpireLeavesAValidManifest(t *testing.T) {
	// The loop ends with the first operationCount that the whole deletion does not reach.
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		g := newGroup(t, 1)
		g.retention = 24 * time.Hour
		g.addBlocks(5)
		r, position := g.startSyncedReplica(0), g.getLastSequence()
		r.machine.CrashAfter(operationCount)
		r.advanceBlockTime(100)
		g.world.RunFor(maintenanceCommitDelay)
		hasCrashed = !r.machine.IsRunning()
		if !hasCrashed && r.store.storage.droppedSequence.Load() != position {
			t.Fatalf("no segment was deleted within %d operations", operationCount)
		}
		r.restartAt(position)
		r.advanceBlockTime(0)
		r.checkContents(g.getExpiredBlocks())
	}
}
