package datastore

// itemOverheadBytes estimates the memory of an item besides its address and value: the struct, its map
// slot, its position in the eviction queue and allocation rounding.
const itemOverheadBytes = 136

// item is the current value of an address. A nil value records that the address is absent.
type item struct {
	address string
	// value is immutable; setValue replaces it.
	value []byte
	// batch is the latest unwritten batch that contains the item, at batchIndex. An item with a batch is
	// never evicted, because the database has an older value.
	batch        *batch
	batchIndex   int32
	isReferenced bool
	isQueued     bool
}

func (i *item) getSize() int { return itemOverheadBytes + len(i.address) + len(i.value) }

// cache evicts by the second-chance algorithm. It never iterates over its map.
type cache struct {
	items map[string]*item
	// evictionQueue contains the items with isQueued set, which include every item without a batch.
	evictionQueue []*item
	sizeBytes     int
}

func (c *cache) getItem(address []byte) *item {
	cached := c.items[string(address)]
	if cached != nil {
		cached.isReferenced = true
	}
	return cached
}

func (c *cache) addItem(address string, value []byte) *item {
	added := &item{address: address, value: value}
	c.items[address] = added
	c.sizeBytes += added.getSize()
	c.enqueueItem(added)
	return added
}

func (c *cache) setValue(cached *item, value []byte) {
	c.sizeBytes += len(value) - len(cached.value)
	cached.value = nil
	if len(value) > 0 {
		cached.value = make([]byte, len(value))
		copy(cached.value, value)
	}
}

func (c *cache) enqueueItem(cached *item) {
	if !cached.isQueued {
		cached.isQueued = true
		c.evictionQueue = append(c.evictionQueue, cached)
	}
}

// evictItems evicts until sizeBytes is at most maxBytes or only unwritten items remain.
func (c *cache) evictItems(maxBytes int) {
	for c.sizeBytes > maxBytes && len(c.evictionQueue) > 0 {
		candidate := c.evictionQueue[0]
		c.evictionQueue[0] = nil
		c.evictionQueue = c.evictionQueue[1:]
		candidate.isQueued = false
		switch {
		case candidate.batch != nil: // It is queued again when its batch has been written.
		case candidate.isReferenced:
			candidate.isReferenced = false
			c.enqueueItem(candidate)
		default:
			delete(c.items, candidate.address)
			c.sizeBytes -= candidate.getSize()
		}
	}
}
