package memory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

const (
	// DefaultCellCacheBytes is enough for the transactions that resume within seconds to stay in memory.
	DefaultCellCacheBytes = 32 << 20
	// DefaultFileBytes is about the most that one compaction writes.
	DefaultFileBytes = 32 << 20
	// A compaction reads up to maxCompactedFiles. A file is small if that many fit into one.
	maxCompactedFiles = 8
	// RequestSpill leaves a table in memory if it has at most this fraction of CacheBytes there.
	requestedSpillDivisor = 16
	// An early compaction begins once a table's dead bytes exceed this fraction of its live bytes.
	earlyCompactionDivisor = 8
)

// CellStoreConfig has the parameters of a CellStore. A size of zero selects the default.
type CellStoreConfig struct {
	Files *rowstore.Store
	// CacheBytes is the size above which the cells in memory that are not taken move to disk.
	CacheBytes int
	// FileBytes and BatchBytes are the sizes at which a segment and a batch end.
	FileBytes, BatchBytes int
	// KeepsAllSummaries is that of each rowstore.Writer.
	KeepsAllSummaries bool
	// HandleReadFailure, unless it is nil, precedes the panic for a cell that cannot be read. That panic has an error which
	// matches platform.ErrDamagedMemory: the caller has changed its state in part, and a failed read never means an absent key.
	HandleReadFailure func(error)
	// SubmitReads, unless it is nil, runs a read-ahead job on any goroutine. The job blocks, and may outlast the store.
	SubmitReads func(job func())
}

// CellStore moves the cells of its tables to immutable segments, and compacts those. Like the tables, it is not safe for
// concurrent use.
type CellStore struct {
	// While EarlyCompactionBytes is positive, compactions begin early. Each compaction subtracts what it copies.
	EarlyCompactionBytes int

	config     CellStoreConfig
	tables     []*CellTable
	statistics CellStatistics
	// hasSpilled is set if the last job was no compaction. Under load, the two kinds alternate.
	hasSpilled bool
	// requestedSpills lists the tables that RequestSpill has selected, until their jobs start.
	requestedSpills []*CellTable
	// scrubbedName is that of the last segment that StartScrub has selected.
	scrubbedName string
	readAhead    readAhead
	// newestSegment is nil or stands for all segments in CanReadAhead. It may be closed.
	newestSegment *rowstore.Segment
}

// CellStatistics differs between replicas, and must not affect replicated state.
type CellStatistics struct {
	// DiskCount and DiskBytes describe the live cells on disk, and FileCount and FileBytes their segments.
	DiskCount, DiskBytes, FileCount, FileBytes int
	// ReadAheadCount counts the cells that a job has read in time, CachedReadCount those that a prefetch has found in the page
	// cache, and BlockingReadCount the other reads.
	ReadAheadCount, CachedReadCount, BlockingReadCount uint64
}

// NewCellStore returns a store without tables.
func NewCellStore(config CellStoreConfig) *CellStore {
	config.CacheBytes, config.FileBytes = cmp.Or(config.CacheBytes, DefaultCellCacheBytes), cmp.Or(config.FileBytes, DefaultFileBytes)
	config.BatchBytes = cmp.Or(config.BatchBytes, rowstore.DefaultBatchBytes)
	return &CellStore{config: config}
}

// AddTable must precede the table's Load.
func (s *CellStore) AddTable(table *CellTable) {
	s.tables, table.disk.store = append(s.tables, table), s
}

// GetFiles returns CellStoreConfig.Files. Any goroutine may call it.
func (s *CellStore) GetFiles() *rowstore.Store { return s.config.Files }

// GetDiskUsage returns the number and the size of the live cells on disk in constant time. s may be nil.
func (s *CellStore) GetDiskUsage() (count, byteCount int) {
	for i := 0; s != nil && i < len(s.tables); i++ {
		count, byteCount = count+s.tables[i].disk.count, byteCount+s.tables[i].disk.liveBytes
	}
	return count, byteCount
}

// GetStatistics visits each segment.
func (s *CellStore) GetStatistics() CellStatistics {
	statistics := s.statistics
	statistics.DiskCount, statistics.DiskBytes = s.GetDiskUsage()
	for _, table := range s.tables {
		for file := range table.disk.visitLiveFiles {
			statistics.FileCount, statistics.FileBytes = statistics.FileCount+1, statistics.FileBytes+file.GetFileBytes()
		}
	}
	return statistics
}

// readFailure does not unwrap to its cause, because the replica's next start decides whether its files are corrupt.
type readFailure struct{ cause error }

func (f readFailure) Error() string { return fmt.Sprintf("a row cannot be read: %v", f.cause) }

func (readFailure) Is(target error) bool { return target == platform.ErrDamagedMemory }

func (s *CellStore) requireRead(err error) {
	if err == nil {
		return
	}
	if s.config.HandleReadFailure != nil {
		s.config.HandleReadFailure(err)
	}
	panic(readFailure{err})
}

// RecoverReadFailure must be deferred directly. It ends the panic for a cell that cannot be read, and sets err to the cause.
func RecoverReadFailure(err *error) {
	recovered := recover()
	if failure, isReadFailure := recovered.(readFailure); isReadFailure {
		*err = failure.cause
	} else if recovered != nil {
		panic(recovered)
	}
}

// Job is background work of a CellStore. The jobs of StartJob must not overlap each other.
type Job interface {
	// Run blocks. It may run on another goroutine, concurrently with any use of the tables. After an error, they stay intact.
	Run() error
	// Complete follows Run on the store's goroutine, also after an error. It does a bounded amount of work, and must be
	// repeated until it returns true. The tables may be used in between.
	Complete() (isComplete bool)
}

// IsSpillDue reports in constant time whether the cells in memory exceed CellStoreConfig.CacheBytes.
func (s *CellStore) IsSpillDue() bool { return s.GetBacklogBytes() > 0 }

// GetBacklogBytes returns the size of that excess. It includes the cells of a running spill.
func (s *CellStore) GetBacklogBytes() int {
	byteCount := 0
	for _, table := range s.tables {
		byteCount += table.indexedBytes
	}
	return max(0, byteCount-s.config.CacheBytes)
}

// RequestSpill makes the next jobs spill each table with many cells in memory once. A snapshot that follows them links
// those cells, which it would otherwise dump and load again shortly before their spill.
func (s *CellStore) RequestSpill() {
	s.requestedSpills = slices.DeleteFunc(slices.Clone(s.tables), func(table *CellTable) bool {
		return table.indexedBytes <= s.config.CacheBytes/requestedSpillDivisor
	})
}

// HasRequestedSpill reports whether a job of RequestSpill has yet to start.
func (s *CellStore) HasRequestedSpill() bool { return len(s.requestedSpills) > 0 }

// StartJob returns the next due removal of files, spill or compaction, or nil.
func (s *CellStore) StartJob() Job {
	if s.HasRequestedSpill() {
		table := s.requestedSpills[0]
		s.requestedSpills, s.hasSpilled = s.requestedSpills[1:], true
		return startSpill(table)
	}
	if unused := s.takeUnusedFiles(); len(unused) > 0 {
		return &removal{s.config.Files, unused}
	}
	isSpillDue := s.IsSpillDue()
	for i := 0; i < len(s.tables) && (s.hasSpilled || !isSpillDue); i++ {
		if table, sources := s.tables[i], s.selectCompaction(s.tables[i]); len(sources) > 0 {
			s.tables, s.hasSpilled = append(slices.Delete(s.tables, i, i+1), table), false // The tables take turns.
			for _, file := range sources {
				s.EarlyCompactionBytes -= file.liveBytes
			}
			return startCompaction(table, sources)
		}
	}
	if !isSpillDue {
		return nil
	}
	s.hasSpilled = true
	return startSpill(slices.MaxFunc(s.tables, func(a, b *CellTable) int { return cmp.Compare(a.indexedBytes, b.indexedBytes) }))
}

// RunJobs runs all due jobs on the calling goroutine.
func (s *CellStore) RunJobs() error {
	for job := s.StartJob(); job != nil; job = s.StartJob() {
		err := job.Run()
		for !job.Complete() {
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectCompaction keeps a table's dead bytes below its live bytes, and bounds the number of its small files.
func (s *CellStore) selectCompaction(table *CellTable) []*cellFile {
	var sparseFiles, smallFiles []*cellFile
	deadBytes, divisor := 0, 1
	if s.EarlyCompactionBytes > 0 {
		divisor = earlyCompactionDivisor
	}
	for file := range table.disk.visitLiveFiles {
		if file.hasOnlyTakenCells {
			continue
		}
		deadBytes += file.getRowBytes() - file.liveBytes
		if (file.getRowBytes()-file.liveBytes)*divisor > file.liveBytes {
			sparseFiles = append(sparseFiles, file)
		}
		if file.liveBytes*maxCompactedFiles < s.config.FileBytes && file.liveCount*maxCompactedFiles < maxFileRowCount {
			smallFiles = append(smallFiles, file)
		}
	}
	switch {
	case deadBytes*divisor > table.disk.liveBytes:
		slices.SortStableFunc(sparseFiles, func(a, b *cellFile) int { return cmp.Compare(a.liveBytes*b.getRowBytes(), b.liveBytes*a.getRowBytes()) })
		count, liveBytes := 1, sparseFiles[0].liveBytes
		for ; count < min(len(sparseFiles), maxCompactedFiles) && liveBytes+sparseFiles[count].liveBytes <= s.config.FileBytes; count++ {
			liveBytes += sparseFiles[count].liveBytes
		}
		return sparseFiles[:count]
	case len(smallFiles) >= 2*maxCompactedFiles:
		slices.SortStableFunc(smallFiles, func(a, b *cellFile) int { return cmp.Compare(a.liveBytes, b.liveBytes) })
		return smallFiles[:maxCompactedFiles]
	}
	return nil
}

func (s *CellStore) takeUnusedFiles() (unused []*rowstore.Segment) {
	for _, table := range s.tables {
		for slot, file := range table.disk.files {
			if file != nil && file.liveCount == 0 && file.useCount == 0 {
				file.verifyBitmap()
				unused, table.disk.files[slot] = append(unused, file.Segment), nil
			}
		}
	}
	return unused
}

type removal struct {
	files  *rowstore.Store
	unused []*rowstore.Segment
}

func (r *removal) Run() (err error) {
	for _, unused := range r.unused {
		err = errors.Join(err, r.files.Remove(unused))
	}
	return err
}

func (*removal) Complete() bool { return true }

// StartScrub returns a job that verifies the next segment in a cyclic order, and the segment's size. job is nil if there is none.
func (s *CellStore) StartScrub() (job Job, byteCount int) {
	var files []*cellFile
	for _, table := range s.tables {
		files = slices.AppendSeq(files, table.disk.visitLiveFiles)
	}
	if len(files) == 0 {
		return nil, 0
	}
	// The order is from new to old, so that new segments cannot prolong a cycle.
	slices.SortFunc(files, func(a, b *cellFile) int { return cmp.Compare(b.GetName(), a.GetName()) })
	file := files[max(0, slices.IndexFunc(files, func(file *cellFile) bool { return file.GetName() < s.scrubbedName }))]
	s.scrubbedName = file.GetName()
	file.useCount++
	return scrub{file}, file.GetFileBytes()
}

type scrub struct{ file *cellFile }

func (s scrub) Run() error { return s.file.Verify() }

func (s scrub) Complete() bool {
	s.file.useCount--
	return true
}
