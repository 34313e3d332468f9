package memory

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/filemapping"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// storeModel compares a table on a simulated disk with a map, and with the hash of a table that stays in memory.
type storeModel struct {
	*testing.T
	source     *rand.ChaCha8
	random     *rand.Rand
	disk       *simulation.Disk
	fileSystem platform.FileSystem
	config     CellStoreConfig
	store      *CellStore
	table      *CellTable
	expected   map[uint64][]byte
	taken      map[uint64]Cell
	// snapshots has the content of each snapshot that was begun. The last complete one is durableSnapshot, or none if that is -1.
	snapshots       []map[uint64][]byte
	durableSnapshot int
	// readJobs has the read-ahead jobs that have not run. They outlast a restart.
	readJobs []func()
}

func newStoreModel(t *testing.T, seed uint64, config CellStoreConfig) *storeModel {
	m := &storeModel{T: t, source: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), disk: simulation.NewDisk(seed), config: config, durableSnapshot: -1}
	m.random = rand.New(m.source)
	testkit.RequireNoError(t, m.restart())
	return m
}

func findTestBodies(content []byte) rowstore.Bodies {
	length := len(content)
	return rowstore.Bodies{{Start: length / 16, End: length / 2}, {Start: length/2 + length%3/2, End: length - length%2}}
}

func getSnapshotDirectory(number int) string { return fmt.Sprint("/snapshots/", number) }

// restart replaces the table by that of the last complete snapshot.
func (m *storeModel) restart() (err error) {
	defer RecoverReadFailure(&err)
	m.fileSystem = m.disk.Mount()
	testkit.RequireNoError(m, m.fileSystem.RemoveAll("/segments"))
	m.config.Files = rowstore.New(m.fileSystem, "/segments")
	m.config.SubmitReads = func(job func()) { m.readJobs = append(m.readJobs, job) }
	m.store, m.table = NewCellStore(m.config), &CellTable{FindBodies: findTestBodies}
	m.store.AddTable(m.table)
	m.expected, m.taken = map[uint64][]byte{}, map[uint64]Cell{}
	if m.durableSnapshot < 0 {
		return nil
	}
	directory := getSnapshotDirectory(m.durableSnapshot)
	m.expected = maps.Clone(m.snapshots[m.durableSnapshot])
	dump, err := disk.ReadFile(m.fileSystem, directory+"/dump")
	if err := errors.Join(err, m.config.Files.LinkFrom(directory+"/rows"), m.table.Load(bufio.NewReader(bytes.NewReader(dump)))); err != nil {
		return err
	}
	indexedCount := 0
	m.table.BuildIndexes(func(cells Cells) {
		for key, content := range cells {
			indexedCount++
			if expected, exists := m.expected[key]; !exists || !bytes.Equal(clearBodies(content), clearBodies(expected)) {
				m.Errorf("the indexer got %d wrong bytes for key %d, expected %d", len(content), key, len(expected))
			}
		}
	})
	if indexedCount != len(m.expected) {
		m.Fatalf("the indexer got %d cells, expected %d", indexedCount, len(m.expected))
	}
	return nil
}

func clearBodies(content []byte) []byte {
	content = bytes.Clone(content)
	for _, body := range findTestBodies(content) {
		clear(content[body.Start:max(body.Start, body.End)])
	}
	return content
}

func (m *storeModel) requireContent(key uint64, content []byte) {
	if expected, exists := m.expected[key]; exists != (content != nil) || !bytes.Equal(content, expected) {
		m.Fatalf("key %d has %d bytes and exists: %t, expected %d other bytes and %t", key, len(content), content != nil, len(expected), exists)
	}
}

func (m *storeModel) takeCell(key uint64) Cell {
	if _, isTaken := m.taken[key]; !isTaken {
		content, cell := m.table.Take(key)
		m.requireContent(key, content)
		if content != nil {
			m.taken[key] = cell
		}
	}
	return m.taken[key]
}

func (m *storeModel) returnCell(key uint64) {
	if cell, isTaken := m.taken[key]; isTaken {
		m.table.Return(key, cell)
		delete(m.taken, key)
	}
}

func (m *storeModel) putCell(key uint64, length int) {
	content := make([]byte, length)
	_, _ = m.source.Read(content)
	m.taken[key] = m.table.Put(key, m.takeCell(key), content)
	m.expected[key] = content
}

func (m *storeModel) writeCell(key uint64, length int) {
	m.putCell(key, length)
	m.returnCell(key)
}

func (m *storeModel) deleteCell(key uint64) {
	m.table.Delete(m.takeCell(key))
	delete(m.taken, key)
	delete(m.expected, key)
}

// readAhead announces keyCount keys from firstKey on.
func (m *storeModel) readAhead(firstKey, keyCount uint64) {
	if m.store.CanReadAhead() {
		for key := range keyCount {
			m.table.AddReadAhead(firstKey + key)
		}
		m.store.StartReadAhead()
	}
}

func (m *storeModel) runReadJob(index int) {
	m.readJobs[index]()
	m.readJobs = slices.Delete(m.readJobs, index, index+1)
}

// beginSnapshot freezes the table. finish writes the snapshot.
func (m *storeModel) beginSnapshot() (finish func() error) {
	number, view := len(m.snapshots), m.table.FreezeContent().(FileView)
	m.snapshots = append(m.snapshots, maps.Clone(m.expected))
	return func() error {
		directory := getSnapshotDirectory(number)
		err := errors.Join(disk.MakeDirectoriesDurably(m.fileSystem, directory), m.config.Files.LinkTo(view.ListFileNames(), directory+"/rows"),
			disk.WriteFileAtomically(m.fileSystem, directory+"/dump", dumpView(m.T, view)))
		if err == nil {
			m.durableSnapshot = number
		}
		return err
	}
}

func (m *storeModel) requireEqualContent() {
	var reference CellTable
	for key, content := range m.expected {
		reference.Put(key, Cell{}, content)
		if _, isTaken := m.taken[key]; !isTaken {
			m.requireContent(key, m.table.Get(key))
		}
	}
	scanned, scannedCount := map[uint64][]byte{}, 0
	m.table.Scan(func(key uint64, content []byte) { scanned[key], scannedCount = content, scannedCount+1 })
	if scannedCount != len(m.expected) || !maps.EqualFunc(scanned, m.expected, bytes.Equal) {
		m.Fatalf("the %d scanned cells differ from the expected %d", scannedCount, len(m.expected))
	}
	describeTable := func(t *CellTable) string { return fmt.Sprint(t.GetCount(), t.GetLiveByteCount(), t.GetHash()) }
	if actual, expected := describeTable(m.table), describeTable(&reference); actual != expected {
		m.Fatalf("the count, size and hash are %s, expected %s", actual, expected)
	}
}

// requireDurableContent checks the table before and after a snapshot and a power loss.
func (m *storeModel) requireDurableContent() {
	testkit.RequireNoError(m, m.store.RunJobs())
	m.requireEqualContent()
	testkit.RequireNoError(m, m.beginSnapshot()())
	m.disk.LosePower()
	testkit.RequireNoError(m, m.restart())
	m.requireEqualContent()
}

func (m *storeModel) listWorkingFiles() []simulation.FileInfo {
	return slices.DeleteFunc(m.disk.ListFiles(), func(file simulation.FileInfo) bool { return !strings.HasPrefix(file.Path, "/segments/") })
}

// TestCellStoreMatchesModel interleaves writes with each phase of the jobs and snapshots, on a disk that fails.
func TestCellStoreMatchesModel(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(120) {
		m := newStoreModel(t, seed, CellStoreConfig{
			CacheBytes: []int{1, 500, 20_000, 0}[seed%4], FileBytes: []int{1, 700, 9000, 100_000, 0}[seed%5], BatchBytes: []int{1, 600, 0}[seed%3],
		})
		var job Job
		var hasRun bool
		var finishSnapshot func() error
		for range 4000 {
			key, choice, err := m.random.Uint64N(20+seed*2), m.random.IntN(1000), error(nil)
			switch {
			case choice < 300:
				m.writeCell(key, m.random.IntN(1<<m.random.IntN(13)))
			case choice < 320:
				m.putCell(key, m.random.IntN(100))
			case choice < 370:
				m.takeCell(key)
			case choice < 500:
				m.returnCell(key)
			case choice < 620:
				m.deleteCell(key)
			case choice < 700:
				m.table.PrefetchCells([]uint64{key, key + 1})
			case choice < 705:
				m.store.RequestSpill()
			case choice < 720:
				m.readAhead(key/2, 200)
			case choice < 740 && len(m.readJobs) > 0:
				m.runReadJob(m.random.IntN(len(m.readJobs)))
			case choice < 800:
				m.table.ReclaimRecords()
			case choice < 960 && job == nil:
				job, hasRun = m.store.StartJob(), false
			case choice < 960 && !hasRun:
				err, hasRun = job.Run(), true
				if rewritten, isRewrite := job.(*rewrite); isRewrite {
					counts[fmt.Sprintf("isSpill=%t hasFailed=%t", rewritten.isSpill(), err != nil)]++
				}
			case choice < 960:
				if job.Complete() {
					job = nil
				}
			case choice < 985 && finishSnapshot == nil:
				finishSnapshot = m.beginSnapshot()
			case choice < 985:
				err, finishSnapshot = finishSnapshot(), nil
			case choice < 990:
				m.requireEqualContent()
			case choice < 995:
				m.disk.SetFull(m.random.IntN(5) == 0)
			case choice < 998:
				m.disk.FailSyncsAfter(m.random.IntN(4), 1)
			default:
				m.disk.LosePowerAfter(m.random.IntN(30))
			}
			if errors.Is(err, simulation.ErrCrashed) {
				counts["power loss"]++
				job, finishSnapshot = nil, nil
				m.disk.SetFull(false)
				testkit.RequireNoError(t, m.restart())
				m.requireEqualContent()
			} else if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EIO) {
				testkit.RequireNoError(t, err)
			}
		}
		m.requireEqualContent()
		counts["row of a read-ahead job"] += int(m.store.GetStatistics().ReadAheadCount)
	}
	if len(counts) != 6 || slices.Min(slices.Collect(maps.Values(counts))) < 100 {
		t.Errorf("the counts of events are %v, expected at least 100 of each of six kinds", counts)
	}
}

func TestRequestedSpillMovesOnlyALargeShareOfTheCache(t *testing.T) {
	t.Parallel()
	const cellBytes = 1000
	m := newStoreModel(t, 1, CellStoreConfig{CacheBytes: requestedSpillDivisor * cellBytes})
	for key, expectedCount := range []int{0, 2, 2} {
		m.writeCell(uint64(key), cellBytes-cellHeaderBytes)
		m.store.RequestSpill()
		m.requireDurableContent()
		if diskCount, _ := m.store.GetDiskUsage(); diskCount != expectedCount {
			t.Fatalf("%d of %d cells are on disk, expected %d", diskCount, key+1, expectedCount)
		}
	}
}

func TestCellSizesAtEachBoundarySurviveOnDisk(t *testing.T) {
	t.Parallel()
	m := newStoreModel(t, 1, CellStoreConfig{CacheBytes: 1})
	for _, boundary := range []int{
		cellHeaderBytes + 1, 128, maxReusableBytes, 2 << 10, maxSmallSlotBytes, maxRecentRowBytes, maxSlotBytes, rowstore.DefaultBatchBytes,
	} {
		for size := boundary - 1; size <= boundary+1; size++ {
			m.writeCell(uint64(size), size-cellHeaderBytes)
		}
	}
	m.writeCell(DefaultFileBytes, DefaultFileBytes)
	m.writeCell(DefaultFileBytes+1, 1)
	m.requireDurableContent()
	if statistics := m.store.GetStatistics(); statistics.DiskCount != len(m.expected) || statistics.FileCount != 2 {
		t.Fatalf("the statistics are %+v, expected %d cells in 2 files", statistics, len(m.expected))
	}
	m.deleteCell(DefaultFileBytes)
	m.requireDurableContent()
	if statistics := m.store.GetStatistics(); statistics.FileBytes > 2*statistics.DiskBytes {
		t.Errorf("the statistics are %+v, expected a compaction", statistics)
	}
}

func TestCellCountsAtEachBoundarySurviveOnDisk(t *testing.T) {
	t.Parallel()
	for _, count := range []int{
		1, 31, 32, 33, 63, 64, 65, maxCompletedMoves - 1, maxCompletedMoves, maxCompletedMoves + 1, maxReclaimCount + 1, maxFileRowCount, maxFileRowCount + 1,
	} {
		m := newStoreModel(t, 2, CellStoreConfig{CacheBytes: 1})
		for key := range uint64(count) {
			m.writeCell(key<<12, 3)
		}
		m.requireDurableContent()
		if statistics := m.store.GetStatistics(); statistics.DiskCount != count || statistics.FileCount != (count-1)/maxFileRowCount+1 {
			t.Fatalf("the statistics of %d cells are %+v", count, statistics)
		}
		for key := range uint64(count - 1) {
			if key%5 != 0 {
				m.deleteCell(key << 12)
			}
		}
		m.requireDurableContent()
	}
}

func TestCellsStayInMemoryAtTheFileLimit(t *testing.T) {
	t.Parallel()
	m := newStoreModel(t, 3, CellStoreConfig{CacheBytes: 1, FileBytes: 1})
	m.table.disk.files = slices.Repeat([]*cellFile{{useCount: 1}}, maxFileCount-1)
	m.writeCell(1, 10)
	testkit.RequireNoError(t, m.store.RunJobs())
	m.writeCell(2, 10)
	if err := m.store.RunJobs(); err == nil || m.store.GetStatistics().DiskCount != 1 {
		t.Errorf("RunJobs returned %v with the statistics %+v, expected an error and 1 cell on disk", err, m.store.GetStatistics())
	}
	m.requireEqualContent()
}

func TestCollidingKeysOnDiskStayDistinct(t *testing.T) {
	t.Parallel()
	m := newStoreModel(t, 4, CellStoreConfig{CacheBytes: 1})
	type indexHash struct {
		*segment
		keyHash uint32
	}
	var first, second uint64
	for keys := map[indexHash]uint64{}; first == 0; {
		second++
		s, keyHash := m.table.disk.index.locateSegment(second)
		first, keys[indexHash{s, keyHash}] = keys[indexHash{s, keyHash}], second
	}
	m.writeCell(first, 10)
	m.requireDurableContent()
	m.requireContent(second, m.table.Get(second))
	m.writeCell(second, 10)
	m.writeCell(0, 1000)
	m.requireDurableContent()
	m.deleteCell(0)
	m.requireDurableContent()
	m.deleteCell(second)
	m.requireContent(second, m.table.Get(second))
	m.requireDurableContent()
}

// Damage may remain unnoticed until a scrub, but must never change a result.
func TestEveryDamagedByteOfASegmentIsDetected(t *testing.T) {
	t.Parallel()
	m := newStoreModel(t, 5, CellStoreConfig{CacheBytes: 1, BatchBytes: 100})
	for key, length := range []int{0, 5, 50, 400, 7, 9} {
		m.writeCell(uint64(key), length)
	}
	m.requireDurableContent()
	file, image := m.listWorkingFiles()[0], m.disk.SaveImage()
	readAll := func() (err error) {
		defer RecoverReadFailure(&err)
		if err := m.restart(); err != nil {
			return err
		}
		for key := range uint64(minReadAheadRows) {
			m.table.AddReadAhead(key % 3) // The table reads the other rows itself.
		}
		m.store.StartReadAhead()
		m.runReadJob(0)
		m.requireEqualContent()
		job, _ := m.store.StartScrub()
		return job.Run()
	}
	for offset := range file.Size {
		for _, isTruncated := range []bool{false, true} {
			m.disk.RestoreImage(image)
			opened, err := m.disk.Mount().Open(file.Path)
			testkit.RequireNoError(t, errors.Join(err, m.disk.FlipByte(file.Path, offset)))
			if isTruncated {
				testkit.RequireNoError(t, opened.Truncate(offset))
			}
			if err := readAll(); !errors.Is(err, platform.ErrCorrupt) {
				t.Fatalf("damage at offset %d with isTruncated %t yields %v, expected ErrCorrupt", offset, isTruncated, err)
			}
		}
	}
	m.disk.RestoreImage(image)
	testkit.RequireNoError(t, m.disk.Mount().RemoveAll(path.Join(getSnapshotDirectory(0), "rows", path.Base(file.Path))))
	if err := readAll(); !errors.Is(err, platform.ErrCorrupt) {
		t.Errorf("a missing segment yields %v, expected ErrCorrupt", err)
	}
}

func TestFailedReadIsNoAbsentKey(t *testing.T) {
	t.Parallel()
	var reported error
	m := newStoreModel(t, 6, CellStoreConfig{CacheBytes: 1, HandleReadFailure: func(err error) { reported = err }})
	m.writeCell(1, 10)
	testkit.RequireNoError(t, m.store.RunJobs())
	m.disk.SetAccessCheck(func(string, string) error { return syscall.EIO })
	m.table.PrefetchCells([]uint64{1})
	requireDamagePanic(t, func() { m.table.Take(1) })
	if !errors.Is(reported, platform.ErrUnreadable) {
		t.Errorf("HandleReadFailure got %v, expected ErrUnreadable", reported)
	}
	m.disk.SetAccessCheck(nil)
	m.requireEqualContent()
}

// A job or a snapshot is always in progress, so no write happens without a freeze.
func TestMemoryAndFilesStayLevelUnderChurn(t *testing.T) {
	t.Parallel()
	const keyCount, contentBytes, fileBytes = 5000, 200, 64 << 10
	m := newStoreModel(t, 7, CellStoreConfig{CacheBytes: 1, FileBytes: fileBytes})
	view := m.table.FreezeContent()
	for range 1000 {
		for range 100 {
			m.writeCell(m.random.Uint64N(keyCount), contentBytes)
		}
		testkit.RequireNoError(t, m.store.RunJobs())
		nextView := m.table.FreezeContent()
		view.Release()
		view = nextView
		m.table.ReclaimRecords()
		files, totalBytes := m.listWorkingFiles(), 0
		for _, file := range files {
			totalBytes += int(file.Size)
		}
		if len(files) > 300 || totalBytes > 3*m.table.GetLiveByteCount()+maxCompactedFiles*fileBytes || m.table.cells.byteCount > 256<<10 {
			t.Fatalf("%d live bytes need %d files with %d bytes, and %d bytes of memory", m.table.GetLiveByteCount(), len(files), totalBytes, m.table.cells.byteCount)
		}
	}
	view.Release()
	m.requireDurableContent()
	for key := range uint64(keyCount) {
		m.deleteCell(key)
	}
	testkit.RequireNoError(t, m.store.RunJobs())
	if files := m.listWorkingFiles(); len(files) > 0 {
		t.Errorf("an empty table has the files %v", files)
	}
}

// This test needs the race detector, and also covers disk.OS.
func TestEarlyCompactionsStayWithinTheirBytes(t *testing.T) {
	t.Parallel()
	const keyCount, contentBytes = 1000, 2000
	m := newStoreModel(t, 7, CellStoreConfig{CacheBytes: 1, FileBytes: 256 << 10})
	for _, stride := range []uint64{1, 3} {
		for key := uint64(0); key < keyCount; key += stride {
			m.writeCell(key, contentBytes)
		}
		testkit.RequireNoError(t, m.store.RunJobs())
	}
	compact := func(byteCount int) (filePercent int) {
		m.store.EarlyCompactionBytes = byteCount
		testkit.RequireNoError(t, m.store.RunJobs())
		statistics := m.store.GetStatistics()
		return 100 * statistics.FileBytes / statistics.DiskBytes
	}
	if none, one, all := compact(0), compact(1), compact(keyCount*contentBytes); one >= none || all >= one || all > 120 {
		t.Errorf("the files have %d, %d and %d%% of the live bytes after no, one and all early compactions", none, one, all)
	}
	m.requireEqualContent()
}

func TestJobsRunConcurrentlyWithWrites(t *testing.T) {
	t.Parallel()
	runJobsBesideWrites(t, nil)
}

func TestMappedSegmentsHaveTheSameCells(t *testing.T) {
	t.Parallel()
	runJobsBesideWrites(t, filemapping.MapFile)
}

func runJobsBesideWrites(t *testing.T, mapFile platform.FileMapper) {
	m := newStoreModel(t, 8, CellStoreConfig{})
	var readers sync.WaitGroup
	defer readers.Wait()
	m.store = NewCellStore(CellStoreConfig{Files: rowstore.New(disk.OS{}, t.TempDir()), CacheBytes: 1, SubmitReads: readers.Go})
	m.store.GetFiles().MapFile = mapFile
	m.store.AddTable(m.table)
	defer m.store.GetFiles().Close()
	for range 30 {
		job, result := m.store.StartJob(), make(chan error)
		if job != nil {
			go func() { result <- job.Run() }()
		}
		for i := range 1000 {
			key := m.random.Uint64N(3000)
			if i%50 == 0 {
				m.readAhead(key/2, 1500)
			}
			m.table.PrefetchCells([]uint64{key})
			m.writeCell(key, m.random.IntN(300))
			m.table.ReclaimRecords()
		}
		if job != nil {
			testkit.RequireNoError(t, <-result)
			for !job.Complete() {
			}
		}
	}
	m.requireEqualContent()
}
