package memory

// Multimap is a Set for items whose keys are hashes and mostly occur once. It has no order between keys, and finds the
// least item of a key with one cache miss, which can be prefetched. It is for derived data, and has no dump. The zero
// value is empty.
type Multimap struct {
	// heads has the least item of each key, and tails the other items.
	heads    hashIndex[head]
	headHash uint64
	tails    Set
}

// head has the key, the number of its items, and the rank and the value of the least.
type head [4]uint64

func (h *head) getItem() Item { return Item{h[0], h[2], h[3]} }

func (h *head) getCount() uint64 { return h[1] & payloadMask }

func (m *Multimap) setHead(h *head, item Item, count uint64) {
	if item != h.getItem() {
		m.headHash += item.getHash() - h.getItem().getHash()
	}
	*h = head{item.Key, count, item.Rank, item.Value}
	sealEntry(h)
}

// Insert adds item if it is absent.
func (m *Multimap) Insert(item Item) {
	s, position := m.heads.findEntry(item.Key, nil)
	if s == nil {
		m.heads.insertEntry(head{item.Key, 1, item.Rank, item.Value})
		m.headHash += item.getHash()
		return
	}
	h, tailCount := &s.entries[position], m.tails.GetCount()
	least := h.getItem()
	if item == least {
		return
	}
	if isLess(item, least) {
		item, least = least, item
	}
	m.tails.Insert(item)
	m.setHead(h, least, h.getCount()+uint64(m.tails.GetCount()-tailCount))
}

// Delete removes item if it is present.
func (m *Multimap) Delete(item Item) {
	s, position := m.heads.findEntry(item.Key, nil)
	if s == nil {
		return
	}
	h := &s.entries[position]
	least := h.getItem()
	if h.getCount() == 1 {
		if item == least {
			m.heads.removeEntry(s, position)
			m.headHash -= item.getHash()
		}
		return
	}
	if item == least {
		least, _ = m.tails.SeekKey(item.Key, 0)
		item = least
	}
	tailCount := m.tails.GetCount()
	m.tails.Delete(item)
	m.setHead(h, least, h.getCount()-uint64(tailCount-m.tails.GetCount()))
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
		item, exists := m.tails.Seek(pivot)
		return item, exists && item.Key == pivot.Key
	}
	return least, count > 0 && !isLess(least, pivot)
}

// SeekBefore returns the last item that has the key of pivot and is less than it.
func (m *Multimap) SeekBefore(pivot Item) (Item, bool) {
	least, count := m.GetFirst(pivot.Key)
	if count > 1 {
		if item, exists := m.tails.SeekBefore(pivot); exists && item.Key == pivot.Key {
			return item, true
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

// GetCount returns the number of items.
func (m *Multimap) GetCount() int { return m.heads.count + m.tails.GetCount() }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (m *Multimap) GetHash() uint64 { return m.headHash + m.tails.GetHash() }

// ScanTails is Set.Scan for the items that are not the least of their key.
func (m *Multimap) ScanTails(visit func(Item) bool) { m.tails.Scan(visit) }
