package history

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
	"github.com/gendry-freight/reprise/internal/replica/history/pagelog"
)

func TestQueriesSeeBlocksAtEveryStage(t *testing.T) {
	runOnEachDisk(t, func(g *group) {
		r := g.startReplica(0, 0)
		r.checkContents(nil)
		for round := range 12 {
			g.addBlocks(30)
			r.applyBlocks()
			r.checkContents(g.blocks)
			g.world.RunFor(time.Duration(round) * 20 * time.Millisecond)
		}
		g.checkError(r.syncStore())
		r.restartAt(g.getLastSequence())
		r.checkContents(g.blocks)
	})
}

func isQueryQueue(queue platform.Queue) bool {
	return queue >= platform.QueueQuery && queue < platform.QueueQuery+platform.QueryQueueCount
}

// heldLoop withholds the jobs of every queue except platform.QueueLookup and the query queues.
type heldLoop struct{ platform.Loop }

func (l heldLoop) Submit(queue platform.Queue, job func() func()) {
	if queue == platform.QueueLookup || isQueryQueue(queue) {
		l.Loop.Submit(queue, job)
	}
}

func TestQueriesDoNotWaitForWrites(t *testing.T) {
	g := newGroup(t, 1)
	g.addBlocks(10)
	r := g.startSyncedReplica(0)
	r.store.config.Loop = heldLoop{r.store.config.Loop}
	r.machine.Call(func() { r.store.Sync(func(error) { t.Error("Sync finished without a job") }) })
	expectedBytes := 0
	for range 100 {
		expectedBytes += g.addBlock(2).SizeVT()
	}
	r.applyBlocks()
	r.checkContents(g.blocks)
	if actual := r.store.GetBacklogBytes(); actual != expectedBytes {
		t.Fatalf("backlog is %d bytes, expected %d", actual, expectedBytes)
	}
}

func TestLookupOvertakesFindOutcomes(t *testing.T) {
	r := newGroup(t, 1).startReplica(0, 0)
	isFindDone := false
	r.machine.Call(func() {
		r.store.FindOutcomes(make([]string, 10_000), false, func([]Entry, error) { isFindDone = true })
	})
	_, err := r.lookUpKeys([]string{"absent"}, nil, 0)
	r.checkError(err)
	if isFindDone {
		t.Fatal("Lookup waited for all steps of FindOutcomes")
	}
	r.waitUntil("FindOutcomes is done", func() bool { return isFindDone })
}

// steppedLoop collects the jobs of the query queues, which the test then runs.
type steppedLoop struct {
	platform.Loop
	jobs []func() func()
}

func (l *steppedLoop) Submit(queue platform.Queue, job func() func()) {
	if isQueryQueue(queue) {
		l.jobs = append(l.jobs, job)
	} else {
		l.Loop.Submit(queue, job)
	}
}

func TestConcurrentQueriesAllAdvanceInEachLoopEvent(t *testing.T) {
	const queryCount, stepCount = 20, 4
	r := newGroup(t, 1).startReplica(0, 0)
	loop := &steppedLoop{Loop: r.store.config.Loop}
	r.store.config.Loop = loop
	doneCount := 0
	r.machine.Call(func() {
		for range queryCount {
			r.store.FindOutcomes(make([]string, stepCount*maxIDsPerStep), false, func([]Entry, error) { doneCount++ })
		}
		for range stepCount {
			jobs := loop.jobs
			loop.jobs = nil
			for _, job := range jobs {
				job()()
			}
		}
	})
	if doneCount != queryCount {
		t.Fatalf("%d queries are done after %d loop events, expected %d", doneCount, stepCount, queryCount)
	}
}

func TestPendingQueriesAreLimited(t *testing.T) {
	r := newGroup(t, 1).startReplica(0, 0)
	r.machine.SetDiskStalled(true)
	r.machine.Call(func() {
		for range MaxPendingQueryCount {
			r.store.FindOutcomes(nil, false, func([]Entry, error) {})
		}
	})
	if _, err := r.readBlocks(0, 1, false); !errors.Is(err, ErrOverloaded) {
		t.Fatalf("ReadBlocks returned %v, expected ErrOverloaded", err)
	}
}

func TestLookupComparesKeysAndExpiryTime(t *testing.T) {
	g := newGroup(t, 1)
	expiryTime := g.addBlock(1).Messages[0].ExpiryTime
	r := g.startSyncedReplica(0)
	// These entries imitate hash collisions with the keys of block 1.
	collision := newDigest("collision")
	r.store.storage.index.Add([]hashindex.Entry{
		hashindex.NewEntry(hashTransactionID([]byte("collision")), 1, expiryTime),
		hashindex.NewEntry(hashMessageDigest(collision[:]), 1, expiryTime),
	})
	for now, isLive := range map[int64]bool{expiryTime: true, expiryTime + hour - 1: true, expiryTime + hour: false} {
		exists, err := r.lookUpKeys([]string{"c-1-0", "collision", "c-1-0"}, [][16]byte{collision, newDigest("c-1-0")}, now)
		if expected := []bool{true, false, true, false, isLive}; err != nil || !slices.Equal(exists, expected) {
			t.Errorf("Lookup at %d returned %v and %v, expected %v", now, exists, err, expected)
		}
	}
	if entries, err := r.findOutcomes([]string{"collision", "c-1-0"}, false); err != nil || entries[0] != (Entry{}) || entries[1].Outcome == nil || entries[1].Audit != nil {
		t.Errorf("FindOutcomes returned %v and %v", entries, err)
	}
}

func TestReadBlocksObeysArguments(t *testing.T) {
	g := newGroup(t, 1)
	for range 5 {
		g.addBlock(3)
	}
	r := g.startSyncedReplica(0)
	for range 2 { // First from the tail, then from the database.
		for _, test := range []struct {
			afterSequence           uint64
			maxBytes, expectedCount int
		}{{0, 0, 1}, {1, 1 << 20, 4}, {0, 300, 2}, {5, 1 << 20, 0}, {9, 1 << 20, 0}} {
			blocks, err := r.readBlocks(test.afterSequence, test.maxBytes, false)
			if err != nil || len(blocks) != test.expectedCount {
				t.Fatalf("%+v returned %d blocks and %v", test, len(blocks), err)
			}
			for index, block := range blocks {
				if block.Sequence != test.afterSequence+uint64(index)+1 || len(block.Outcomes) != 3 || len(block.Audits) != 0 {
					t.Fatalf("%+v returned %v at index %d", test, block, index)
				}
			}
		}
		r.restartAt(5)
	}
}

func TestTailIsBoundedAndSyncCoversSeveralJobs(t *testing.T) {
	g := newGroup(t, 1)
	for range 40 {
		g.addBlock(1).Outcomes[0].Result = make([]byte, 200<<10)
	}
	r := g.startSyncedReplica(0)
	if tail := r.store.tail; tail.writtenBytes > maxWrittenTailBytes || tail.writtenBytes == 0 || tail.unwrittenBytes != 0 {
		t.Fatalf("the tail has %d written and %d unwritten bytes", tail.writtenBytes, tail.unwrittenBytes)
	}
	r.checkContents(g.blocks)
	r.restartAt(40)
	r.checkContents(g.blocks)
}

// The replica has no peers, so whatever it reports as present was on its own disk.
func TestCrashLeavesEveryClaimedBlockIndexed(t *testing.T) {
	aheadCount := 0
	for seed := range uint64(40) {
		g := newGroup(t, seed)
		random := g.world.Random()
		r := g.startReplica(0, 0)
		var snapshotPosition uint64
		for range 5 {
			[]func(int){r.machine.CrashAfter, r.machine.LosePowerAfter}[random.IntN(2)](random.IntN(80))
			for r.machine.IsRunning() {
				g.addBlocks(random.IntN(15))
				r.applyBlocks()
				if position := r.position; random.IntN(4) == 0 {
					r.machine.GetDisk().FailSyncs(random.IntN(4) / 3)
					r.machine.Call(func() {
						r.store.Sync(func(err error) {
							if err == nil {
								snapshotPosition = position
							}
						})
					})
				}
				g.world.RunFor(time.Duration(random.IntN(150)) * time.Millisecond)
			}
			r.machine.GetDisk().FailSyncs(0)
			r.position = snapshotPosition
			g.checkError(r.machine.Restart())
			claimedCount := r.store.known.getPrefixLength()
			if !r.store.IsComplete() {
				t.Fatalf("seed %d: the store has %d blocks, but %d were synced", seed, claimedCount, snapshotPosition)
			}
			if claimedCount > snapshotPosition {
				aheadCount++
			}
			r.checkContents(g.blocks[:claimedCount])
		}
		r.applyBlocks()
		r.checkContents(g.blocks)
	}
	if aheadCount == 0 {
		t.Fatal("the store was never ahead of the snapshot")
	}
}

// A crash can leave a manifest that is renamed but not durable. Open removes the runs that only its predecessor
// references, so the power loss must not bring the predecessor back.
func TestPowerLossAfterCrashDuringCommit(t *testing.T) {
	for seed := range uint64(400) {
		g := newGroup(t, seed)
		r := g.startReplica(0, 0)
		for range 4 { // The fourth run causes a merge, whose inputs the next commit removes.
			g.addBlock(1)
			r.applyBlocks()
			g.checkError(r.syncStore())
		}
		g.world.RunFor(tickInterval)
		r.machine.CrashAfter(int(seed % 8))
		r.machine.Call(func() { r.store.Sync(func(error) {}) })
		g.world.RunFor(tickInterval)
		g.checkError(r.machine.Restart())
		g.checkError(r.machine.GetFileSystem().SyncDirectory("/node/history/index"))
		r.restartAt(4)
		r.checkContents(g.blocks)
	}
}

func TestFullDiskFailsSyncAndLosesNothing(t *testing.T) {
	g := newGroup(t, 1)
	r := g.startReplica(0, 0)
	r.machine.GetDisk().SetFull(true)
	for range 20 {
		g.addBlocks(10)
		r.applyBlocks()
		g.world.RunFor(time.Second)
	}
	if err := r.syncStore(); !errors.Is(err, syscall.ENOSPC) || r.store.GetBacklogBytes() == 0 {
		t.Fatalf("Sync returned %v with a backlog of %d bytes", err, r.store.GetBacklogBytes())
	}
	r.checkContents(g.blocks)
	r.machine.GetDisk().SetFull(false)
	g.waitUntil("the backlog is written", func() bool { return r.store.GetBacklogBytes() == 0 })
	g.checkError(r.syncStore())
	r.restartAt(g.getLastSequence())
	r.checkContents(g.blocks)
}

func (r *replica) checkCorruptionIsReported() {
	r.Helper()
	r.waitUntil("corruption is reported", func() bool { return len(r.corruptions) > 0 })
	r.addBlocks(1)
	r.applyBlocks()
	_, lookupError := r.lookUpKeys([]string{"absent"}, nil, 0)
	_, findError := r.findOutcomes([]string{"absent"}, false)
	_, readError := r.readBlocks(0, 1, false)
	for index, err := range []error{r.corruptions[0], lookupError, findError, readError, r.syncStore()} {
		if !errors.Is(err, platform.ErrCorrupt) {
			r.Errorf("error %d is %v, expected ErrCorrupt", index, err)
		}
	}
	if r.store.IsComplete() || len(r.corruptions) != 1 {
		r.Errorf("IsComplete is %v after %d reports", r.store.IsComplete(), len(r.corruptions))
	}
}

func isAnySegment(pagelog.SegmentInfo) bool { return true }

func TestCorruptionIsReported(t *testing.T) {
	damageFiles := func(prefix, suffix string) func(*replica) {
		return func(r *replica) {
			for _, file := range r.machine.GetDisk().ListFiles() {
				if strings.HasPrefix(file.Path, "/node/history/"+prefix) && strings.HasSuffix(file.Path, suffix) {
					r.checkError(r.machine.GetDisk().FlipByte(file.Path, file.Size*5/6))
				}
			}
		}
	}
	for name, damageReplica := range map[string]func(*replica){
		"appended block does not link": func(r *replica) {
			r.addBlock(1).PreviousHash++
			r.applyBlocks()
		},
		"appended block has another sequence": func(r *replica) {
			r.addBlock(1).Sequence++
			r.applyBlocks()
		},
		"replayed block differs": func(r *replica) {
			r.blocks[2999].DetailsHash++
			r.machine.Call(func() { r.store.Append(3000, encodeProto(r.blocks[2999])) })
		},
		"store is ahead of a later entry": func(r *replica) {
			r.machine.Call(func() {
				r.store.SetPosition(10, r.getHash(10))
				r.store.VerifyNotAhead(r.time + 1)
			})
		},
		"position has another hash": func(r *replica) { r.machine.Call(func() { r.store.SetPosition(10, 1) }) },
		"block is missing":          func(r *replica) { r.store.storage.logs[partTombstones].RetireSegments(isAnySegment) },
		"receipts are missing":      func(r *replica) { r.store.storage.logs[partReceipts].RetireSegments(isAnySegment) },
		"audits are missing":        func(r *replica) { r.store.storage.logs[partAudits].RetireSegments(isAnySegment) },
		"block is altered": func(r *replica) { // The checksums of its page are valid.
			r.blocks[2499].Time++
			var builder pageBuilder
			for _, block := range r.blocks {
				_, err := builder.addBlock(block.Sequence, encodeProto(block))
				r.checkError(err)
			}
			builder.finishPage()
			tombstones := r.store.storage.logs[partTombstones]
			tombstones.RetireSegments(isAnySegment)
			for _, pages := range builder.pages {
				tombstones.AppendPage(pages[partTombstones], hour)
			}
		},
		"tombstones are damaged": damageFiles("pages/tombstones", ".pages"),
		"receipts are damaged":   damageFiles("pages/receipts", ".pages"),
		"results are damaged":    damageFiles("pages/results", ".pages"),
		"audits are damaged":     damageFiles("pages/audits", ".pages"),
		"locators are damaged":   damageFiles("pages/audits", ".locators"),
		"index is damaged":       damageFiles("index/", ".entries"),
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1)
			g.addBlocks(3000) // The scrub needs more than one step.
			r := g.startSyncedReplica(0)
			g.world.RunFor(10 * time.Second)
			damageReplica(r)
			r.checkCorruptionIsReported()
		})
	}
}

func TestOpenRefusesDamagedDirectory(t *testing.T) {
	for _, path := range []string{
		"pages/tombstones-0000000001.pages", "pages/audits-0000000001.locators", "pages", "index", "manifest",
	} {
		g := newGroup(t, 1)
		g.addBlocks(10)
		r := g.startSyncedReplica(0)
		if path == "manifest" {
			g.checkError(r.machine.GetDisk().FlipByte("/node/history/manifest", 20))
		} else {
			g.checkError(r.machine.GetFileSystem().RemoveAll("/node/history/" + path))
		}
		if err := r.machine.Restart(); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("Open with damaged %s returned %v, expected ErrCorrupt", path, err)
		}
	}
}

func TestDamagedIndexRestartsReplica(t *testing.T) {
	lookUpID := func(r *replica) error {
		_, err := r.lookUpKeys([]string{"c-1-0"}, nil, 0)
		return err
	}
	damageFirstEntry := func(table reflect.Value) { *(*byte)(table.FieldByName("entries").UnsafePointer()) ^= 1 }
	for _, name := range []string{"overlay look-up", "table look-up", "flush"} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1)
			r := g.startReplica(0, 0)
			g.addBlock(1)
			r.applyBlocks()
			g.checkError(lookUpID(r))
			if name == "overlay look-up" {
				damageFirstEntry(reflect.ValueOf(r.store.readers[platform.QueueLookup].searcher.overlay))
			} else {
				g.waitUntil("the block is written", func() bool { return r.store.GetBacklogBytes() == 0 })
				damageFirstEntry(reflect.ValueOf(r.store.storage.index).Elem().FieldByName("table"))
			}
			if name == "flush" {
				r.machine.Call(func() { r.store.Sync(func(error) {}) })
			} else if err := lookUpID(r); !errors.Is(err, platform.ErrDamagedMemory) {
				t.Fatalf("Lookup returned %v, expected ErrDamagedMemory", err)
			}
			r.position = 0
			g.waitUntil("the replica restarts", func() bool { return r.machine.GetStartCount() == 2 })
			if err := r.machine.GetLastError(); !errors.Is(err, platform.ErrDamagedMemory) {
				t.Fatalf("the restart's cause is %v, expected ErrDamagedMemory", err)
			}
			r.applyBlocks()
			r.checkContents(g.blocks)
		})
	}
}

// BenchmarkAppend measures the work on the loop. No job runs.
func BenchmarkAppend(b *testing.B) {
	store := newGroup(b, 1).startReplica(0, 0).store
	encoded := make([]byte, 5000)
	for sequence := uint64(1); b.Loop(); sequence++ {
		store.Append(sequence, encoded)
		if sequence%100 == 0 {
			store.tail.markWritten(100)
		}
	}
}
