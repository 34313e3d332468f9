package compact

import (
	"hash/maphash"
	"runtime"
	"slices"
	"unsafe"
)

const (
	// MaxStringBytes limits the length of a stored string.
	MaxStringBytes = 1<<15 - 1
	textPageBytes  = 1 << 16
)

// StringList is an append-only list of strings with 8 bytes of overhead each. The zero value is
// empty. Like a Vector, a copy is a snapshot.
type StringList struct {
	// Bytes in pages are written once, which lets Get return them without a copy.
	pages     []*[textPageBytes]byte
	usedBytes int // In the last page.
	locations Vector[stringLocation]
}

type stringLocation struct {
	page           uint32
	offset, length uint16
}

// Append adds a copy of text, which has at most MaxStringBytes, and returns its index.
func (l *StringList) Append(text string) int {
	if len(text) > MaxStringBytes {
		panic("compact: a string exceeds MaxStringBytes")
	}
	if len(l.pages) == 0 || l.usedBytes+len(text) >= textPageBytes {
		l.pages, l.usedBytes = append(l.pages, new([textPageBytes]byte)), 0
	}
	page, offset := len(l.pages)-1, l.usedBytes
	l.usedBytes += copy(l.pages[page][offset:], text)
	return l.locations.Append(stringLocation{uint32(page), uint16(offset), uint16(len(text))})
}

// Get returns the string at index.
func (l *StringList) Get(index int) string {
	location := l.locations.Get(index)
	return unsafe.String(&l.pages[location.page][location.offset], location.length)
}

// Len returns the number of strings.
func (l *StringList) Len() int { return l.locations.Len() }

var hashSeed = maphash.MakeSeed()

// StringTable numbers distinct strings from 0 in the order of insertion. The zero value is empty.
// Concurrent calls are safe while none of them is Insert.
type StringTable struct {
	list StringList
	// slots is an open-addressing table with linear probing, at most three quarters full. Its length
	// is a power of two.
	slots []tableSlot
}

type tableSlot struct {
	hash         uint32
	indexPlusOne uint32 // Zero marks an empty slot.
}

// Find returns the index of text, if it was inserted.
func (t *StringTable) Find(text string) (index int, found bool) {
	if len(t.slots) == 0 {
		return -1, false
	}
	slot, _ := t.findSlot(text)
	return int(slot.indexPlusOne) - 1, slot.indexPlusOne != 0
}

// FindAll returns the index of each of texts, or -1. In a large table it is several times faster than Find: each loop
// takes one step for all texts, so the CPU overlaps their cache misses.
func (t *StringTable) FindAll(texts []string) []int {
	indexes := slices.Repeat([]int{-1}, len(texts))
	if len(t.slots) == 0 {
		return indexes
	}
	type search struct {
		hash     uint32
		slot     tableSlot
		location stringLocation
	}
	searches, mask := make([]search, len(texts)), uint32(len(t.slots)-1)
	for position, text := range texts {
		searches[position].hash = uint32(maphash.String(hashSeed, text))
	}
	for position := range searches {
		searches[position].slot = t.slots[searches[position].hash&mask]
	}
	for position := range searches {
		s := &searches[position]
		for next := s.hash + 1; s.slot.indexPlusOne != 0 && s.slot.hash != s.hash; next++ {
			s.slot = t.slots[next&mask]
		}
		// Without a slot of that hash, the comparison with the first string fails.
		indexes[position] = max(int(s.slot.indexPlusOne)-1, 0)
	}
	for position, index := range indexes {
		searches[position].location = *t.list.locations.Get(index)
	}
	var sum byte
	for position := range searches {
		location := searches[position].location
		page := t.list.pages[location.page]
		sum += page[location.offset] + page[location.offset+location.length]
	}
	runtime.KeepAlive(sum) // The loop only loads the strings into the cache.
	for position, text := range texts {
		if t.Get(indexes[position]) != text {
			indexes[position], _ = t.Find(text)
		}
	}
	return indexes
}

// Insert returns the index of text and whether this call added it.
func (t *StringTable) Insert(text string) (index int, isNew bool) {
	if t.Len() >= len(t.slots)/4*3 {
		t.growSlots()
	}
	slot, hash := t.findSlot(text)
	isNew = slot.indexPlusOne == 0
	if isNew {
		*slot = tableSlot{hash, uint32(t.list.Append(text) + 1)}
	}
	return int(slot.indexPlusOne) - 1, isNew
}

// Get returns the string at index.
func (t *StringTable) Get(index int) string { return t.list.Get(index) }

// Len returns the number of strings.
func (t *StringTable) Len() int { return t.list.Len() }

// GetSnapshot returns the strings inserted so far. The list can be read during later insertions.
func (t *StringTable) GetSnapshot() StringList { return t.list }

// findSlot returns the slot of text, or the empty slot where it belongs.
func (t *StringTable) findSlot(text string) (slot *tableSlot, hash uint32) {
	hash = uint32(maphash.String(hashSeed, text))
	for position := hash; ; position++ {
		slot = &t.slots[position&uint32(len(t.slots)-1)]
		if slot.indexPlusOne == 0 || slot.hash == hash && t.Get(int(slot.indexPlusOne)-1) == text {
			return slot, hash
		}
	}
}

func (t *StringTable) growSlots() {
	slots := make([]tableSlot, max(16, 2*len(t.slots)))
	mask := uint32(len(slots) - 1)
	for _, slot := range t.slots {
		if slot.indexPlusOne == 0 {
			continue
		}
		position := slot.hash & mask
		for slots[position].indexPlusOne != 0 {
			position = (position + 1) & mask
		}
		slots[position] = slot
	}
	t.slots = slots
}
