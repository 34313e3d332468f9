package engine

import (
	"math/bits"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/numbermap"
)

const (
	// A record that no entry has used for one to two sweepIntervals leaves the cache.
	sweepInterval = 12
	// maxFreeRecords bounds the memory that a burst leaves behind.
	maxFreeRecords = 2048
)

// recordHeader is embedded in each record of a numberedTable.
type recordHeader struct {
	// Number is the record's key.
	Number uint64
	// stored is set if the table has a version of the record, and modified if that version is outdated.
	stored, modified, deleted bool
	// isTouched is set while the record is in numberedTable.touched. isRecent is cleared by each sweep.
	isTouched, isRecent, isEvicted bool
}

func (h *recordHeader) getHeader() *recordHeader { return h }

type numberedRecord[T any] interface {
	*T
	// initializeFields prepares a zero record.
	initializeFields()
	// decodeFields fills an initialized record, which then shares memory with encoded.
	decodeFields(encoded []byte)
	appendEncoding(buffer []byte) []byte
	getHeader() *recordHeader
	// isCold reports whether the record will probably not be used in the next few entries.
	isCold(*State) bool
	// writeIndexes updates the containers that are derived from the record, when it is written or deleted.
	writeIndexes(*State)
}

// numberedTable is a table of records with numeric keys, behind a write-back cache of decoded records. A
// transaction passes through several entries in quick succession, so it is encoded only when it suspends.
//
// What is cached differs between replicas and must not affect any result. The table and its hash are
// exact after flushCache. A record that findRecord returns is valid until the next entry starts.
type numberedTable[T any, P numberedRecord[T]] struct {
	table  memory.Table
	cached numbermap.Map[T]
	// cachedRecords lists the cached records and those evicted since the last sweep. freeList is for reuse.
	cachedRecords, freeList []P
	// touched lists the records that were used since the end of the previous entry.
	touched    []P
	prefetched []P
	entryCount int
	copies     allocator.Bytes
	// tagBits is the number of low bits of a key that are not part of its sequence number.
	tagBits int
}

func (t *numberedTable[T, P]) getCacheKey(number uint64) uint64 {
	return bits.RotateLeft64(number, -t.tagBits)
}

// createRecord adds a record under a number that is not in use.
func (t *numberedTable[T, P]) createRecord(number uint64) (record P) {
	if count := len(t.freeList); count > 0 {
		record, t.freeList = t.freeList[count-1], t.freeList[:count-1]
		memory.Prefetch((*T)(t.freeList[:count][max(0, count-3)]))
		var zero T
		*record = zero
	} else {
		record = new(T)
	}
	*record.getHeader() = recordHeader{Number: number, modified: true, isTouched: true, isRecent: true}
	record.initializeFields()
	t.cached.Put(t.getCacheKey(number), record)
	t.cachedRecords, t.touched = append(t.cachedRecords, record), append(t.touched, record)
	return record
}

// findRecord returns the record for reading, or nil.
func (t *numberedTable[T, P]) findRecord(number uint64) P {
	if record := P(t.cached.Get(t.getCacheKey(number))); record != nil {
		header := record.getHeader()
		if header.deleted {
			return nil
		}
		if !header.isTouched {
			header.isTouched, header.isRecent = true, true
			t.touched = append(t.touched, record)
		}
		return record
	}
	var key numberKey
	encoded, exists := t.table.Get(key.encodeKey(number))
	if !exists {
		return nil
	}
	record := t.createRecord(number)
	header := record.getHeader()
	header.stored, header.modified = true, false
	// Parts of the record may outlive its slot in the table.
	record.decodeFields(t.copies.Clone(encoded))
	return record
}

// modifyRecord returns the record for writing, or nil.
func (t *numberedTable[T, P]) modifyRecord(number uint64) P {
	record := t.findRecord(number)
	if record != nil {
		record.getHeader().modified = true
	}
	return record
}

// addPrefetch announces a call of findRecord; see memory.Table.AddPrefetch.
func (t *numberedTable[T, P]) addPrefetch(number uint64) {
	if record := P(t.cached.Get(t.getCacheKey(number))); record != nil {
		memory.Prefetch((*T)(record))
		t.prefetched = append(t.prefetched, record)
	} else {
		var key numberKey
		t.table.AddPrefetch(key.encodeKey(number))
	}
}

// takePrefetched returns the cached records that were announced since the last call.
func (t *numberedTable[T, P]) takePrefetched() []P {
	records := t.prefetched
	t.prefetched = t.prefetched[:0]
	return records
}

func (t *numberedTable[T, P]) writeBackRecord(s *State, record P) {
	var key numberKey
	switch header := record.getHeader(); {
	case header.deleted && header.stored:
		record.writeIndexes(s)
		t.table.Delete(key.encodeKey(header.Number))
	case header.modified && !header.deleted:
		record.writeIndexes(s)
		s.encodeBuffer = record.appendEncoding(s.encodeBuffer[:0])
		t.table.Put(key.encodeKey(header.Number), s.encodeBuffer)
		header.stored, header.modified = true, false
	}
}

func (t *numberedTable[T, P]) evictRecord(s *State, record P) {
	t.writeBackRecord(s, record)
	header := record.getHeader()
	header.isEvicted = true
	t.cached.Delete(t.getCacheKey(header.Number))
}

// beginEntry sweeps the cache every sweepInterval entries. It invalidates every record that findRecord has returned.
func (t *numberedTable[T, P]) beginEntry(s *State) {
	t.entryCount++
	if t.entryCount%sweepInterval != 0 {
		return
	}
	for _, record := range t.cachedRecords {
		memory.Prefetch(record.getHeader())
	}
	t.cachedRecords = slices.DeleteFunc(t.cachedRecords, func(record P) bool {
		header := record.getHeader()
		if !header.isEvicted && (header.isRecent || header.isTouched) {
			header.isRecent = false
			return false
		}
		if !header.isEvicted {
			t.evictRecord(s, record)
		}
		if len(t.freeList) < maxFreeRecords {
			t.freeList = append(t.freeList, record)
		}
		return true
	})
	if len(t.cachedRecords) == 0 && cap(t.cachedRecords) > maxFreeRecords {
		t.cachedRecords, t.touched, t.cached = nil, nil, numbermap.Map[T]{}
	}
}

// endEntry evicts the deleted and the cold records while they are still in the processor's cache.
func (t *numberedTable[T, P]) endEntry(s *State) {
	var key numberKey
	evicted := t.touched[:0]
	for _, record := range t.touched {
		header := record.getHeader()
		header.isTouched = false
		if header.deleted || record.isCold(s) {
			evicted = append(evicted, record)
			if header.stored || !header.deleted {
				t.table.AddPrefetch(key.encodeKey(header.Number))
			}
		}
	}
	t.table.Prefetch()
	for _, record := range evicted {
		t.evictRecord(s, record)
	}
	t.touched = truncateSlice(t.touched)
}

// flushCache makes the table exact. It is called between entries.
func (t *numberedTable[T, P]) flushCache(s *State) {
	for _, record := range t.cachedRecords {
		if !record.getHeader().isEvicted {
			t.writeBackRecord(s, record)
		}
	}
}
