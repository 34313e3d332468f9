// Package flatmap provides a map for keys that are in use for milliseconds.
//
// A Go map keeps the size of its largest backlog and needs three dependent loads per look-up, so a stage that has just
// been woken misses the processor's cache on each (journal/scheduling-stage.md). This one needs one load, and shrinks.
package flatmap

import (
	"math/bits"
	"slices"
)

const (
	// minSlotCount keeps the usual variation of the load from resizing the map.
	minSlotCount = 1024
	// The map grows at minSlotsPerKey, and shrinks at maxSlotsPerKey.
	minSlotsPerKey = 2
	maxSlotsPerKey = 32
)

// Map uses linear probing. The caller passes the same hash with equal keys, and must keep clients from predicting its
// top bits. The zero value is empty.
type Map[K comparable, V any] struct {
	slots []slot[K, V]
	count int
}

type slot[K comparable, V any] struct {
	hash  uint64
	key   K
	value *V
}

// HashNumber returns the hash of a key that clients cannot choose.
func HashNumber(number uint64) uint64 { return number * 0x9e3779b97f4a7c15 }

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return m.count }

func (m *Map[K, V]) getFirstIndex(hash uint64) int {
	index, _ := bits.Mul64(hash, uint64(len(m.slots)))
	return int(index)
}

// findIndex returns the slot of key, or the empty slot at which its probe sequence ends.
func (m *Map[K, V]) findIndex(hash uint64, key K) int {
	for index := m.getFirstIndex(hash); ; index = (index + 1) & (len(m.slots) - 1) {
		if s := &m.slots[index]; s.value == nil || (s.hash == hash && s.key == key) {
			return index
		}
	}
}

// Get returns the value of key, or nil.
func (m *Map[K, V]) Get(hash uint64, key K) *V {
	if m.count == 0 {
		return nil
	}
	return m.slots[m.findIndex(hash, key)].value
}

// GuessValue returns the probable value of a key with hash, for a prefetch. No branch depends on its load, so the cache
// misses of successive calls overlap.
func (m *Map[K, V]) GuessValue(hash uint64) *V {
	if m.count == 0 {
		return nil
	}
	return m.slots[m.getFirstIndex(hash)].value
}

// Put sets the value of key, which must not be nil, and returns the previous one or nil.
func (m *Map[K, V]) Put(hash uint64, key K, value *V) (previous *V) {
	if m.count*minSlotsPerKey >= len(m.slots) {
		m.resizeSlots(max(minSlotCount, 2*len(m.slots)))
	}
	s := &m.slots[m.findIndex(hash, key)]
	previous, *s = s.value, slot[K, V]{hash, key, value}
	if previous == nil {
		m.count++
	}
	return previous
}

// Delete removes key, and returns its value or nil.
func (m *Map[K, V]) Delete(hash uint64, key K) *V {
	if m.count == 0 {
		return nil
	}
	gap, mask := m.findIndex(hash, key), len(m.slots)-1
	value := m.slots[gap].value
	if value == nil {
		return nil
	}
	// A later key moves into the gap if its probe sequence passes it.
	for index := (gap + 1) & mask; m.slots[index].value != nil; index = (index + 1) & mask {
		if (index-m.getFirstIndex(m.slots[index].hash))&mask >= (index-gap)&mask {
			m.slots[gap], gap = m.slots[index], index
		}
	}
	m.slots[gap] = slot[K, V]{}
	m.count--
	if len(m.slots) > minSlotCount && m.count*maxSlotsPerKey < len(m.slots) {
		m.resizeSlots(len(m.slots) / 2)
	}
	return value
}

func (m *Map[K, V]) resizeSlots(slotCount int) {
	previous := m.slots
	m.slots = make([]slot[K, V], slotCount)
	for _, s := range previous {
		if s.value != nil {
			m.slots[m.findIndex(s.hash, s.key)] = s
		}
	}
}

// ContainsFunc reports whether any value satisfies matches.
func (m *Map[K, V]) ContainsFunc(matches func(*V) bool) bool {
	return slices.ContainsFunc(m.slots, func(s slot[K, V]) bool { return s.value != nil && matches(s.value) })
}

// VisitValues yields the values in an order that depends on the hashes. yield must not modify the map.
func (m *Map[K, V]) VisitValues(yield func(*V) bool) {
	for _, s := range m.slots {
		if s.value != nil && !yield(s.value) {
			return
		}
	}
}
