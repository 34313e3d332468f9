package wal

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// cacheBytes bounds the entries that stay in memory.
	cacheBytes = 16 << 20
	// cachedEntryOverheadBytes approximates the memory of a raftpb.Entry without its data.
	cachedEntryOverheadBytes = 128
	// protobufOverheadBytes is the most that Raft counts for an entry in addition to its data.
	protobufOverheadBytes = 30
)

// entryID identifies an entry.
type entryID struct{ index, term uint64 }

// location says where an entry is stored.
type location struct {
	term    uint64
	segment *segment
	// offset is the position of the entry's header in the concatenated sector payloads of segment.
	offset    uint32
	dataBytes uint32
	cached    *raftpb.Entry
}

func (l *location) getEndOffset() int64 {
	return int64(l.offset) + entryHeaderBytes + int64(l.dataBytes)
}

func (l *location) getMemoryBytes() int { return cachedEntryOverheadBytes + int(l.dataBytes) }

// entryIndex is the in-memory view of the log. locations[i] is the entry at base.index+1+i.
// Exactly the last cachedCount locations have a cached entry.
type entryIndex struct {
	base        entryID
	locations   []location
	cachedCount int
	cachedBytes int
	// endPosition is the end of the last record, on the scale of segment.startPosition.
	endPosition int64
}

func (x *entryIndex) getLastIndex() uint64 { return x.base.index + uint64(len(x.locations)) }

// getID requires base.index <= index <= getLastIndex().
func (x *entryIndex) getID(index uint64) entryID {
	if index == x.base.index {
		return x.base
	}
	return entryID{index: index, term: x.locations[index-x.base.index-1].term}
}

func (x *entryIndex) validateAppendIndex(index uint64) error {
	if index <= x.base.index || index > x.getLastIndex()+1 {
		return fmt.Errorf("entries start at index %d, expected %d to %d", index, x.base.index+1, x.getLastIndex()+1)
	}
	return nil
}

// getRange returns a prefix of [lo, hi) that is valid until the index changes.
func (x *entryIndex) getRange(lo, hi, maxBytes uint64) []location {
	locations := x.locations[lo-x.base.index-1 : hi-x.base.index-1]
	var totalBytes uint64
	for i := range locations {
		totalBytes += protobufOverheadBytes + uint64(locations[i].dataBytes)
		if totalBytes > maxBytes && i > 0 {
			return locations[:i]
		}
	}
	return locations
}

func (x *entryIndex) getBytesAfter(index uint64) int64 {
	index = max(index, x.base.index)
	if index >= x.getLastIndex() {
		return 0
	}
	next := &x.locations[index-x.base.index]
	offset := int64(next.offset)
	return x.endPosition - next.segment.startPosition - offset/sectorPayloadBytes*sectorBytes - offset%sectorPayloadBytes
}

// discardFrom removes the entries from index on.
func (x *entryIndex) discardFrom(index uint64) {
	if err := x.validateAppendIndex(index); err != nil {
		panic(fmt.Sprintf("wal: an Append replaces compacted entries: %v", err))
	}
	count := int(index - x.base.index - 1)
	x.removeFromCache(x.locations[count:])
	x.locations = x.locations[:count]
}

// discardThrough removes the entries up to index. It requires base.index <= index <= getLastIndex().
func (x *entryIndex) discardThrough(index uint64) {
	count := int(index - x.base.index)
	x.base = x.getID(index)
	x.removeFromCache(x.locations[:count])
	x.locations = x.locations[count:]
}

// addLocation appends a location, which must be cached unless the cache is empty.
func (x *entryIndex) addLocation(added location) {
	x.locations = append(x.locations, added)
	if added.cached != nil {
		x.cachedCount++
		x.cachedBytes += added.getMemoryBytes()
	}
	for x.cachedBytes > cacheBytes {
		x.removeFromCache(x.locations[len(x.locations)-x.cachedCount:][:1])
	}
}

func (x *entryIndex) removeFromCache(locations []location) {
	for i := len(locations) - 1; i >= 0 && locations[i].cached != nil; i-- {
		locations[i].cached = nil
		x.cachedCount--
		x.cachedBytes -= locations[i].getMemoryBytes()
	}
}
