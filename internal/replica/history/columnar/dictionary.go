package columnar

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

const minSlotCount = 256

// stringList stores byte strings contiguously.
type stringList struct {
	contents []byte
	// offsets has the start of each string and the end of the last one. It is empty in an unused list.
	offsets []int
}

func (l *stringList) getCount() int { return max(len(l.offsets)-1, 0) }

func (l *stringList) getString(index int) []byte {
	return l.contents[l.offsets[index]:l.offsets[index+1]]
}

func (l *stringList) appendEncoding(target []byte) []byte {
	target = binary.AppendUvarint(target, uint64(l.getCount()))
	for index := range l.getCount() {
		target = binary.AppendUvarint(target, uint64(len(l.getString(index))))
	}
	return append(target, l.contents...)
}

// parseEncoding makes the list alias source.
func (l *stringList) parseEncoding(source *byteReader) {
	l.offsets = append(l.offsets[:0], 0)
	end := 0
	for range source.readCount(len(source.remaining)) {
		end += source.readCount(len(source.remaining))
		l.offsets = append(l.offsets, end)
	}
	l.contents = source.readBytes(end)
}

// dictionary numbers distinct byte strings. Unlike a map, it allocates nothing per string.
type dictionary struct {
	stringList
	// slots is a hash table with linear probing. Its length is a power of two.
	slots []dictionarySlot
}

// dictionarySlot is empty if number, which is the string's index plus 1, is 0.
type dictionarySlot struct{ hash, number uint32 }

// internString returns the index of text, and copies it if it is new.
func (d *dictionary) internString(text []byte) int {
	if 2*len(d.offsets) >= len(d.slots) {
		d.growSlots()
	}
	slot, hash := d.findSlot(text)
	if slot.number == 0 {
		*slot = dictionarySlot{hash: hash, number: uint32(len(d.offsets))}
		d.contents = append(d.contents, text...)
		d.offsets = append(d.offsets, len(d.contents))
	}
	return int(slot.number - 1)
}

// findSlot returns the slot that has text, or else the empty one that would get it.
func (d *dictionary) findSlot(text []byte) (slot *dictionarySlot, hash uint32) {
	hash = uint32(xxh3.Hash(text))
	for probe := int(hash); ; probe++ {
		slot = &d.slots[probe&(len(d.slots)-1)]
		if slot.number == 0 || slot.hash == hash && bytes.Equal(d.getString(int(slot.number-1)), text) {
			return slot, hash
		}
	}
}

// truncateStrings removes the strings with an index of count or more. They go in reverse order of their insertion, so
// no other string's probe sequence passes their slots.
func (d *dictionary) truncateStrings(count int) {
	for index := d.getCount() - 1; index >= count; index-- {
		slot, _ := d.findSlot(d.getString(index))
		*slot, d.contents, d.offsets = dictionarySlot{}, d.contents[:d.offsets[index]], d.offsets[:index+1]
	}
}

// growSlots inserts the strings in the order of their indexes, which truncateStrings relies on.
func (d *dictionary) growSlots() {
	if len(d.offsets) == 0 {
		d.offsets = append(d.offsets, 0)
	}
	d.slots = make([]dictionarySlot, max(2*len(d.slots), minSlotCount))
	for index := range d.getCount() {
		slot, hash := d.findSlot(d.getString(index))
		*slot = dictionarySlot{hash: hash, number: uint32(index + 1)}
	}
}

func (d *dictionary) clearStrings() {
	d.contents, d.offsets = d.contents[:0], append(d.offsets[:0], 0)
	clear(d.slots)
}
