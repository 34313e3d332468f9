package memory

import (
	"syscall"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (m *storeModel) writeCellsToDisk(keyCount uint64, length int) {
	for key := range keyCount {
		m.writeCell(key, length)
	}
	testkit.RequireNoError(m, m.store.RunJobs())
}

func (m *storeModel) runReadJobs() {
	for len(m.readJobs) > 0 {
		m.runReadJob(0)
	}
}

func TestReadAheadCoversEachCountUpToItsLimit(t *testing.T) {
	t.Parallel()
	const maxRowCount = maxRetainedJobs * maxRowsPerJob
	for keyCount, expectedCount := range map[uint64]uint64{
		minReadAheadRows - 1: 0, minReadAheadRows: minReadAheadRows, maxRowsPerJob + 1: maxRowsPerJob + 1, maxRowCount + 1: maxRowCount,
	} {
		m := newStoreModel(t, 1, CellStoreConfig{CacheBytes: 1})
		m.writeCellsToDisk(keyCount, 10)
		m.readAhead(0, keyCount)
		m.runReadJobs()
		for key := range keyCount {
			m.deleteCell(key)
		}
		if statistics := m.store.GetStatistics(); statistics.ReadAheadCount != expectedCount || statistics.BlockingReadCount != keyCount-expectedCount {
			t.Errorf("the statistics for %d keys are %+v, expected a ReadAheadCount of %d", keyCount, statistics, expectedCount)
		}
	}
}

func TestReadAheadNeverYieldsARowOfAReplacedSegment(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	m := newStoreModel(t, 2, CellStoreConfig{CacheBytes: 1})
	m.writeCellsToDisk(keyCount, 10)
	for key := range uint64(keyCount) {
		m.table.Get(key) // The recent rows then serve the deletions, and the job's rows stay unused.
	}
	m.readAhead(0, keyCount)
	m.runReadJobs()
	for key := range uint64(keyCount) {
		m.deleteCell(key)
	}
	testkit.RequireNoError(t, m.store.RunJobs())
	m.writeCellsToDisk(keyCount, 10)
	if len(m.table.disk.files) != 1 {
		t.Fatalf("the table has %d slots for files, expected the reuse of one", len(m.table.disk.files))
	}
	m.requireEqualContent()
}

func TestFailedReadAheadLeavesTheReadToTheTable(t *testing.T) {
	t.Parallel()
	m := newStoreModel(t, 3, CellStoreConfig{CacheBytes: 1})
	m.writeCellsToDisk(100, 10)
	m.readAhead(0, 100)
	m.disk.SetAccessCheck(func(string, string) error { return syscall.EIO })
	m.runReadJobs()
	m.disk.SetAccessCheck(nil)
	m.table.PrefetchCells([]uint64{1, 2})
	m.requireEqualContent()
}

func TestUnusedReadAheadRowsAreDiscarded(t *testing.T) {
	t.Parallel()
	const keyCount = 2 * maxRetainedJobs * minReadAheadRows
	m := newStoreModel(t, 4, CellStoreConfig{CacheBytes: 1})
	m.writeCellsToDisk(keyCount, 10)
	for key := uint64(0); key < keyCount; key += minReadAheadRows {
		m.readAhead(key, minReadAheadRows)
		m.runReadJobs()
	}
	if rowCount := len(m.table.disk.pendingReads); rowCount != keyCount/2 {
		t.Errorf("the table retains %d rows, expected %d", rowCount, keyCount/2)
	}
	m.requireEqualContent()
}
