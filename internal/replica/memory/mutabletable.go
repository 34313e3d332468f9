package memory

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// indexBytesPerRecord is the mean size of a record's share of the index.
const indexBytesPerRecord = 12

// MutableTable is a variant of Table for a cache. Its values change in place, each record has metadata of type M, and
// it has no hash and no dump. M must not contain pointers, and the checksum does not cover it. The zero value is empty.
type MutableTable[M any] struct {
	// table provides the slots and the index. A slot has the metadata, then a record of a Table.
	table Table
	// sweepPosition is where Sweep continues.
	sweepPosition   handle
	prefetchHandles []handle
}

// HashedKey is a key with its hash, for several look-ups. The hash differs between processes.
type HashedKey struct {
	Bytes []byte
	Hash  uint64
}

// HashKey returns key with its hash.
func HashKey(key []byte) HashedKey { return HashedKey{key, maphash.Bytes(indexSeed, key)} }

func (t *MutableTable[M]) locateSegment(hash uint64) (s *segment, keyHash uint32) {
	return &t.table.segments[hash%segmentCount], shortenHash(hash)
}

// Handle identifies a slot of a MutableTable until that is freed.
type Handle uint32

// MutableRecord refers to a slot of a MutableTable. Key and Value must not be modified. The table's methods accept it
// only until the next insertion or deletion.
type MutableRecord[M any] struct {
	Metadata   *M
	Key, Value []byte
	Handle     Handle
	slot       []byte
	segment    *segment
	position   int
}

// GetSizeBytes returns the memory that the record occupies.
func (r *MutableRecord[M]) GetSizeBytes() int { return len(r.slot) + indexBytesPerRecord }

func getMetadataBytes[M any]() int {
	var metadata M
	return int(unsafe.Sizeof(metadata))
}

// getMetadata relies on slots being aligned to sizeClassBytes.
func getMetadata[M any](slot []byte) *M { return (*M)(unsafe.Pointer(unsafe.SliceData(slot))) }

// parseSlot panics with platform.ErrDamagedMemory unless the record matches its checksum.
func (r *MutableRecord[M]) parseSlot(h handle, slot []byte) {
	r.Metadata, r.Handle, r.slot = getMetadata[M](slot), Handle(h), slot
	_, r.Key, r.Value, _ = parseRecord(slot[getMetadataBytes[M]():])
}

func (r *MutableRecord[M]) writeSlot(key, value []byte) {
	record := append(append(appendHeader(r.slot[getMetadataBytes[M]():][:0], key, value), key...), value...)
	binary.LittleEndian.PutUint32(record[len(record):][:checksumBytes], uint32(xxh3.Hash(record)))
	valueStart := len(record) - len(value)
	r.Key, r.Value = record[valueStart-len(key):valueStart], slices.Clip(record[valueStart:])
}

func getSlotBytes[M any](key, value []byte) int {
	var buffer [2 * binary.MaxVarintLen32]byte
	return getMetadataBytes[M]() + len(appendHeader(buffer[:0], key, value)) + len(key) + len(value) + checksumBytes
}

// TrySetValue replaces the value in place, and reports whether it fits into the slot. value may be part of the record.
func (r *MutableRecord[M]) TrySetValue(value []byte) bool {
	if len(value) > len(r.Value) && getSlotBytes[M](r.Key, value) > len(r.slot) {
		return false
	}
	key := r.Key
	if protowire.SizeVarint(uint64(len(value))) != protowire.SizeVarint(uint64(len(r.Value))) {
		// The header changes its size, so writing it and moving the key overwrite bytes that are yet to be copied.
		key, value = bytes.Clone(key), bytes.Clone(value)
	}
	r.writeSlot(key, value)
	return true
}

// Find sets record to the record of key, and reports whether there is one.
func (t *MutableTable[M]) Find(key HashedKey, record *MutableRecord[M]) bool {
	s, keyHash := t.locateSegment(key.Hash)
	if len(s.entries) == 0 {
		return false
	}
	for position := s.getHome(keyHash); s.entries[position] != 0; position = s.getNext(position) {
		if entry := s.entries[position]; getKeyHash(entry) == keyHash {
			record.parseSlot(handle(entry), t.table.records.getRecord(handle(entry)))
			if bytes.Equal(record.Key, key.Bytes) {
				record.segment, record.position = s, position
				return true
			}
		}
	}
	return false
}

// Insert adds key, which must be absent, with zero metadata, and sets record to the result.
func (t *MutableTable[M]) Insert(key HashedKey, value []byte, record *MutableRecord[M]) {
	s, keyHash := t.locateSegment(key.Hash)
	s.count++
	t.table.count++
	if s.count*5 > len(s.entries)*4 {
		s.resizeIndex(max(8, s.count*7/4))
	}
	record.segment, record.position = s, s.getHome(keyHash)
	for s.entries[record.position] != 0 {
		record.position = s.getNext(record.position)
	}
	s.entries[record.position] = newEntry(keyHash, 0)
	t.allocateSlot(record, key.Bytes, value)
}

// Move gives the record a new slot with value and zero metadata. The previous slot stays as it is until Free.
func (t *MutableTable[M]) Move(record *MutableRecord[M], value []byte) {
	t.allocateSlot(record, record.Key, value)
}

func (t *MutableTable[M]) allocateSlot(record *MutableRecord[M], key, value []byte) {
	h, _ := t.table.records.allocateRecord(getSlotBytes[M](key, value))
	record.Handle, record.slot = Handle(h), t.table.records.getRecord(h)
	record.Metadata = getMetadata[M](record.slot)
	clear(record.slot[:getMetadataBytes[M]()])
	record.writeSlot(key, value)
	entry := &record.segment.entries[record.position]
	*entry = newEntry(getKeyHash(*entry), h)
	t.table.liveBytes += record.GetSizeBytes()
}

// Delete removes the record and frees its slot.
func (t *MutableTable[M]) Delete(record *MutableRecord[M]) {
	record.segment.removeEntry(record.position)
	t.table.count--
	t.Free(record.Handle)
}

// Free releases a slot that a record has left by Move.
func (t *MutableTable[M]) Free(h Handle) {
	t.table.liveBytes -= len(t.table.records.getRecord(handle(h))) + indexBytesPerRecord
	t.table.records.retireRecord(handle(h))
	t.table.records.reclaimSlots(1)
}

// GetSizeBytes returns the memory of all records, and of the slots that wait for Free.
func (t *MutableTable[M]) GetSizeBytes() int { return t.table.liveBytes }

// GetChunkCount returns the number of allocations, each of 64 KiB or for one record above 4 KiB.
func (t *MutableTable[M]) GetChunkCount() int {
	return len(t.table.records.chunks) - len(t.table.records.unusedChunks)
}

// Sweep returns the metadata and the handle of the next slot in a cyclic order, which includes the slots that wait for
// Free and depends only on the preceding calls. GetSizeBytes must not be zero.
func (t *MutableTable[M]) Sweep() (*M, Handle) {
	chunks := t.table.records.chunks
	chunkIndex, slot := t.sweepPosition.getPosition()
	for ; ; chunkIndex, slot = chunkIndex+1, 0 {
		chunkIndex %= len(chunks)
		c := &chunks[chunkIndex]
		for ; slot/64 < len(c.live); slot = (slot/64 + 1) * 64 {
			if word := c.live[slot/64] >> (slot % 64); word != 0 {
				slot += bits.TrailingZeros64(word)
				h := handle(chunkIndex<<slotBits | slot)
				t.sweepPosition = h + 1
				return getMetadata[M](c.getSlot(slot)), Handle(h)
			}
		}
	}
}

// GetKey returns the key in a slot.
func (t *MutableTable[M]) GetKey(h Handle) []byte {
	_, key, _ := SlotView[M]{t.table.records.chunks}.ReadSlot(h)
	if key == nil {
		panic(newDamageError(t.table.records.getRecord(handle(h))))
	}
	return key
}

// Prefetch loads the records of keys into the processor's cache.
func (t *MutableTable[M]) Prefetch(keys []HashedKey) {
	for i := range keys {
		if s, keyHash := t.locateSegment(keys[i].Hash); len(s.entries) > 0 {
			run := s.entries[s.getHome(keyHash):]
			PrefetchSlice(run[:min(len(run), 4)])
		}
	}
	handles := t.prefetchHandles[:0]
	for i := range keys {
		s, keyHash := t.locateSegment(keys[i].Hash)
		for position := s.getHome(keyHash); s.count > 0 && s.entries[position] != 0; position = s.getNext(position) {
			if entry := s.entries[position]; getKeyHash(entry) == keyHash {
				handles = append(handles, handle(entry))
				break
			}
		}
	}
	// This loop has no unpredictable branch, so the processor overlaps its reads of the chunks.
	for _, h := range handles {
		PrefetchSlice(t.table.records.getRecord(h))
	}
	t.prefetchHandles = handles
}

// ScanPart is like Table.ScanPart. It returns the number of records in the part.
func (t *MutableTable[M]) ScanPart(part int, visit func(*MutableRecord[M])) int {
	var handles []handle
	for _, entry := range t.table.segments[part/partsPerSegment].entries {
		if entry != 0 && getSegmentPart(getKeyHash(entry)) == part%partsPerSegment {
			handles = append(handles, handle(entry))
			PrefetchSlice(t.table.records.getRecord(handle(entry)))
		}
	}
	var record MutableRecord[M]
	for _, h := range handles {
		record.parseSlot(h, t.table.records.getRecord(h))
		visit(&record)
	}
	return len(handles)
}

// GetPart returns the part in which ScanPart visits key.
func GetPart(key []byte) int {
	fullHash := HashKey(key).Hash
	return int(fullHash%segmentCount*partsPerSegment) + getSegmentPart(shortenHash(fullHash))
}

// SlotView lets another goroutine read slots of a MutableTable that are neither modified nor freed meanwhile.
type SlotView[M any] struct{ chunks []chunk }

// ViewSlots returns a view of the slots that exist now.
func (t *MutableTable[M]) ViewSlots() SlotView[M] {
	return SlotView[M]{slices.Clone(t.table.records.chunks)}
}

func (v SlotView[M]) getSlot(h Handle) []byte {
	chunkIndex, slot := handle(h).getPosition()
	return v.chunks[chunkIndex].getSlot(slot)
}

// PrefetchSlots loads slots into the processor's cache.
func (v SlotView[M]) PrefetchSlots(handles []Handle) {
	for _, h := range handles {
		PrefetchSlice(v.getSlot(h))
	}
}

// ReadSlot returns the content of a slot. key is nil if the record does not match its checksum.
func (v SlotView[M]) ReadSlot(h Handle) (metadata *M, key, value []byte) {
	slot := v.getSlot(h)
	_, key, value, _ = tryParseRecord(slot[getMetadataBytes[M]():])
	return getMetadata[M](slot), key, value
}
