package memory

import (
	"fmt"
	"math/bits"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	minPointerSlots = 16
	// A map does not shrink below keptPointerSlots, because it may be filled and emptied by every log entry.
	keptPointerSlots = 2048
)

// PointerMap maps numbers to pointers by linear probing. Unlike Go's map it can be prefetched, usually reads one cache
// line, and shrinks after a burst. Its hash has no seed, so clients must not be able to choose the keys. The zero
// value is empty.
type PointerMap[T any] struct {
	// slots has a power of two as its length, and is at most half full.
	slots []pointerSlot[T]
	count int
	// sweepPosition is the last slot that Sweep has visited.
	sweepPosition int
}

type pointerSlot[T any] struct {
	// keyCopy reveals a flipped bit in key, which would otherwise hide the value.
	key, keyCopy uint64
	value        *T
}

var errDamagedPointerSlot = fmt.Errorf("%w: a key in a map differs from its copy", platform.ErrDamagedMemory)

// getKey panics with platform.ErrDamagedMemory if the key is damaged.
func (s *pointerSlot[T]) getKey() uint64 {
	if s.key != s.keyCopy {
		panic(errDamagedPointerSlot)
	}
	return s.key
}

func (m *PointerMap[T]) getHome(key uint64) int {
	home, _ := bits.Mul64((key^key>>12)*0x9e3779b97f4a7c15, uint64(len(m.slots)))
	return int(home)
}

func (m *PointerMap[T]) getNext(position int) int { return (position + 1) & (len(m.slots) - 1) }

// findSlot returns the position of key, or that of the unused slot that ends its probe run.
func (m *PointerMap[T]) findSlot(key uint64) int {
	position := m.getHome(key)
	for m.slots[position].value != nil && m.slots[position].getKey() != key {
		position = m.getNext(position)
	}
	return position
}

// Get returns the value of key, or nil.
func (m *PointerMap[T]) Get(key uint64) *T {
	if len(m.slots) == 0 {
		return nil
	}
	return m.slots[m.findSlot(key)].value
}

// Insert adds a key that is absent. value must not be nil.
func (m *PointerMap[T]) Insert(key uint64, value *T) {
	m.count++
	if m.count*2 > len(m.slots) {
		m.resizeSlots(max(minPointerSlots, 2*len(m.slots)))
	}
	m.slots[m.findSlot(key)] = pointerSlot[T]{key, key, value}
}

// Delete removes a key that is present.
func (m *PointerMap[T]) Delete(key uint64) {
	gap := m.findSlot(key)
	for position := m.getNext(gap); m.slots[position].value != nil; position = m.getNext(position) {
		if canMoveBack(gap, position, m.getHome(m.slots[position].getKey())) {
			m.slots[gap] = m.slots[position]
			gap = position
		}
	}
	m.slots[gap] = pointerSlot[T]{}
	m.count--
	if len(m.slots) > keptPointerSlots && m.count*32 < len(m.slots) {
		m.resizeSlots(len(m.slots) / 2)
	}
}

func (m *PointerMap[T]) resizeSlots(size int) {
	previous := m.slots
	m.slots = make([]pointerSlot[T], size)
	for _, slot := range previous {
		if slot.value != nil {
			m.slots[m.findSlot(slot.getKey())] = slot
		}
	}
}

// GetRegion returns the memory that a use of key reads.
func (m *PointerMap[T]) GetRegion(key uint64) (region Region) {
	if len(m.slots) > 0 {
		run := m.slots[m.getHome(key):]
		region = GetSliceRegion(run[:min(len(run), 3)])
	}
	return region
}

// GetCount returns the number of keys.
func (m *PointerMap[T]) GetCount() int { return m.count }

// Sweep appends the next valueCount values in a rotation through the map, or all of them.
func (m *PointerMap[T]) Sweep(values []*T, valueCount int) []*T {
	for length := len(values) + min(valueCount, m.count); len(values) < length; {
		m.sweepPosition = m.getNext(m.sweepPosition)
		if value := m.slots[m.sweepPosition].value; value != nil {
			values = append(values, value)
		}
	}
	return values
}
