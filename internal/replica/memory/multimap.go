package memory

import "encoding/binary"

// Multimap is a Set for items whose keys are hashes and mostly occur once. It has no order between keys, and
// finds an item with two cache misses, which can be prefetched, instead of a descent through a tree.
type Multimap struct {
	// Heads maps each key to its least item. Tails holds the other items.
	Heads Table
	Tails Set
}

type head struct {
	item    Item
	hasTail bool
}

type headKey [8]byte

func (k *headKey) encodeKey(key uint64) []byte {
	binary.LittleEndian.PutUint64(k[:], key)
	return k[:]
}

func (m *Multimap) getHead(key uint64) (h head, exists bool) {
	var buffer headKey
	value, exists := m.Heads.Get(buffer.encodeKey(key))
	if !exists {
		return h, false
	}
	rank, rankLength := binary.Uvarint(value)
	itemValue, valueLength := binary.Uvarint(value[rankLength:])
	return head{Item{key, rank, itemValue}, len(value) > rankLength+valueLength}, true
}

func (m *Multimap) putHead(h head) {
	var key headKey
	var buffer [2*binary.MaxVarintLen64 + 1]byte
	value := binary.AppendUvarint(binary.AppendUvarint(buffer[:0], h.item.Rank), h.item.Value)
	if h.hasTail {
		value = append(value, 1)
	}
	m.Heads.Put(key.encodeKey(h.item.Key), value)
}

// Insert adds item if it is absent.
func (m *Multimap) Insert(item Item) {
	switch h, exists := m.getHead(item.Key); {
	case !exists:
		m.putHead(head{item, false})
	case isLess(item, h.item):
		m.Tails.Insert(h.item)
		m.putHead(head{item, true})
	case item != h.item:
		m.Tails.Insert(item)
		if !h.hasTail {
			m.putHead(head{h.item, true})
		}
	}
}

// Delete removes item if it is present.
func (m *Multimap) Delete(item Item) {
	h, exists := m.getHead(item.Key)
	if !exists {
		return
	}
	if !h.hasTail {
		if h.item == item {
			var key headKey
			m.Heads.Delete(key.encodeKey(item.Key))
		}
		return
	}
	next := head{item: h.item}
	if h.item == item {
		next.item, _ = m.Tails.SeekKey(item.Key, 0)
		item = next.item
	}
	m.Tails.Delete(item)
	_, next.hasTail = m.Tails.SeekKey(item.Key, 0)
	if next != h {
		m.putHead(next)
	}
}

// SeekKey returns the first item with the given key and a rank of at least minimumRank.
func (m *Multimap) SeekKey(key, minimumRank uint64) (Item, bool) {
	h, exists := m.getHead(key)
	if h.hasTail && h.item.Rank < minimumRank {
		return m.Tails.SeekKey(key, minimumRank)
	}
	return h.item, exists && h.item.Rank >= minimumRank
}

// AddPrefetch announces a use of key. Heads.Prefetch performs it.
func (m *Multimap) AddPrefetch(key uint64) {
	var buffer headKey
	m.Heads.AddPrefetch(buffer.encodeKey(key))
}
