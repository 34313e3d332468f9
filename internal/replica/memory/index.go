package memory

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Index is an unordered set of pairs of a key and a value of at most 55 bits. It is for derived data, and has neither
// a hash nor a dump. The zero value is empty.
type Index struct{ entries hashIndex[[2]uint64] }

// Insert adds a pair that is absent.
func (x *Index) Insert(key, value uint64) { x.entries.insertEntry([2]uint64{key, value}) }

// Reserve prepares the index for count pairs.
func (x *Index) Reserve(count int) { x.entries.reserveEntries(count) }

// Find returns a value of key. If accepts is not nil, it selects the value. It must not modify the index.
func (x *Index) Find(key uint64, accepts func(value uint64) bool) (value uint64, exists bool) {
	s, position := x.entries.findEntry(key, accepts)
	if s == nil {
		return 0, false
	}
	return s.entries[position][1] & payloadMask, true
}

func (x *Index) findPair(key, value uint64) (s *indexSegment[[2]uint64], position int) {
	s, position = x.entries.findEntry(key, func(found uint64) bool { return found == value })
	if s == nil {
		panic(fmt.Errorf("%w: the index lacks the value %d of key %#x", platform.ErrDamagedMemory, value, key))
	}
	return s, position
}

// Delete removes a pair that is present.
func (x *Index) Delete(key, value uint64) { x.entries.removeEntry(x.findPair(key, value)) }

// GetRegion returns the memory that a use of key reads.
func (x *Index) GetRegion(key uint64) Region { return x.entries.getRegion(key) }

// GetCount returns the number of pairs.
func (x *Index) GetCount() int { return x.entries.count }

// GetDirectoryRegion returns the memory that GetRegion reads.
func (x *Index) GetDirectoryRegion() Region { return GetRegion(&x.entries) }

// tryDelete removes a pair, and reports whether it was present.
func (x *Index) tryDelete(key, value uint64) bool {
	s, position := x.entries.findEntry(key, func(found uint64) bool { return found == value })
	if s != nil {
		x.entries.removeEntry(s, position)
	}
	return s != nil
}

// visitPairs is an iterator. Its order differs between processes.
func (x *Index) visitPairs(yield func(key, value uint64) bool) {
	for i := range x.entries.segments {
		for _, entry := range x.entries.segments[i].entries {
			verifyEntry(&entry)
			if entry[1] != 0 && !yield(entry[0], entry[1]&payloadMask) {
				return
			}
		}
	}
}
