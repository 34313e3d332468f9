package tables

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// PrefetchBatchSize is the number of commands whose records fit into the processor's cache together.
const PrefetchBatchSize = 32

const (
	// A decoded record is evicted once it has not been used for maxIdleMilliseconds of log time. A number of entries
	// would evict the transactions in flight whenever a busy group is delayed, and so prolong the delay.
	maxIdleMilliseconds = 500
	// sweepPeriod is the number of entries that examine all decoded records for eviction.
	sweepPeriod = 32
	// maxSweepCount bounds the records that an entry examines for eviction, beyond twice the number that it has added.
	maxSweepCount = 256
	// The links of flushBatchSize records fit into a memory.PrefetchQueue.
	flushBatchSize = 16
	// maxFreeRecords bounds the memory that a burst leaves behind, which each garbage collection scans.
	maxFreeRecords = 2048
	// A record that was decoded from more than MaxColdCellBytes is evicted only when it is idle. Each of many short
	// commands could otherwise decode and encode it.
	MaxColdCellBytes = 16 << 10
	// maxDecodedBytes bounds the records that stay decoded after an entry, however recently they were used.
	maxDecodedBytes = 32 << 20
)

// RecordHeader is embedded as the first field of each record of a RecordTable.
type RecordHeader struct {
	// Number is the record's key.
	Number uint64
	// cell is the stored version of the record, if there is one. modified is set if that is absent or outdated.
	cell              memory.Cell
	Modified, Deleted bool
	// shards has the encoded shards of cell.
	shards []byte
	// isCached, isTouched and isUnflushed tell whether the record is in those containers of its table.
	isCached, isTouched, isUnflushed bool
	LastUseTime                      uint32
	// decodedBytes is the record's part of RecordTable.decodedBytes.
	decodedBytes uint32
}

func (h *RecordHeader) getHeader() *RecordHeader { return h }

// castToHeader replaces getHeader, which generic code calls indirectly, and whose nil check waits for a cache miss.
// CreateRecord checks that both agree.
func castToHeader[T any](record *T) *RecordHeader { return (*RecordHeader)(unsafe.Pointer(record)) }

type decodedRecord[T any] interface {
	*T
	getHeader() *RecordHeader
	// ClearFields zeroes the record, except for storage that is zeroed when it is first used.
	ClearFields()
	// InitializeFields prepares a record that is cleared apart from its header.
	InitializeFields()
	// DecodeCell fills an initialized record, which then shares memory with content.
	DecodeCell(content []byte)
	AppendCell(buffer []byte) []byte
	// AppendShards appends each shard to which a part of the record belongs, at least once.
	AppendShards(shards []int) []int
	// IsCold reports whether the record will probably not be used in the next few entries.
	IsCold() bool
	// GetRowBytes returns about the size of the record. It must depend only on what AppendCell writes.
	GetRowBytes() int
}

// RecordTable keeps each record in one cell, and the records in use also decoded. A transaction passes through several
// entries in quick succession, so it is encoded only when it suspends, or for a full audit.
//
// Which records are decoded differs between replicas and must not affect any result. The cells and their hash are exact
// after FlushRecords. A record that FindRecord returns is current until the next EndCommand, and readable until the
// ReuseRecords after that.
type RecordTable[T any, P decodedRecord[T]] struct {
	Cells       memory.CellTable
	byShard     ShardIndex
	shardBuffer []int
	// Cached has the decoded records, including those that the present command has deleted.
	Cached memory.PointerMap[T]
	// decodedBytes is their size when each was last written or counted by Loads.
	decodedBytes int
	// Loads counts each result of FindRecord and ModifyRecord. Apply must call those alike on all replicas.
	Loads *LoadMeter
	// HandleWrite, unless it is nil, is called when a cell is written or deleted.
	HandleWrite func(P)
	// BeforeModify, unless it is nil, precedes each ModifyRecord. It may call that itself.
	BeforeModify func(number uint64)
	// FlushPrefetches each queue one further link of the memory that AppendCell reads outside the record.
	FlushPrefetches []func(P, *memory.PrefetchQueue)
	// evictsEagerly is set by Registry.EnableEagerEviction.
	evictsEagerly bool
	// touched lists the records that were used since the last EndCommand. Any other modified record is in
	// unflushed, so a flush takes time in proportion to the changes.
	touched, unflushed []P
	// released lists the records that become free at the next ReuseRecords. Those of releasedLarge are not reused.
	released, releasedLarge, freeList []P
	swept                             []*T
	lastEntryTime                     int64
	// Time counts milliseconds and wraps around. Each entry adds at least one, since an import has no log time.
	Time uint32
	// CreatedCount counts the records that have been created or decoded since the last EndEntry.
	CreatedCount int
	copies       allocator.Bytes
	buffer       []byte
	// prefetchedKeys lists the announced numbers, and prefetched those of their records that are decoded.
	Prefetched     []P
	prefetchedKeys []uint64
}

// CreateRecord adds a record under a number that is not in use.
func (t *RecordTable[T, P]) CreateRecord(number uint64) (record P) {
	header := RecordHeader{Number: number, Modified: true, isCached: true, isTouched: true}
	if last := len(t.freeList) - 1; last >= 0 {
		record, t.freeList = t.freeList[last], t.freeList[:last]
		header.isUnflushed = castToHeader(record).isUnflushed
		record.ClearFields()
	} else {
		record = new(T)
		if record.getHeader() != castToHeader(record) {
			panic(fmt.Sprintf("tables: the first field of %T is not its RecordHeader", record))
		}
	}
	*castToHeader(record) = header
	record.InitializeFields()
	t.Cached.Insert(number, record)
	t.CreatedCount++
	t.touched = append(t.touched, record)
	return record
}

// RecreateRecord is CreateRecord for a number that may have been deleted by this command.
func (t *RecordTable[T, P]) RecreateRecord(number uint64) P {
	if deleted := P(t.Cached.Get(number)); deleted != nil {
		t.releaseRecord(deleted)
	}
	return t.CreateRecord(number)
}

// FindRecord returns the record for reading, or nil.
func (t *RecordTable[T, P]) FindRecord(number uint64) P {
	record := t.findOrDecodeRecord(number)
	if record != nil && t.Loads.awaitsRecord(number) {
		if byteCount := record.GetRowBytes(); t.Loads.chargeRecord(number, byteCount) {
			t.setDecodedBytes(castToHeader(record), byteCount)
		}
	}
	return record
}

func (t *RecordTable[T, P]) setDecodedBytes(header *RecordHeader, byteCount int) {
	t.decodedBytes += byteCount - int(header.decodedBytes)
	header.decodedBytes = uint32(byteCount)
}

func (t *RecordTable[T, P]) findOrDecodeRecord(number uint64) P {
	if record := P(t.Cached.Get(number)); record != nil {
		if header := castToHeader(record); header.Deleted {
			return nil
		} else if !header.isTouched {
			header.isTouched, t.touched = true, append(t.touched, record)
		}
		return record
	}
	content, cell := t.Cells.Take(number)
	if content == nil {
		return nil
	}
	record := t.CreateRecord(number)
	header := castToHeader(record)
	header.cell, header.Modified = cell, false
	t.setDecodedBytes(header, cell.GetSize())
	// Parts of the record may outlive its cell.
	if !cell.IsCopy() {
		content = t.copies.Clone(content)
	}
	header.shards, content = SplitCell(content)
	record.DecodeCell(content)
	return record
}

// ModifyRecord returns the record for writing, or nil.
func (t *RecordTable[T, P]) ModifyRecord(number uint64) P {
	if t.BeforeModify != nil {
		t.BeforeModify(number)
	}
	record := t.FindRecord(number)
	if record != nil {
		castToHeader(record).Modified = true
	}
	return record
}

// PeekRecord is FindRecord without an effect on the cache. It decodes into storage if necessary.
func (t *RecordTable[T, P]) PeekRecord(number uint64, storage P) P {
	if record := P(t.Cached.Get(number)); record != nil {
		return record
	}
	if content := t.Cells.Get(number); content != nil {
		if storage == nil {
			storage = new(T)
		}
		return decodeRecord(storage, number, content)
	}
	return nil
}

// ScanRecords calls visit for each cell, in an order that must not affect replicated state. The record is valid only
// during the call.
func (t *RecordTable[T, P]) ScanRecords(visit func(P)) {
	storage := P(new(T))
	t.Cells.Scan(func(number uint64, content []byte) { visit(decodeRecord(storage, number, content)) })
}

func decodeRecord[T any, P decodedRecord[T]](storage P, number uint64, content []byte) P {
	var zero T
	*storage = zero
	castToHeader(storage).Number = number
	storage.InitializeFields()
	_, content = SplitCell(content)
	storage.DecodeCell(content)
	return storage
}

// DeleteRecord removes a record that this command has found or created.
func (t *RecordTable[T, P]) DeleteRecord(record P) {
	header := castToHeader(record)
	header.Deleted, header.Modified = true, false
	if t.HandleWrite != nil {
		t.HandleWrite(record)
	}
	t.Cells.Delete(header.cell)
	t.toggleShards(header.shards, header.Number)
}

func (t *RecordTable[T, P]) releaseRecord(record P) {
	header := castToHeader(record)
	header.isCached = false
	if header.decodedBytes > MaxColdCellBytes {
		t.releasedLarge = append(t.releasedLarge, record)
	} else {
		t.released = append(t.released, record)
	}
	t.Cached.Delete(header.Number)
	t.setDecodedBytes(header, 0)
}

func (t *RecordTable[T, P]) writeRecord(record P) {
	header := castToHeader(record)
	if !header.Modified || !header.isCached {
		return
	}
	if t.HandleWrite != nil {
		t.HandleWrite(record)
	}
	t.shardBuffer = record.AppendShards(t.shardBuffer[:0])
	slices.Sort(t.shardBuffer)
	shards := slices.Compact(t.shardBuffer)
	t.buffer = AppendNumber(t.buffer[:0], shardBytes*len(shards))
	for _, shard := range shards {
		t.buffer = binary.LittleEndian.AppendUint16(t.buffer, uint16(shard))
	}
	if encoded := t.buffer[len(t.buffer)-shardBytes*len(shards):]; !bytes.Equal(encoded, header.shards) {
		t.toggleShards(header.shards, header.Number)
		t.toggleShards(encoded, header.Number)
		header.shards = t.copies.Clone(encoded)
	}
	t.buffer = record.AppendCell(t.buffer)
	header.cell, header.Modified = t.Cells.Put(header.Number, header.cell, t.buffer), false
	t.setDecodedBytes(header, header.cell.GetSize())
}

// A cell begins with a byte string that has shardBytes for each shard of its record, in ascending order.
const shardBytes = 2

// GetCellBytes returns the size of a cell with contentBytes from AppendCell, and fewer than 64 shards.
func GetCellBytes(contentBytes, shardCount int) int {
	return memory.CellOverheadBytes + 1 + shardBytes*shardCount + contentBytes
}

// SplitCell returns the encoded shards of a cell, and what AppendCell has written.
func SplitCell(cell []byte) (shards, content []byte) {
	reader := CellReader{Content: cell}
	shards = reader.ReadBytes()
	return shards, cell[reader.Offset:]
}

func (t *RecordTable[T, P]) toggleShards(encoded []byte, number uint64) {
	for ; len(encoded) > 0; encoded = encoded[shardBytes:] {
		t.byShard.Toggle(int(binary.LittleEndian.Uint16(encoded)%keyspace.ShardCount), number)
	}
}

// ListNumbers returns those of the cells of shard, which may be AllShards, in ascending order.
func (t *RecordTable[T, P]) ListNumbers(shard int) []uint64 {
	if shard != AllShards {
		return t.byShard.ListNumbers(shard)
	}
	numbers := make([]uint64, 0, t.GetCount())
	t.Cells.Scan(func(number uint64, _ []byte) { numbers = append(numbers, number) })
	slices.Sort(numbers)
	return numbers
}

// ScanShard is ScanRecords for the results of ListNumbers, in their order.
func (t *RecordTable[T, P]) ScanShard(shard int, visit func(P)) {
	t.scanNumbers(t.ListNumbers(shard), visit)
}

func (t *RecordTable[T, P]) scanNumbers(numbers []uint64, visit func(P)) {
	storage, encoded := P(new(T)), make([]uint64, 0, PrefetchBatchSize)
	for batch := range slices.Chunk(numbers, PrefetchBatchSize) {
		encoded = encoded[:0]
		for _, number := range batch {
			if record := t.Cached.Get(number); record == nil {
				encoded = append(encoded, number)
			} else {
				memory.Prefetch(record)
			}
		}
		t.Cells.PrefetchCells(encoded)
		for _, number := range batch {
			visit(t.PeekRecord(number, storage))
		}
	}
}

// EvictRecord writes record to its cell, and removes it from the cache.
func (t *RecordTable[T, P]) EvictRecord(record P) {
	t.writeRecord(record)
	header := castToHeader(record)
	t.Cells.Return(header.Number, header.cell)
	t.releaseRecord(record)
}

// ReuseRecords invalidates the records that have been evicted or deleted.
func (t *RecordTable[T, P]) ReuseRecords() {
	// The free list and the capacity of other lists would keep the content of these records alive.
	for _, record := range t.releasedLarge {
		var zero T
		*record = zero
	}
	t.freeList = append(t.freeList, t.released[:min(len(t.released), maxFreeRecords-len(t.freeList))]...)
	t.released, t.releasedLarge = TruncateSlice(t.released), TruncateSlice(t.releasedLarge)
}

// EndCommand evicts the cold records while they are still in the processor's cache.
func (t *RecordTable[T, P]) EndCommand() {
	for _, record := range t.touched {
		header := castToHeader(record)
		header.isTouched, header.LastUseTime = false, t.Time
		switch {
		case !header.isCached:
		case header.Deleted:
			t.releaseRecord(record)
		case t.evictsEagerly && record.IsCold():
			t.EvictRecord(record)
		// A record that was only read may be that of a prediction, whose command follows in a later entry.
		case header.Modified && header.cell.GetSize() <= MaxColdCellBytes && record.IsCold():
			t.EvictRecord(record)
		case header.Modified && !header.isUnflushed:
			header.isUnflushed, t.unflushed = true, append(t.unflushed, record)
		}
	}
	t.touched = t.touched[:0]
}

// EndEntry evicts some idle records. entryTime is in microseconds.
func (t *RecordTable[T, P]) EndEntry(entryTime int64) {
	t.EndCommand()
	t.Cells.ReclaimRecords()
	if t.evictsEagerly {
		t.evictAllRecords()
	}
	t.evictIdleRecords(min(t.Cached.GetCount()/sweepPeriod+1, maxSweepCount+2*t.CreatedCount))
	t.evictExcessRecords()
	t.Time += uint32(max(1, (entryTime-t.lastEntryTime)/1000))
	t.lastEntryTime, t.CreatedCount = entryTime, 0
}

func (t *RecordTable[T, P]) enableEagerEviction() { t.evictsEagerly = true }

// evictAllRecords leaves only the deleted records, which EndCommand releases.
func (t *RecordTable[T, P]) evictAllRecords() {
	t.swept = t.Cached.Sweep(TruncateSlice(t.swept), t.Cached.GetCount())
	for _, record := range t.swept {
		if !castToHeader(record).Deleted {
			t.EvictRecord(record)
		}
	}
}

// evictIdleRecords examines the next recordCount decoded records.
func (t *RecordTable[T, P]) evictIdleRecords(recordCount int) {
	t.swept = t.Cached.Sweep(TruncateSlice(t.swept), recordCount)
	for _, record := range t.swept {
		memory.Prefetch(castToHeader(record))
	}
	for _, record := range t.swept {
		if t.Time-castToHeader(record).LastUseTime > maxIdleMilliseconds {
			t.EvictRecord(record)
		}
	}
}

// evictExcessRecords enforces maxDecodedBytes.
func (t *RecordTable[T, P]) evictExcessRecords() {
	for t.decodedBytes > maxDecodedBytes {
		t.swept = t.Cached.Sweep(t.swept[:0], 1)
		t.EvictRecord(t.swept[0])
	}
}

// TrimCache enforces maxDecodedBytes between entries, for queries. The records that they have found stay readable.
func (t *RecordTable[T, P]) TrimCache() {
	if t.decodedBytes <= maxDecodedBytes {
		return
	}
	touched, keptCount := t.touched, len(t.releasedLarge)
	t.EndCommand()
	t.evictExcessRecords()
	clear(touched)
	t.releasedLarge = slices.Delete(t.releasedLarge, keptCount, len(t.releasedLarge))
}

// FlushRecords makes the cells exact. It is called between entries.
func (t *RecordTable[T, P]) FlushRecords() {
	for _, record := range t.touched {
		t.writeRecord(record)
	}
	var queue memory.PrefetchQueue
	for batch := range slices.Chunk(t.unflushed, flushBatchSize) {
		for _, record := range batch {
			queue.Add(memory.GetRegion(castToHeader(record)))
		}
		queue.Flush()
		modified := batch[:0]
		for _, record := range batch {
			header := castToHeader(record)
			header.isUnflushed = false
			if header.Modified && header.isCached {
				modified = append(modified, record)
				queue.Add(memory.GetRegion((*T)(record)))
			}
		}
		queue.Flush()
		for _, addPrefetch := range t.FlushPrefetches {
			for _, record := range modified {
				addPrefetch(record, &queue)
			}
			queue.Flush()
		}
		for _, record := range modified {
			t.writeRecord(record)
		}
	}
	t.unflushed = TruncateSlice(t.unflushed)
}

// AddPrefetch announces that a number will be found or created. FindPrefetched and PrefetchCells follow, each after a
// flush of queue.
func (t *RecordTable[T, P]) AddPrefetch(queue *memory.PrefetchQueue, number uint64) {
	queue.Add(t.Cached.GetRegion(number))
	t.prefetchedKeys = append(t.prefetchedKeys, number)
}

// FindPrefetched sets Prefetched to the announced records that are decoded. It queues their first prefixBytes, and the
// index entries of the others, whose number it returns.
func (t *RecordTable[T, P]) FindPrefetched(queue *memory.PrefetchQueue, prefixBytes uintptr) (storedCount int) {
	decoded, storedKeys := t.Prefetched[:0], t.prefetchedKeys[:0]
	for _, number := range t.prefetchedKeys {
		if record := t.Cached.Get(number); record != nil {
			first, _ := memory.GetRegion(record).Split(prefixBytes)
			queue.Add(first)
			decoded = append(decoded, record)
		} else {
			queue.Add(t.Cells.GetKeyRegion(number))
			storedKeys = append(storedKeys, number)
		}
	}
	t.Prefetched, t.prefetchedKeys = decoded, storedKeys
	return len(storedKeys)
}

// AddFreePrefetch streams the first prefixBytes of the next recordCount new records.
func (t *RecordTable[T, P]) AddFreePrefetch(stream *memory.PrefetchStream, recordCount int, prefixBytes uintptr) {
	for _, record := range slices.Backward(t.freeList[max(0, len(t.freeList)-recordCount):]) {
		first, _ := memory.GetRegion((*T)(record)).Split(prefixBytes)
		stream.Add(first)
	}
}

// PrefetchCells loads the cells of the announced records that are not decoded.
func (t *RecordTable[T, P]) PrefetchCells() {
	t.Cells.PrefetchCells(t.prefetchedKeys)
	t.prefetchedKeys = t.prefetchedKeys[:0]
}

// AddDeletionPrefetch queues the memory that DeleteRecord writes outside record.
func (t *RecordTable[T, P]) AddDeletionPrefetch(queue *memory.PrefetchQueue, record P) {
	queue.Add(t.Cells.GetDeletionRegion(castToHeader(record).cell))
}

// EndCommandAndReuse is for a table whose records no result points to.
func (t *RecordTable[T, P]) EndCommandAndReuse() {
	if len(t.touched) > 0 {
		if t.evictsEagerly {
			t.evictAllRecords()
		}
		t.EndCommand()
		t.ReuseRecords()
	}
}

// GetCount returns the number of cells.
func (t *RecordTable[T, P]) GetCount() int { return t.Cells.GetCount() }

// GetLiveByteCount returns the size of the cells.
func (t *RecordTable[T, P]) GetLiveByteCount() int { return t.Cells.GetLiveByteCount() }

// GetHash implements memory.Container for the cells.
func (t *RecordTable[T, P]) GetHash() uint64 { return t.Cells.GetHash() }

// FreezeContent implements memory.Container.
func (t *RecordTable[T, P]) FreezeContent() memory.View { return t.Cells.FreezeContent() }

// Load implements memory.Container. The table's role must then call BuildIndexes.
func (t *RecordTable[T, P]) Load(reader *bufio.Reader) error { return t.Cells.Load(reader) }

// ListRecords decodes all cells, in an order that must not affect replicated state.
func (t *RecordTable[T, P]) ListRecords() []P {
	records, storage := make([]P, 0, t.GetCount()), make([]T, t.GetCount())
	t.Cells.Scan(func(number uint64, content []byte) {
		records = append(records, decodeRecord(P(&storage[len(records)]), number, content))
	})
	return records
}
