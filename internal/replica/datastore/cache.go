package datastore

import (
	"fmt"
	"math/bits"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	// maxSweepCount bounds the slots that one insertion or release examines. The cache therefore exceeds its limit if
	// fewer than one in maxSweepCount of its items can be evicted.
	maxSweepCount = 64
	// A large value gets one such sweep for each sweepBytes, which are less than maxSweepCount of the smallest items.
	sweepBytes = 1 << 10
	// maxFreeCount bounds the obsolete slots that one insertion or write frees. Each creates at most one.
	maxFreeCount = 8
	// maxChunkCount limits the cache to 8 GiB, or to that many large values. Sealing a batch copies the list of chunks.
	maxChunkCount = 1 << 17
	// handlesPerPage is the size of the parts of a handleList.
	handlesPerPage = 4096
)

var errMissingItem = fmt.Errorf("%w: a cached value is missing from the index", platform.ErrDamagedMemory)

// item is the current value of an address. An empty value records that the address is absent.
type item = memory.MutableRecord[itemState]

// itemState is the metadata of an item. The fields without a check affect only when it is evicted.
type itemState struct {
	// batchNumber is that of the batch that has this version of the item, or zero. The item is not evicted before that
	// batch is written, and this field and the value are immutable while the batch is sealed.
	batchNumber checkedNumber
	// pinCount is the number of Pins that prevent the eviction.
	pinCount checkedNumber
	// isLoading is set while the value is unknown. Such an item is pinned.
	isLoading checkedFlag
	// isResident is the result of Config.IsResident.
	isResident checkedFlag
	// isReferenced is set by each use, and cleared by the sweep.
	isReferenced bool
	// isObsolete is set in a slot from which the item has moved.
	isObsolete bool
}

// checkedNumber is a number below 2^31, followed by a bit that makes its parity even. The zero value is 0.
type checkedNumber uint32

func newCheckedNumber(number uint32) checkedNumber {
	return checkedNumber(number<<1 | uint32(bits.OnesCount32(number)&1))
}

// getNumber panics with platform.ErrDamagedMemory unless the parity is even.
func (n checkedNumber) getNumber() uint32 {
	if bits.OnesCount32(uint32(n))&1 != 0 {
		panic(errDamagedItem)
	}
	return uint32(n >> 1)
}

// cache holds items in pointer-free memory, and evicts by the second-chance algorithm.
type cache struct {
	items      memory.MutableTable[itemState]
	isResident func(address, value []byte) bool
	// maxBytes bounds the items that are not resident. residentBytes is the size of the others.
	maxBytes, residentBytes int
	// isComplete is set while the cache has every stored value, so that any other address is known to be absent.
	isComplete checkedFlag
	// writtenBatchNumber is that of the last batch that the database has.
	writtenBatchNumber uint32
	// freeableSlots lists the obsolete slots of written batches.
	freeableSlots handleList
}

// findItem sets found to the item of address, and reports whether there is one.
func (c *cache) findItem(address memory.HashedKey, found *item) bool {
	if !c.items.Find(address, found) {
		return false
	}
	found.Metadata.isReferenced = true
	return true
}

// addItem inserts an address that has no item, and sets added to the result.
func (c *cache) addItem(address memory.HashedKey, value []byte, added *item) {
	for range 1 + len(value)/sweepBytes {
		c.evictItems()
	}
	c.items.Insert(address, value, added)
	c.updateResidency(added)
}

// setValue changes the value of an item, in place if mayOverwrite is set and the slot is large enough. Otherwise it
// adds the previous slot to obsoleteSlots, and the item then belongs to no batch.
func (c *cache) setValue(cached *item, value []byte, mayOverwrite bool, obsoleteSlots *handleList) {
	previous := cached.Metadata
	if previous.isResident.isSet() {
		c.residentBytes -= cached.GetSizeBytes()
	}
	previous.isLoading = flagClear
	if !mayOverwrite || !cached.TrySetValue(value) {
		if mayOverwrite {
			previous.batchNumber = 0 // The open batch must not write the previous value.
		}
		previous.isObsolete = true
		obsoleteSlots.addHandle(cached.Handle)
		c.freeObsoleteSlots()
		c.items.Move(cached, value)
		*cached.Metadata = itemState{pinCount: previous.pinCount, isReferenced: true}
	}
	c.updateResidency(cached)
}

// pinItem prevents the eviction of an address until unpinItem, and reports whether its value is unknown. valueBytes is zero
// if it was pinned already.
func (c *cache) pinItem(address memory.HashedKey) (valueBytes int, isLoading bool) {
	var pinned item
	if !c.findItem(address, &pinned) {
		c.addItem(address, nil, &pinned)
		pinned.Metadata.isLoading = newCheckedFlag(!c.isComplete.isSet())
	}
	if pinned.Metadata.pinCount == 0 {
		valueBytes = len(pinned.Value)
	}
	pinned.Metadata.pinCount = newCheckedNumber(pinned.Metadata.pinCount.getNumber() + 1)
	return valueBytes, pinned.Metadata.isLoading.isSet()
}

func (c *cache) unpinItem(address memory.HashedKey) {
	var pinned item
	if !c.items.Find(address, &pinned) {
		panic(errMissingItem)
	}
	pinned.Metadata.pinCount = newCheckedNumber(pinned.Metadata.pinCount.getNumber() - 1)
	if pinned.Metadata.isLoading.isSet() && pinned.Metadata.pinCount == 0 {
		c.items.Delete(&pinned)
	}
	c.evictItems()
}

// finishLoading sets the value of an item that is loading.
func (c *cache) finishLoading(loading *item, value []byte) {
	if !loading.TrySetValue(value) {
		previousHandle, state := loading.Handle, *loading.Metadata
		c.items.Move(loading, value)
		c.items.Free(previousHandle)
		*loading.Metadata = state
	}
	loading.Metadata.isLoading = flagClear
	c.updateResidency(loading)
}

func (c *cache) updateResidency(cached *item) {
	cached.Metadata.isResident = newCheckedFlag(c.isResident(cached.Key, cached.Value))
	if cached.Metadata.isResident.isSet() {
		c.residentBytes += cached.GetSizeBytes()
	}
}

func (c *cache) isFull() bool {
	sizeBytes := c.items.GetSizeBytes() - c.residentBytes
	return sizeBytes > c.maxBytes || (sizeBytes > 0 && c.items.GetChunkCount() > maxChunkCount)
}

func (c *cache) freeObsoleteSlots() {
	for count := 0; count < maxFreeCount && len(c.freeableSlots) > 0; count++ {
		c.items.Free(c.freeableSlots.removeLast())
	}
}

// evictItems does a bounded amount of work towards the limit of the cache.
func (c *cache) evictItems() {
	c.freeObsoleteSlots()
	for count := 0; count < maxSweepCount && len(c.freeableSlots) == 0 && c.isFull(); count++ {
		switch state, handle := c.items.Sweep(); {
		case state.isObsolete || state.isResident.isSet() || state.pinCount.getNumber() > 0:
		case state.batchNumber.getNumber() > c.writtenBatchNumber:
		case state.isReferenced:
			state.isReferenced = false
		default:
			var evicted item
			if !c.items.Find(memory.HashKey(c.items.GetKey(handle)), &evicted) || evicted.Handle != handle {
				panic(errMissingItem)
			}
			c.isComplete = newCheckedFlag(c.isComplete.isSet() && len(evicted.Value) == 0)
			c.items.Delete(&evicted)
		}
	}
}

// handleList is a list of slots in pages, so that its growth copies at most one page.
type handleList [][]memory.Handle

func (l *handleList) addHandle(handle memory.Handle) {
	switch count := len(*l); {
	case count == 0:
		*l = append(*l, nil)
	case len((*l)[count-1]) == handlesPerPage:
		*l = append(*l, make([]memory.Handle, 0, handlesPerPage))
	}
	lastPage := &(*l)[len(*l)-1]
	*lastPage = append(*lastPage, handle)
}

func (l *handleList) removeLast() memory.Handle {
	lastPage := &(*l)[len(*l)-1]
	handle := (*lastPage)[len(*lastPage)-1]
	*lastPage = (*lastPage)[:len(*lastPage)-1]
	if len(*lastPage) == 0 {
		*lastPage, *l = nil, (*l)[:len(*l)-1]
	}
	return handle
}
