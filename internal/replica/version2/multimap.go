package version2

import "encoding/binary"

// multimap is an orderedSet for items whose keys are hashes and mostly occur once. It has no order between keys.
type multimap struct {
	// heads maps each key to its least item. tails holds the other items.
	heads table
	tails orderedSet
}

type head struct {
	item    setItem
	hasTail bool
}

type headKey [8]byte

func (k *headKey) encodeKey(key uint64) []byte {
	binary.LittleEndian.PutUint64(k[:], key)
	return k[:]
}

func (m *multimap) getHead(key uint64) (h head, exists bool) {
	var buffer headKey
	value, exists := m.heads.getValue(buffer.encodeKey(key))
	if !exists {
		return h, false
	}
	rank, rankLength := binary.Uvarint(value)
	itemValue, valueLength := binary.Uvarint(value[rankLength:])
	return head{setItem{key, rank, itemValue}, len(value) > rankLength+valueLength}, true
}

func (m *multimap) putHead(h head) {
	var key headKey
	var buffer [2*binary.MaxVarintLen64 + 1]byte
	value := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], h.item.Rank), h.item.Value)
	if h.hasTail {
		value = append(value, 1)
	}
	m.heads.putValue(key.encodeKey(h.item.Key), value)
}

// insertItem adds item if it is absent.
func (m *multimap) insertItem(item setItem) {
	switch h, exists := m.getHead(item.Key); {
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
	h, exists := m.getHead(item.Key)
	if !exists {
		return
	}
	if !h.hasTail {
		if h.item == item {
			var key headKey
			m.heads.deleteKey(key.encodeKey(item.Key))
		}
		return
	}
	next := head{item: h.item}
	if h.item == item {
		next.item, _ = m.tails.seekKey(item.Key, 0)
		item = next.item
	}
	m.tails.deleteItem(item)
	if _, next.hasTail = m.tails.seekKey(item.Key, 0); next != h {
		m.putHead(next)
	}
}

// seekKey returns the first item with the given key and a rank of at least minimumRank.
func (m *multimap) seekKey(key, minimumRank uint64) (setItem, bool) {
	h, exists := m.getHead(key)
	if h.hasTail && h.item.Rank < minimumRank {
		return m.tails.seekKey(key, minimumRank)
	}
	return h.item, exists && h.item.Rank >= minimumRank
}
