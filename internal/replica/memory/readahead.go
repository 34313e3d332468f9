package memory

import (
	"slices"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

// A read-ahead job reads rows on another goroutine, shortly before their commands. Nothing waits for it: a table reads a row
// itself unless the job has finished that row, and verifies it in both cases. Nothing in this file affects a result.

const (
	// minReadAheadRows is the number of reads that justifies the wake-up of another thread.
	minReadAheadRows = 8
	maxRowsPerJob    = 128
	// A store discards the unused rows of all but its last maxRetainedJobs.
	maxRetainedJobs = 64
)

// The values of rowRead.state.
const (
	readQueued = iota
	// readStarted means that the job or the table has claimed the read.
	readStarted
	readFinished
)

// rowRead is one row of a job. The job owns row until state is readFinished, and the table afterwards.
type rowRead struct {
	segment *rowstore.Segment
	source  location
	state   atomic.Uint32
	row     []byte
	// pending is that of the row's table, or nil after fetchRow has removed the read from it. The job does not use it.
	pending pendingReads
}

// pendingReads has the reads of a table's jobs whose rows the table has not fetched.
type pendingReads map[location]*rowRead

// readAhead is the state of a store's read-ahead jobs. The zero value is empty.
type readAhead struct {
	// announced lists the calls of AddReadAhead since the last StartReadAhead.
	announced  []announcedCell
	jobs       [][]rowRead
	prefetches PrefetchQueue
}

type announcedCell struct {
	owner  *diskCells
	key    uint64
	source location
}

// AddReadAhead announces a use of key. CellStore.StartReadAhead must follow.
func (t *CellTable) AddReadAhead(key uint64) {
	if d := &t.disk; d.index.count > 0 {
		d.store.readAhead.announced = append(d.store.readAhead.announced, announcedCell{owner: d, key: key})
	}
}

// CanReadAhead reports whether StartReadAhead may have an effect. s may be nil.
func (s *CellStore) CanReadAhead() bool {
	count, _ := s.GetDiskUsage()
	return count >= minReadAheadRows && s.config.SubmitReads != nil && !s.newestSegment.IsMapped()
}

// StartReadAhead passes the reads of the announced cells that are on disk to CellStoreConfig.SubmitReads, in the order of their
// announcement. It requires CanReadAhead.
func (s *CellStore) StartReadAhead() {
	r := &s.readAhead
	if located := r.locateCells(); len(located) >= minReadAheadRows {
		for batch := range slices.Chunk(located[:min(len(located), maxRetainedJobs*maxRowsPerJob)], maxRowsPerJob) {
			job := r.addJob(batch)
			s.config.SubmitReads(func() { runReads(job) })
		}
	}
	r.announced = r.announced[:0]
}

// locateCells returns the announced cells that are in the index of their table, in the same memory.
func (r *readAhead) locateCells() []announcedCell {
	located := r.announced[:0]
	for batch := range slices.Chunk(r.announced, 2*loadBatchSize) {
		for _, cell := range batch {
			r.prefetches.Add(cell.owner.index.getRegion(cell.key))
		}
		r.prefetches.Flush()
		for _, cell := range batch {
			if source, exists := cell.owner.index.findLocation(cell.key); exists {
				cell.source = source
				located = append(located, cell)
			}
		}
	}
	return located
}

func (r *readAhead) addJob(cells []announcedCell) []rowRead {
	if len(r.jobs) == maxRetainedJobs {
		r.discardOldestJob()
	}
	job := make([]rowRead, len(cells))
	for i, cell := range cells {
		job[i].segment, job[i].source = cell.owner.files[cell.source.getSlot()].Segment, cell.source
		job[i].pending, cell.owner.pendingReads[cell.source] = cell.owner.pendingReads, &job[i]
	}
	r.jobs = append(r.jobs, job)
	return job
}

func (r *readAhead) discardOldestJob() {
	for i := range r.jobs[0] {
		if read := &r.jobs[0][i]; read.pending != nil && read.pending[read.source] == read {
			delete(read.pending, read.source)
			read.state.CompareAndSwap(readQueued, readStarted)
		}
	}
	r.jobs = slices.Delete(r.jobs, 0, 1)
}

// runReads starts all reads before it waits for one. It leaves the handling of each failure to the table's own read.
func runReads(job []rowRead) {
	var buffers allocator.Bytes
	var uncached []*rowRead
	for i := range job {
		read := &job[i]
		size := read.segment.GetRowSize(read.source.getRowIndex())
		if size < cellHeaderBytes || size > maxRecentRowBytes || !read.state.CompareAndSwap(readQueued, readStarted) {
			continue
		}
		read.row = buffers.New(size)[:size]
		if read.segment.TryReadRow(read.source.getRowIndex(), read.row) {
			read.state.Store(readFinished)
		} else {
			uncached = append(uncached, read)
		}
	}
	for _, read := range uncached {
		if read.segment.ReadRow(read.source.getRowIndex(), read.row) == nil {
			read.state.Store(readFinished)
		}
	}
}

// fetchRow returns the unverified row at source if a job has read it. Otherwise isStarted tells whether a job is reading it.
func (p pendingReads) fetchRow(source location) (row []byte, isStarted bool) {
	read := p[source]
	switch {
	case read == nil:
		return nil, false
	case read.state.Load() == readFinished:
		row, read.row = read.row, nil
	case !read.state.CompareAndSwap(readQueued, readStarted):
		return nil, true
	}
	delete(p, source)
	read.pending = nil
	return row, false
}
