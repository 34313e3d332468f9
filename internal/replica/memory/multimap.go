package memory

import (
	"cmp"
	"slices"
)

// Multimap is a Set for items whose keys are hashes and mostly occur once. It has no order between keys, and finds the
// least item of a key with one cache miss, which can be prefetched. It is for derived data, and has no dump. The zero
// value is empty.
type Multimap struct {
	// heads has the least item of each key, and tails the other items of the keys that have any.
	heads hashIndex[head]
	tails PointerMap[rankList]
	count int
	hash  uint64
}

// head has the key, the number of its items, and the rank and the value of the least.
type head [4]uint64

func (h *head) getItem() Item { return Item{h[0], h[2], h[3]} }

func (h *head) getCount() uint64 { return h[1] & payloadMask }

func (h *head) setFields(least Item, count uint64) {
	*h = head{least.Key, count, least.Rank, least.Value}
	sealEntry(h)
}

func (item Item) removeKey() rankedValue { return rankedValue{item.Rank, item.Value} }

func (v rankedValue) addKey(key uint64) Item { return Item{key, v.rank, v.value} }

// getTailKey is a bijection that clients cannot predict.
func getTailKey(key uint64) uint64 { return (key ^ key>>32) * (positionSeed | 1) }

// Reserve prepares the map for keyCount keys, which may be an estimate. ReleaseUnused follows their insertion.
func (m *Multimap) Reserve(keyCount int) { m.heads.reserveEntries(keyCount) }

// ReleaseUnused frees what Reserve has allocated in vain.
func (m *Multimap) ReleaseUnused() { m.heads.releaseUnusedEntries() }

// Insert adds item if it is absent.
func (m *Multimap) Insert(item Item) { m.InsertAndGetFirst(item) }

// InsertAndGetFirst is Insert that returns the least item of the key.
func (m *Multimap) InsertAndGetFirst(item Item) Item {
	least, wasAbsent := m.insertItem(item)
	if wasAbsent {
		m.count, m.hash = m.count+1, m.hash+item.getHash()
	}
	return least
}

func (m *Multimap) insertItem(item Item) (least Item, wasAbsent bool) {
	s, position := m.heads.findEntry(item.Key, nil)
	if s == nil {
		m.heads.insertEntry(head{item.Key, 1, item.Rank, item.Value})
		return item, true
	}
	h := &s.entries[position]
	least = h.getItem()
	if isLess(item, least) {
		item, least = least, item
	}
	if item == least || !m.findOrAddTail(item.Key).insertElement(item.removeKey()) {
		return least, false
	}
	h.setFields(least, h.getCount()+1)
	return least, true
}

func (m *Multimap) findOrAddTail(key uint64) *rankList {
	tail := m.tails.Get(getTailKey(key))
	if tail == nil {
		tail = newRankList(key)
		m.tails.Insert(getTailKey(key), tail)
	}
	return tail
}

// Delete removes item if it is present.
func (m *Multimap) Delete(item Item) {
	if m.deleteItem(item) {
		m.count, m.hash = m.count-1, m.hash-item.getHash()
	}
}

func (m *Multimap) deleteItem(item Item) (wasPresent bool) {
	s, position := m.heads.findEntry(item.Key, nil)
	if s == nil {
		return false
	}
	h := &s.entries[position]
	least := h.getItem()
	if h.getCount() == 1 {
		if item == least {
			m.heads.removeEntry(s, position)
		}
		return item == least
	}
	tail := m.tails.Get(getTailKey(item.Key))
	if item == least {
		least = tail.blocks[0][0].addKey(item.Key)
		item = least
	}
	if !tail.deleteElement(item.removeKey()) {
		return false
	}
	h.setFields(least, h.getCount()-1)
	if h.getCount() == 1 {
		m.tails.Delete(getTailKey(item.Key))
	}
	return true
}

// GetFirst returns the least item of key, and the number of its items.
func (m *Multimap) GetFirst(key uint64) (least Item, count int) {
	s, position := m.heads.findEntry(key, nil)
	if s == nil {
		return Item{}, 0
	}
	return s.entries[position].getItem(), int(s.entries[position].getCount())
}

// Seek returns the first item that has the key of pivot and is not less than it.
func (m *Multimap) Seek(pivot Item) (Item, bool) {
	least, count := m.GetFirst(pivot.Key)
	if count > 1 && isLess(least, pivot) {
		first, exists := m.tails.Get(getTailKey(pivot.Key)).seekElement(pivot.removeKey())
		return first.addKey(pivot.Key), exists
	}
	return least, count > 0 && !isLess(least, pivot)
}

// SeekBefore returns the last item that has the key of pivot and is less than it.
func (m *Multimap) SeekBefore(pivot Item) (Item, bool) {
	least, count := m.GetFirst(pivot.Key)
	if count > 1 {
		if last, exists := m.tails.Get(getTailKey(pivot.Key)).seekBefore(pivot.removeKey()); exists {
			return last.addKey(pivot.Key), true
		}
	}
	return least, count > 0 && isLess(least, pivot)
}

// SeekKey returns the first item with the given key and a rank of at least minimumRank.
func (m *Multimap) SeekKey(key, minimumRank uint64) (Item, bool) {
	return m.Seek(Item{Key: key, Rank: minimumRank})
}

// GetRegion returns the memory that has the least item of key.
func (m *Multimap) GetRegion(key uint64) Region { return m.heads.getRegion(key) }

// GetTailRegion returns the memory that leads to the other items of key.
func (m *Multimap) GetTailRegion(key uint64) Region { return m.tails.GetRegion(getTailKey(key)) }

// GetCount returns the number of items.
func (m *Multimap) GetCount() int { return m.count }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (m *Multimap) GetHash() uint64 { return m.hash }

// ScanTails is Set.Scan for the items that are not the least of their key.
func (m *Multimap) ScanTails(visit func(Item) bool) {
	tails := m.tails.Sweep(nil, m.tails.GetCount())
	slices.SortFunc(tails, func(a, b *rankList) int { return cmp.Compare(a.key, b.key) })
	for _, tail := range tails {
		for _, element := range slices.Concat(tail.blocks...) {
			if !visit(element.addKey(tail.key)) {
				return
			}
		}
	}
}

// GetDirectoryRegion returns the memory that GetRegion reads.
func (m *Multimap) GetDirectoryRegion() Region { return GetRegion(&m.heads) }
