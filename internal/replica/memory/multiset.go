package memory

import (
	"hash/maphash"

	"github.com/zeebo/xxh3"
)

// Multiset counts byte strings without storing them. It identifies each by two hashes of together 119 bits, one of
// which has a secret seed. It is for derived data, and has no dump. The zero value is empty.
type Multiset struct {
	// An entry has the public hash, the seeded hash and the count.
	entries hashIndex[[4]uint64]
	hash    uint64
}

func (m *Multiset) findEntry(element []byte) (added [4]uint64, s *indexSegment[[4]uint64], position int) {
	added = [4]uint64{xxh3.Hash(element), maphash.Bytes(indexSeed, element) & payloadMask}
	s, position = m.entries.findEntry(added[0], func(payload uint64) bool { return payload == added[1] })
	return added, s, position
}

// Add adds delta to the count of element, and returns the new count.
func (m *Multiset) Add(element []byte, delta int) (count int) {
	added, s, position := m.findEntry(element)
	m.hash += uint64(delta) * added[0]
	if s == nil {
		added[2] = uint64(delta)
		m.entries.insertEntry(added)
		return delta
	}
	entry := &s.entries[position]
	count = int(entry[2]) + delta
	if count == 0 {
		m.entries.removeEntry(s, position)
	} else {
		entry[2] = uint64(count)
		sealEntry(entry)
	}
	return count
}

// Contains reports whether the count of element is not zero.
func (m *Multiset) Contains(element []byte) bool {
	_, s, _ := m.findEntry(element)
	return s != nil
}

// GetRegion returns the memory that has the count of element.
func (m *Multiset) GetRegion(element []byte) Region { return m.entries.getRegion(xxh3.Hash(element)) }

// GetCount returns the number of distinct elements.
func (m *Multiset) GetCount() int { return m.entries.count }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (m *Multiset) GetHash() uint64 { return m.hash }
