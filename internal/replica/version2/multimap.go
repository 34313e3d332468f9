package version2

import "encoding/binary"

// multimap is an orderedSet for items whose keys are hashes and mostly occur once. It has no order between keys.
type multimap struct {
	// heads maps each key to its least item. tails holds the other items.
	heads map[uint64]head
	tails orderedSet
}

type head struct {
	item    setItem
	hasTail bool
}

func (m *multimap) putHead(h head) { m.heads[h.item.Key] = h }

func (m *multimap) resetElements(count uint64) { m.heads = make(map[uint64]head, count) }

// loadElement adds a head. key is its little-endian Key. value has its uvarint Rank and Value, and a further byte if
// hasTail is set. Load refuses a damaged element by the state hash.
func (m *multimap) loadElement(key, value []byte) {
	var paddedKey [8]byte
	copy(paddedKey[:], key)
	reader := dumpReader{remaining: value}
	item := setItem{binary.LittleEndian.Uint64(paddedKey[:]), reader.readUvarint(), reader.readUvarint()}
	m.putHead(head{item, len(reader.remaining) > 0})
}

// insertItem adds item if it is absent.
func (m *multimap) insertItem(item setItem) {
	switch h, exists := m.heads[item.Key]; {
	case !exists:
		m.putHead(head{item, false})
	case isLess(item, h.item):
		m.tails.insertItem(h.item)
		m.putHead(head{item, true})
	case item != h.item:
		m.tails.insertItem(item)
		if !h.hasTail {
			m.putHead(head{h.item, true})
		}
	}
}

// deleteItem removes item if it is present.
func (m *multimap) deleteItem(item setItem) {
	h, exists := m.heads[item.Key]
	if !exists {
		return
	}
	if !h.hasTail {
		if h.item == item {
			delete(m.heads, item.Key)
		}
		return
	}
	next := head{item: h.item}
	if h.item == item {
		next.item, _ = m.tails.seekKey(item.Key, 0)
		item = next.item
	}
	m.tails.deleteItem(item)
	_, next.hasTail = m.tails.seekKey(item.Key, 0)
	if next != h {
		m.putHead(next)
	}
}

// seekKey returns the first item with the given key and a rank of at least minimumRank.
func (m *multimap) seekKey(key, minimumRank uint64) (setItem, bool) {
	h, exists := m.heads[key]
	if h.hasTail && h.item.Rank < minimumRank {
		return m.tails.seekKey(key, minimumRank)
	}
	return h.item, exists && h.item.Rank >= minimumRank
}
