package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// A decoded record is evicted once it has not been used for maxIdleMilliseconds of log time. A number of entries
	// would evict the transactions in flight whenever a busy group is delayed, and so prolong the delay.
	maxIdleMilliseconds = 500
	// sweepPeriod is the number of entries that examine all decoded records for eviction.
	sweepPeriod = 32
	// maxSweepCount bounds the records that an entry examines for eviction, beyond twice the number that it has added.
	maxSweepCount = 256
	// maxFreeRecords bounds the memory that a burst leaves behind.
	maxFreeRecords = 8192
	// A record that was decoded from more than maxColdCellBytes is evicted only when it is idle. Each of many short
	// commands could otherwise decode and encode it.
	maxColdCellBytes = 16 << 10
)

// recordHeader is embedded in each record of a recordTable.
type recordHeader struct {
	// Number is the record's key.
	Number uint64
	// cell is the stored version of the record, if there is one. modified is set if that is absent or outdated.
	cell              memory.Cell
	modified, deleted bool
	// isCached, isTouched and isUnflushed tell whether the record is in those containers of its table.
	isCached, isTouched, isUnflushed bool
	lastUseTime                      uint32
}

func (h *recordHeader) getHeader() *recordHeader { return h }

type decodedRecord[T any] interface {
	*T
	getHeader() *recordHeader
	// clearFields zeroes the record, except for storage that is zeroed when it is first used.
	clearFields()
	// initializeFields prepares a record that is cleared apart from its header.
	initializeFields()
	// decodeCell fills an initialized record, which then shares memory with content.
	decodeCell(content []byte)
	appendCell(buffer []byte) []byte
	// isCold reports whether the record will probably not be used in the next few entries.
	isCold() bool
}

// recordTable keeps each record in one cell, and the records in use also decoded. A transaction passes through several
// entries in quick succession, so it is encoded only when it suspends, or for a full audit.
//
// Which records are decoded differs between replicas and must not affect any result. The cells and their hash are exact
// after flushRecords. A record that findRecord returns is current until the next endCommand, and readable until the
// reuseRecords after that.
type recordTable[T any, P decodedRecord[T]] struct {
	cells memory.CellTable
	// cached has the decoded records, including those that the present command has deleted.
	cached memory.PointerMap[T]
	// handleWrite, unless it is nil, is called when a cell is written or deleted.
	handleWrite func(P)
	// touched lists the records that were used since the last endCommand. Any other modified record is in
	// unflushed, so a flush takes time in proportion to the changes.
	touched, unflushed []P
	// released lists the records that become free at the next reuseRecords.
	released, freeList []P
	swept              []*T
	lastEntryTime      int64
	// time counts milliseconds and wraps around. Each entry adds at least one, since an import has no log time.
	time uint32
	// createdCount counts the records that have been created or decoded since the last endEntry.
	createdCount int
	copies       allocator.Bytes
	buffer       []byte
	// prefetchedKeys lists the announced numbers, and prefetched those of their records that are decoded.
	prefetched     []P
	prefetchedKeys []uint64
}

// createRecord adds a record under a number that is not in use.
func (t *recordTable[T, P]) createRecord(number uint64) (record P) {
	header := recordHeader{Number: number, modified: true, isCached: true, isTouched: true}
	if last := len(t.freeList) - 1; last >= 0 {
		record, t.freeList = t.freeList[last], t.freeList[:last]
		header.isUnflushed = record.getHeader().isUnflushed
		record.clearFields()
	} else {
		record = new(T)
	}
	*record.getHeader() = header
	record.initializeFields()
	t.cached.Insert(number, record)
	t.createdCount++
	t.touched = append(t.touched, record)
	return record
}

// recreateRecord is createRecord for a number that may have been deleted by this command.
func (t *recordTable[T, P]) recreateRecord(number uint64) P {
	if deleted := P(t.cached.Get(number)); deleted != nil {
		t.releaseRecord(deleted)
	}
	return t.createRecord(number)
}

// findRecord returns the record for reading, or nil.
func (t *recordTable[T, P]) findRecord(number uint64) P {
	if record := P(t.cached.Get(number)); record != nil {
		if header := record.getHeader(); header.deleted {
			return nil
		} else if !header.isTouched {
			header.isTouched, t.touched = true, append(t.touched, record)
		}
		return record
	}
	content, cell := t.cells.Take(number)
	if content == nil {
		return nil
	}
	record := t.createRecord(number)
	header := record.getHeader()
	header.cell, header.modified = cell, false
	// Parts of the record may outlive its cell.
	record.decodeCell(t.copies.Clone(content))
	return record
}

// modifyRecord returns the record for writing, or nil.
func (t *recordTable[T, P]) modifyRecord(number uint64) P {
	record := t.findRecord(number)
	if record != nil {
		record.getHeader().modified = true
	}
	return record
}

// peekRecord is findRecord without an effect on the cache. It decodes into storage if necessary.
func (t *recordTable[T, P]) peekRecord(number uint64, storage P) P {
	if record := P(t.cached.Get(number)); record != nil {
		return record
	}
	if content := t.cells.Get(number); content != nil {
		return decodeRecord(storage, number, content)
	}
	return nil
}

// scanRecords calls visit for each cell, in an order that must not affect replicated state. The record is valid only
// during the call.
func (t *recordTable[T, P]) scanRecords(visit func(P)) {
	t.scanPrefetched(func(*memory.PrefetchQueue, P) {}, visit)
}

// scanPrefetched is scanRecords that passes each record to prefetch some time before it visits it.
func (t *recordTable[T, P]) scanPrefetched(prefetch func(*memory.PrefetchQueue, P), visit func(P)) {
	var queue memory.PrefetchQueue
	batch := make([]T, 0, min(PrefetchBatchSize, t.cells.GetCount()))
	visitBatch := func() {
		queue.Flush()
		for i := range batch {
			visit(&batch[i])
		}
		batch = batch[:0]
	}
	t.cells.Scan(func(number uint64, content []byte) {
		batch = batch[:len(batch)+1]
		prefetch(&queue, decodeRecord(P(&batch[len(batch)-1]), number, content))
		if len(batch) == cap(batch) {
			visitBatch()
		}
	})
	visitBatch()
}

func decodeRecord[T any, P decodedRecord[T]](storage P, number uint64, content []byte) P {
	var zero T
	*storage = zero
	storage.getHeader().Number = number
	storage.initializeFields()
	storage.decodeCell(content)
	return storage
}

// deleteRecord removes a record that this command has found or created.
func (t *recordTable[T, P]) deleteRecord(record P) {
	header := record.getHeader()
	header.deleted, header.modified = true, false
	if t.handleWrite != nil {
		t.handleWrite(record)
	}
	t.cells.Delete(header.cell)
}

func (t *recordTable[T, P]) releaseRecord(record P) {
	header := record.getHeader()
	header.isCached, t.released = false, append(t.released, record)
	t.cached.Delete(header.Number)
}

func (t *recordTable[T, P]) writeRecord(record P) {
	header := record.getHeader()
	if !header.modified || !header.isCached {
		return
	}
	if t.handleWrite != nil {
		t.handleWrite(record)
	}
	t.buffer = record.appendCell(t.buffer[:0])
	header.cell, header.modified = t.cells.Put(header.Number, header.cell, t.buffer), false
}

func (t *recordTable[T, P]) evictRecord(record P) {
	t.writeRecord(record)
	header := record.getHeader()
	t.cells.Return(header.Number, header.cell)
	t.releaseRecord(record)
}

// reuseRecords invalidates the records that have been evicted or deleted.
func (t *recordTable[T, P]) reuseRecords() {
	t.freeList = append(t.freeList, t.released[:min(len(t.released), maxFreeRecords-len(t.freeList))]...)
	t.released = truncateSlice(t.released)
}

// endCommand evicts the cold records while they are still in the processor's cache.
func (t *recordTable[T, P]) endCommand() {
	for _, record := range t.touched {
		header := record.getHeader()
		header.isTouched, header.lastUseTime = false, t.time
		switch {
		case !header.isCached:
		case header.deleted:
			t.releaseRecord(record)
		// A record that was only read may be that of a prediction, whose command follows in a later entry.
		case header.modified && header.cell.GetSize() <= maxColdCellBytes && record.isCold():
			t.evictRecord(record)
		case header.modified && !header.isUnflushed:
			header.isUnflushed, t.unflushed = true, append(t.unflushed, record)
		}
	}
	t.touched = t.touched[:0]
}

// endEntry evicts some idle records. entryTime is in microseconds.
func (t *recordTable[T, P]) endEntry(entryTime int64) {
	t.endCommand()
	t.cells.ReclaimRecords()
	t.evictIdleRecords(min(t.cached.GetCount()/sweepPeriod+1, maxSweepCount+2*t.createdCount))
	t.time += uint32(max(1, (entryTime-t.lastEntryTime)/1000))
	t.lastEntryTime, t.createdCount = entryTime, 0
}

// evictIdleRecords examines the next recordCount decoded records.
func (t *recordTable[T, P]) evictIdleRecords(recordCount int) {
	t.swept = t.cached.Sweep(truncateSlice(t.swept), recordCount)
	for _, record := range t.swept {
		memory.Prefetch(P(record).getHeader())
	}
	for _, record := range t.swept {
		if t.time-P(record).getHeader().lastUseTime > maxIdleMilliseconds {
			t.evictRecord(record)
		}
	}
}

// flushRecords makes the cells exact. It is called between entries.
func (t *recordTable[T, P]) flushRecords() {
	for _, record := range t.touched {
		t.writeRecord(record)
	}
	for _, record := range t.unflushed {
		record.getHeader().isUnflushed = false
		t.writeRecord(record)
	}
	t.unflushed = truncateSlice(t.unflushed)
}

// addPrefetch announces that a number will be found or created. findPrefetched and prefetchCells follow, each after a
// flush of queue.
func (t *recordTable[T, P]) addPrefetch(queue *memory.PrefetchQueue, number uint64) {
	queue.Add(t.cached.GetRegion(number))
	t.prefetchedKeys = append(t.prefetchedKeys, number)
}

// findPrefetched returns the announced records that are decoded. It queues their first prefixBytes, and the index
// entries of the others.
func (t *recordTable[T, P]) findPrefetched(queue *memory.PrefetchQueue, prefixBytes uintptr) (decoded []P) {
	decoded, storedKeys := t.prefetched[:0], t.prefetchedKeys[:0]
	for _, number := range t.prefetchedKeys {
		if record := t.cached.Get(number); record != nil {
			first, _ := memory.GetRegion(record).Split(prefixBytes)
			queue.Add(first)
			decoded = append(decoded, record)
		} else {
			queue.Add(t.cells.GetKeyRegion(number))
			storedKeys = append(storedKeys, number)
		}
	}
	t.prefetched, t.prefetchedKeys = decoded, storedKeys
	return decoded
}

// addFreePrefetch streams the first prefixBytes of the next recordCount new records.
func (t *recordTable[T, P]) addFreePrefetch(stream *memory.PrefetchStream, recordCount int, prefixBytes uintptr) {
	for _, record := range slices.Backward(t.freeList[max(0, len(t.freeList)-recordCount):]) {
		first, _ := memory.GetRegion((*T)(record)).Split(prefixBytes)
		stream.Add(first)
	}
}

// prefetchCells loads the cells of the announced records that are not decoded.
func (t *recordTable[T, P]) prefetchCells() {
	t.cells.PrefetchCells(t.prefetchedKeys)
	t.prefetchedKeys = t.prefetchedKeys[:0]
}
