package memory

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math/bits"

	"github.com/zeebo/xxh3"
)

const (
	// The index is split into segments that grow separately, so that no growth stalls the caller.
	segmentCount = 256
	// maxReclaimCount bounds the work of one ReclaimRecords after a long freeze.
	maxReclaimCount = 1 << 15
	// maxRecordBytes exceeds any record in memory. It keeps the sums of damaged lengths in Load from overflowing.
	maxRecordBytes = 1 << 40
	// Load sizes the index once it has read 1/presizeDivisor of the records, because their count may be damaged.
	presizeDivisor = 64
	loadBatchSize  = 32
)

// indexSeed differs between processes, so that clients cannot choose colliding keys. The order of the
// index is never observable.
var indexSeed = maphash.MakeSeed()

// Table maps byte strings to byte strings. The zero value is an empty table.
//
// A record is the uvarint lengths of key and value, then both. It is never modified: Put writes a new
// record and retires the old one. A value returned by Get is therefore valid until the next ReclaimRecords,
// and a frozen view needs only a copy of the liveness bitmaps.
type Table struct {
	records     slab
	segments    [segmentCount]segment
	count       int
	liveBytes   int
	hash        uint64
	freezeCount int
	prefetcher  prefetcher
}

// segment is an open-addressing hash table with linear probing. An entry is zero, or has a nonzero
// key hash in its upper half and a handle in its lower half. Its parity is even, so a damaged entry causes a panic with
// platform.ErrDamagedMemory instead of an absent key.
type segment struct {
	entries []uint64
	count   int
}

// entryParityShift is the position of an entry's parity bit, which is zero in every key hash.
const entryParityShift = 33

// shortenHash returns the key hash of an entry.
func shortenHash(fullHash uint64) uint32 { return uint32(fullHash&^(1<<entryParityShift)>>32) | 1 }

func newEntry(keyHash uint32, h handle) uint64 {
	entry := uint64(keyHash)<<32 | uint64(h)
	return entry | uint64(bits.OnesCount64(entry)&1)<<entryParityShift
}

// getKeyHash verifies the parity of a nonzero entry.
func getKeyHash(entry uint64) uint32 {
	if bits.OnesCount64(entry)&1 != 0 {
		panic(errDamagedIndex)
	}
	return shortenHash(entry)
}

func (s *segment) getHome(keyHash uint32) int {
	return int(uint64(keyHash) * uint64(len(s.entries)) >> 32)
}

func (s *segment) getNext(position int) int {
	position++
	if position == len(s.entries) {
		return 0
	}
	return position
}

func (s *segment) insertEntry(entry uint64) {
	position := s.getHome(getKeyHash(entry))
	for s.entries[position] != 0 {
		position = s.getNext(position)
	}
	s.entries[position] = entry
}

func (s *segment) resizeIndex(size int) {
	previous := s.entries
	s.entries = allocateEntries[uint64](size)
	for _, entry := range previous {
		if entry != 0 {
			s.insertEntry(entry)
		}
	}
}

// removeEntry clears a position and moves later entries of its probe run back over the gap.
func (s *segment) removeEntry(gap int) {
	for position := s.getNext(gap); s.entries[position] != 0; position = s.getNext(position) {
		if canMoveBack(gap, position, s.getHome(getKeyHash(s.entries[position]))) {
			s.entries[gap] = s.entries[position]
			gap = position
		}
	}
	s.entries[gap] = 0
	s.count--
}

// lookup is the result of probing the index for a key.
type lookup struct {
	segment  *segment
	keyHash  uint32
	position int
	// record is nil if the key is absent.
	record, value []byte
	recordHash    uint64
}

func (t *Table) locateSegment(key []byte) (s *segment, keyHash uint32) {
	fullHash := maphash.Bytes(indexSeed, key)
	return &t.segments[fullHash%segmentCount], shortenHash(fullHash)
}

func (t *Table) findRecord(key []byte) lookup {
	var found lookup
	found.segment, found.keyHash = t.locateSegment(key)
	s := found.segment
	if len(s.entries) == 0 {
		return found
	}
	for position := s.getHome(found.keyHash); s.entries[position] != 0; position = s.getNext(position) {
		if entry := s.entries[position]; getKeyHash(entry) == found.keyHash {
			record, storedKey, value, hash := parseRecord(t.records.getRecord(handle(entry)))
			if bytes.Equal(storedKey, key) {
				found.position, found.record, found.value, found.recordHash = position, record, value, hash
				break
			}
		}
	}
	return found
}

// Get returns the value of key, which the caller must not modify.
func (t *Table) Get(key []byte) (value []byte, exists bool) {
	if t.count == 0 {
		return nil, false
	}
	found := t.findRecord(key)
	return found.value, found.record != nil
}

func appendHeader(buffer, key, value []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(key))), uint64(len(value)))
}

// Put copies key and value into the table.
func (t *Table) Put(key, value []byte) {
	var buffer [2 * binary.MaxVarintLen32]byte
	header := appendHeader(buffer[:0], key, value)
	h, slot := t.records.allocateRecord(len(header) + len(key) + len(value) + checksumBytes)
	record := slot[:len(slot)-checksumBytes]
	copy(record, header)
	copy(record[len(header):], key)
	copy(record[len(header)+len(key):], value)
	hash := xxh3.Hash(record)
	binary.LittleEndian.PutUint32(slot[len(record):], uint32(hash))
	t.hash += hash
	t.liveBytes += len(record)

	found := t.findRecord(key)
	s, entry := found.segment, newEntry(found.keyHash, h)
	if found.record != nil {
		t.retireRecord(found)
		s.entries[found.position] = entry
		return
	}
	s.count++
	if s.count*5 > len(s.entries)*4 {
		s.resizeIndex(max(8, s.count*7/4))
	}
	s.insertEntry(entry)
	t.count++
}

// Delete removes key if it exists.
func (t *Table) Delete(key []byte) {
	found := t.findRecord(key)
	if found.record == nil {
		return
	}
	t.retireRecord(found)
	s := found.segment
	s.removeEntry(found.position)
	t.count--
	if len(s.entries) > 256 && s.count*8 < len(s.entries) {
		s.resizeIndex(len(s.entries) / 2)
	}
}

func (t *Table) retireRecord(found lookup) {
	t.hash -= found.recordHash
	t.liveBytes -= len(found.record)
	t.records.retireRecord(handle(found.segment.entries[found.position]))
}

// ReclaimRecords invalidates the values that were replaced or deleted, unless a frozen view needs them.
func (t *Table) ReclaimRecords() {
	if t.freezeCount == 0 {
		t.records.reclaimSlots(maxReclaimCount)
	}
}

// GetCount returns the number of keys.
func (t *Table) GetCount() int { return t.count }

// GetLiveByteCount returns the size of the current records.
func (t *Table) GetLiveByteCount() int { return t.liveBytes }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (t *Table) GetHash() uint64 { return t.hash }

// FreezeContent implements Container.
func (t *Table) FreezeContent() View {
	t.freezeCount++
	return &slabView{func() { t.freezeCount-- }, t.records.copyLiveChunks(), t.count, func(slot []byte) []byte {
		record, _, _, _ := tryParseRecord(slot)
		return record
	}}
}

// Load implements Container.
func (t *Table) Load(reader *bufio.Reader) error {
	count, err := readUvarint(reader)
	totalCount := count
	// Records are read in batches, so that their positions in the index can be prefetched.
	var buffer []byte
	var lengths [][2]int
	for ; err == nil && count > 0; count-- {
		if totalCount-count == totalCount/presizeDivisor {
			t.growIndex(int(totalCount))
		}
		var keyLength, valueLength uint64
		keyLength, err = readUvarint(reader)
		if err != nil {
			break
		}
		valueLength, err = readUvarint(reader)
		if err != nil {
			break
		}
		if keyLength > maxRecordBytes || valueLength > maxRecordBytes {
			return fmt.Errorf("%w: a record has a key of %d bytes and a value of %d bytes", ErrMalformed, keyLength,
				valueLength)
		}
		start, size := len(buffer), int(keyLength+valueLength)
		var content []byte
		content, err = readBytes(reader, size)
		if err != nil {
			break
		}
		buffer, lengths = append(buffer, content...), append(lengths, [2]int{int(keyLength), size})
		t.AddPrefetch(buffer[start:][:keyLength])
		if len(lengths) == loadBatchSize || count == 1 {
			t.Prefetch()
			for remaining, i := buffer, 0; i < len(lengths); remaining, i = remaining[lengths[i][1]:], i+1 {
				t.Put(remaining[:lengths[i][0]], remaining[lengths[i][0]:lengths[i][1]])
			}
			buffer, lengths = buffer[:0], lengths[:0]
		}
	}
	return err
}

// growIndex sizes the segments for keyCount keys.
func (t *Table) growIndex(keyCount int) {
	size := keyCount / segmentCount * 3 / 2
	for i := range t.segments {
		if s := &t.segments[i]; size > max(8, len(s.entries)) {
			s.resizeIndex(size)
		}
	}
}
