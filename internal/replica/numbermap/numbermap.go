// Package numbermap provides a map for keys that come from a sequence and are in use for a short time.
package numbermap

const (
	minSlotCount = 64
	maxSlotCount = 1 << 16
)

// Map keeps neighboring keys in neighboring slots, where Go's map would scatter them and miss the processor's
// cache on each. A key whose slot is taken goes to an ordinary map. The zero value is empty.
type Map[V any] struct {
	slots    []slot[V]
	overflow map[uint64]*V
	count    int
}

type slot[V any] struct {
	key   uint64
	value *V
	// overflowCount is the number of keys of this slot that are in Map.overflow.
	overflowCount int
}

// getSlot lets the top 12 bits of a key name one of several sequences.
func (m *Map[V]) getSlot(key uint64) *slot[V] {
	return &m.slots[(key+key>>52*40503)&uint64(len(m.slots)-1)]
}

// Len returns the number of keys.
func (m *Map[V]) Len() int { return m.count }

// Get returns the value of key, or nil.
func (m *Map[V]) Get(key uint64) *V {
	if m.count == 0 {
		return nil
	}
	s := m.getSlot(key)
	if s.key == key && s.value != nil {
		return s.value
	}
	if s.overflowCount > 0 {
		return m.overflow[key]
	}
	return nil
}

// Put sets the value of key, which must not be nil.
func (m *Map[V]) Put(key uint64, value *V) {
	m.Delete(key)
	if m.count*8 >= len(m.slots) && len(m.slots) < maxSlotCount {
		m.growSlots()
	}
	m.count++
	m.insertValue(key, value)
}

func (m *Map[V]) insertValue(key uint64, value *V) {
	if s := m.getSlot(key); s.value == nil {
		s.key, s.value = key, value
	} else {
		s.overflowCount++
		m.overflow[key] = value
	}
}

func (m *Map[V]) growSlots() {
	slots, overflow := m.slots, m.overflow
	m.slots, m.overflow = make([]slot[V], max(minSlotCount, 2*len(slots))), map[uint64]*V{}
	for _, s := range slots {
		if s.value != nil {
			m.insertValue(s.key, s.value)
		}
	}
	// The order decides only where a key is kept.
	for key, value := range overflow {
		m.insertValue(key, value)
	}
}

// Delete removes key if it exists.
func (m *Map[V]) Delete(key uint64) {
	if m.Get(key) == nil {
		return
	}
	m.count--
	if s := m.getSlot(key); s.key == key && s.value != nil {
		s.value = nil
	} else {
		s.overflowCount--
		delete(m.overflow, key)
	}
}
