package version2

import (
	"encoding/binary"
	"iter"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// orderedIndex is a memory.Set or a multimap.
type orderedIndex interface {
	Insert(memory.Item)
	Delete(memory.Item)
	SeekKey(key, minimumRank uint64) (memory.Item, bool)
}

// visitKey iterates over the items of index that have key, from minimumRank on. The caller may modify index meanwhile.
func visitKey(index orderedIndex, key, minimumRank uint64) iter.Seq[memory.Item] {
	return func(yield func(memory.Item) bool) {
		item, exists := index.SeekKey(key, minimumRank)
		for exists && yield(item) {
			item, exists = index.SeekKey(key, item.Rank+1)
		}
	}
}

// multimap is a memory.Set for items whose keys are hashes and mostly occur once. It has no order between keys.
type multimap struct {
	// heads maps each key to its least item. tails holds the other items.
	heads memory.Table
	tails memory.Set
}

type head struct {
	item    memory.Item
	hasTail bool
}

type headKey [8]byte

func (k *headKey) encodeKey(key uint64) []byte {
	binary.LittleEndian.PutUint64(k[:], key)
	return k[:]
}

func (m *multimap) getHead(key uint64) (h head, exists bool) {
	var buffer headKey
	value, exists := m.heads.Get(buffer.encodeKey(key))
	if !exists {
		return h, false
	}
	rank, rankLength := binary.Uvarint(value)
	itemValue, valueLength := binary.Uvarint(value[rankLength:])
	return head{memory.Item{Key: key, Rank: rank, Value: itemValue}, len(value) > rankLength+valueLength}, true
}

func (m *multimap) putHead(h head) {
	var key headKey
	var buffer [2*binary.MaxVarintLen64 + 1]byte
	value := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], h.item.Rank), h.item.Value)
	if h.hasTail {
		value = append(value, 1)
	}
	m.heads.Put(key.encodeKey(h.item.Key), value)
}

// Insert adds item if it is absent.
func (m *multimap) Insert(item memory.Item) {
	switch h, exists := m.getHead(item.Key); {
	case !exists:
		m.putHead(head{item, false})
	case item.Rank < h.item.Rank || item.Rank == h.item.Rank && item.Value < h.item.Value:
		m.tails.Insert(h.item)
		m.putHead(head{item, true})
	case item != h.item:
		m.tails.Insert(item)
		if !h.hasTail {
			m.putHead(head{h.item, true})
		}
	}
}

// Delete removes item if it is present.
func (m *multimap) Delete(item memory.Item) {
	h, exists := m.getHead(item.Key)
	if !exists {
		return
	}
	if !h.hasTail {
		if h.item == item {
			var key headKey
			m.heads.Delete(key.encodeKey(item.Key))
		}
		return
	}
	next := head{item: h.item}
	if h.item == item {
		next.item, _ = m.tails.SeekKey(item.Key, 0)
		item = next.item
	}
	m.tails.Delete(item)
	_, next.hasTail = m.tails.SeekKey(item.Key, 0)
	if next != h {
		m.putHead(next)
	}
}

// SeekKey returns the first item with the given key and a rank of at least minimumRank.
func (m *multimap) SeekKey(key, minimumRank uint64) (memory.Item, bool) {
	h, exists := m.getHead(key)
	if h.hasTail && h.item.Rank < minimumRank {
		return m.tails.SeekKey(key, minimumRank)
	}
	return h.item, exists && h.item.Rank >= minimumRank
}
