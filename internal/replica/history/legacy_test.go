package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

// writeLegacyStore stores blocks in legacyFormatVersion. Those up to retentionSequence must be tombstones.
func (g *group) writeLegacyStore(slot int, blocks []*historypb.Block, retentionSequence uint64) {
	fileSystem := g.world.GetMachine(platform.NodeID{Group: 3, Slot: slot}).GetFileSystem()
	index, err := hashindex.Open(fileSystem, "/node/history/index", nil)
	g.checkError(err)
	config := Config{FileSystem: fileSystem, Engine: memorykv.NewEngine(fileSystem), Directory: "/node/history"}
	legacy, err := openLegacyDatabases(config, rangeSet{{}})
	g.checkError(err)
	var builder pageBuilder
	var ranges rangeSet
	for _, block := range blocks {
		writeValue := func(database int, value []byte) {
			g.checkError(legacy.databases[database].Write([]kv.Mutation{{Key: newLegacyKey(block.Sequence), Value: value}}))
		}
		encoded, audits := encodeProto(block), encodeProto(&historypb.Block{Audits: block.Audits})
		header, err := builder.addBlock(block.Sequence, encoded)
		g.checkError(errors.Join(err, ranges.addBlock(block.Sequence, block.PreviousHash, header.hash)))
		if block.Sequence <= retentionSequence {
			writeValue(legacyTombstones, encoded)
			continue
		}
		writeValue(legacySummaries, encoded[:len(encoded)-len(audits)])
		if len(audits) == 0 {
			audits = legacyNoAudits
		}
		writeValue(legacyAudits, audits)
	}
	for _, database := range legacy.databases {
		g.checkError(database.Flush())
	}
	index.Add(builder.entries)
	g.checkError(index.Commit(func(runs []hashindex.RunInfo) error {
		payload, err := json.Marshal(map[string]any{
			"ranges": ranges, "runs": runs, "latest_time": g.time, "retention_sequence": retentionSequence,
		})
		return errors.Join(err, disk.WriteChecksummedFile(fileSystem, "/node/history/manifest", legacyFormatVersion, payload))
	}))
	g.checkError(errors.Join(legacy.closeDatabases(), index.Close()))
}

// startLegacyReplica starts a replica on tombstones and on full blocks, whose conversion needs several steps.
func (g *group) startLegacyReplica() *replica {
	g.retention = 48 * time.Hour
	g.addBlocks(20)
	g.addBlock(1).Messages[0].ExpiryTime = g.time + 200*hour
	g.time += 49 * hour
	for range 30 {
		g.addBlock(2).Outcomes[0].Result = make([]byte, 40<<10)
	}
	g.writeLegacyStore(0, g.getExpiredBlocks(), 21)
	return g.startReplica(0, g.getLastSequence())
}

func (r *replica) hasLegacyFiles() bool {
	return slices.ContainsFunc(r.machine.GetDisk().ListFiles(), func(file simulation.FileInfo) bool {
		return strings.Contains(file.Path, "/summaries/")
	})
}

func TestLegacyStoreIsUnchangedUntilTheFirstNewBlock(t *testing.T) {
	g := newGroup(t, 1)
	r := g.startLegacyReplica()
	files := r.machine.GetDisk().ListFiles()
	r.installSnapshot(10)
	r.applyBlocks()
	r.store.SetRetention(time.Millisecond, g.time)
	g.world.RunFor(3 * maintenanceCommitDelay)
	g.checkError(r.syncStore())
	r.checkContents(g.getExpiredBlocks())
	if actual := r.machine.GetDisk().ListFiles(); !slices.Equal(actual, files) {
		t.Fatalf("the files are %v, expected %v", actual, files)
	}
}

func TestLegacyBlocksAreConvertedDespitePowerLoss(t *testing.T) {
	for seed := range uint64(80) {
		g := newGroup(t, seed)
		r := g.startLegacyReplica()
		position := g.getLastSequence()
		r.machine.LosePowerAfter(int(seed))
		g.addBlock(1)
		r.applyBlocks()
		for step := 0; step < 150 && r.machine.IsRunning(); step++ {
			if r.store.maintenance.isConverting {
				r.machine.Call(func() { r.store.Sync(func(error) {}) })
			}
			g.world.RunFor(conversionStepDelay)
		}
		r.restartAt(position)
		r.applyBlocks()
		r.checkContents(g.getExpiredBlocks())
		r.advanceBlockTime(0)
		if r.hasLegacyFiles() {
			t.Fatalf("seed %d: the legacy databases remain", seed)
		}
		r.checkContents(g.getExpiredBlocks())
		r.advanceBlockTime(49)
		r.checkContents(g.getExpiredBlocks())
	}
}

func TestLegacyStoreWithGapIsBackfilled(t *testing.T) {
	g := newGroup(t, 1)
	g.addBlocks(30)
	g.writeLegacyStore(0, slices.Concat(g.blocks[:10], g.blocks[20:]), 0)
	g.writeLegacyStore(1, g.blocks, 0)
	g.startReplica(1, 30)
	r := g.startReplica(0, 30)
	r.waitUntilComplete()
	r.checkContents(g.blocks)
	g.waitUntil("the legacy databases are removed", func() bool { return !r.hasLegacyFiles() })
	r.restartAt(30)
	r.checkContents(g.blocks)
}

func TestOpenRefusesMissingLegacyDatabase(t *testing.T) {
	for _, name := range []string{"summaries", "audits"} {
		r := newGroup(t, 1).startLegacyReplica()
		r.checkError(r.machine.GetFileSystem().RemoveAll("/node/history/" + name))
		if err := r.machine.Restart(); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("Open without %s returned %v, expected ErrCorrupt", name, err)
		}
	}
}

type failedDatabase struct{ kv.Database }

func (failedDatabase) Get([]byte) ([]byte, error) {
	return nil, fmt.Errorf("%w: injected", kv.ErrFailed)
}

func TestFailedDatabaseRestartsReplica(t *testing.T) {
	g := newGroup(t, 1)
	r := g.startLegacyReplica()
	databases := r.store.storage.legacy.databases
	databases[legacySummaries] = failedDatabase{databases[legacySummaries]}
	g.waitUntil("the replica restarts", func() bool { return r.machine.GetStartCount() == 2 })
	if err := r.machine.GetLastError(); !errors.Is(err, kv.ErrFailed) || len(r.corruptions) > 0 {
		t.Fatalf("the restart's cause is %v, and corruptions are %v", err, r.corruptions)
	}
}
