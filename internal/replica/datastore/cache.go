package datastore

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// maxRecentSlots bounds cache.recent.
const maxRecentSlots = 1 << 16

// itemOverheadBytes estimates the memory of an item besides its address and value: the struct, its map
// slot, its position in the eviction queue and allocation rounding.
const itemOverheadBytes = 136

// cacheItem is the current value of an address. A nil value records that the address is absent.
type cacheItem struct {
	address string
	// value is immutable; setValue replaces it.
	value []byte
	// hash is hashItem of value. The store's hash is incremental, so only this one shows a change in place.
	hash uint64
	// batch is the latest unwritten batch that contains the item, at batchIndex. An item with a batch is
	// never evicted, because the database has an older value.
	batch        *batch
	batchIndex   int32
	isReferenced bool
	isQueued     bool
}

func (i *cacheItem) getSize() int { return itemOverheadBytes + len(i.address) + len(i.value) }

// cache evicts by the second-chance algorithm. It never iterates over its map.
type cache struct {
	items map[string]*cacheItem
	// recent is a direct-mapped index of some of the items. Unlike the map, it can be prefetched. Its length is a
	// power of two.
	recent []*cacheItem
	// evictionQueue contains the items with isQueued set, which include every item without a batch.
	evictionQueue []*cacheItem
	sizeBytes     int
}

func (c *cache) getItem(address []byte, addressHash uint64) *cacheItem {
	slot := c.getRecentSlot(addressHash)
	cached := *slot
	if cached == nil || cached.address != string(address) {
		cached = c.items[string(address)]
		if cached == nil {
			return nil
		}
		*slot = cached
	}
	cached.isReferenced = true
	return cached
}

func (c *cache) getRecentSlot(addressHash uint64) **cacheItem {
	return &c.recent[addressHash&uint64(len(c.recent)-1)]
}

// Prefetch loads the cached values of addresses into the processor's cache. It affects no result.
func (s *Store) Prefetch(addresses [][]byte) {
	var storage [128]**cacheItem
	slots := storage[:min(len(addresses), len(storage))]
	for i := range slots {
		slots[i] = s.cache.getRecentSlot(xxh3.Hash(addresses[i]))
		memory.Prefetch(slots[i])
	}
	for _, slot := range slots {
		memory.Prefetch(*slot)
	}
	for _, slot := range slots {
		if cached := *slot; cached != nil {
			memory.PrefetchString(cached.address)
			memory.PrefetchSlice(cached.value)
		}
	}
}

func (c *cache) addItem(address string, value []byte) *cacheItem {
	added := &cacheItem{address: address, value: value, hash: hashItem(xxh3.HashString(address), value)}
	c.items[address] = added
	if 4*len(c.items) > len(c.recent) && len(c.recent) < maxRecentSlots {
		c.recent = make([]*cacheItem, 2*len(c.recent))
	}
	c.sizeBytes += added.getSize()
	c.enqueueItem(added)
	return added
}

func (c *cache) setValue(cached *cacheItem, value []byte, hash uint64) {
	c.sizeBytes += len(value) - len(cached.value)
	cached.value, cached.hash = nil, hash
	if len(value) > 0 {
		cached.value = make([]byte, len(value))
		copy(cached.value, value)
	}
}

func (c *cache) enqueueItem(cached *cacheItem) {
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
			*c.getRecentSlot(xxh3.HashString(candidate.address)) = nil
			c.sizeBytes -= candidate.getSize()
		}
	}
}
