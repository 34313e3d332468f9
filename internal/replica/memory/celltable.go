package memory

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

// The offsets in a cell, which is the same in memory, in a dump and in a segment. It begins with 4 bytes of the hash of the rest.
// The size includes this header. Numbers are little-endian.
const (
	cellSizeOffset  = 4
	cellKeyOffset   = 8
	cellHeaderBytes = 16
)

// CellOverheadBytes is the difference between the sizes of a cell and of its content.
const CellOverheadBytes = cellHeaderBytes

// A CellTable keeps up to maxReusableCount slots of each size up to maxReusableBytes for new cells.
const (
	maxReusableCount = 1024
	maxReusableBytes = 1024
	// slotPrefetchCount of them are prefetched together.
	slotPrefetchCount = 16
)

// CellTable stores immutable, checksummed byte strings under numeric keys. A cell is self-contained, and the index is
// rebuilt by Load. The zero value is empty.
//
// A caller takes a cell before changing it. A taken cell is part of the table's hash, scans and dumps, but not of the
// index, so replacing or deleting it reads neither the index nor the cell.
//
// A new cell is in memory. A CellStore may move it to disk while it is not taken, which changes no result of the table.
type CellTable struct {
	// FindBodies, unless it is nil, returns the parts of a content that no indexer of BuildIndexes reads. Any goroutine may call it.
	FindBodies func(content []byte) rowstore.Bodies

	cells slab
	// index maps the key of each cell in memory to its handle. indexedBytes is the size of those cells.
	index        Index
	indexedBytes int
	disk         diskCells
	// spareSlots is indexed by size class.
	spareSlots [maxReusableBytes/sizeClassBytes + 1]spareSlots
	// obsolete lists the other ended cells. They are retired together, so that the cache misses overlap.
	obsolete         []handle
	hash             uint64
	count, liveBytes int
	// freezes has, for each active freezeSlots, the number of slots that had ever been retired at its call. It is ascending.
	freezes    []int
	buffer     []byte
	prefetches PrefetchQueue
}

// spareSlots lists slots without a cell that the slab counts as live. A new cell takes one without the cache misses of
// the slab's bookkeeping.
type spareSlots struct{ ended, prefetched []handle }

// Cell describes the present cell of a key. The zero value stands for none.
type Cell struct {
	hash uint64
	// handle is a location if isOnDisk is set.
	handle   handle
	size     uint32
	isOnDisk bool
}

// IsCopy reports whether the content that was returned with c stays valid after the cell's end.
func (c Cell) IsCopy() bool { return c.isOnDisk }

// GetSize returns the number of bytes of the cell.
func (c Cell) GetSize() int { return int(c.size) }

// parseCell returns a nil cell if the one at the start of slot is damaged.
func parseCell(slot []byte) (cell []byte, hash uint64) {
	size := int(binary.LittleEndian.Uint32(slot[cellSizeOffset:]))
	if size < cellHeaderBytes || size > len(slot) {
		return nil, 0
	}
	hash = xxh3.Hash(slot[cellSizeOffset:size])
	if uint32(hash) != binary.LittleEndian.Uint32(slot) {
		return nil, 0
	}
	return slot[:size:size], hash
}

func getCellKey(cell []byte) uint64 { return binary.LittleEndian.Uint64(cell[cellKeyOffset:]) }

// Get returns the content of key, or nil if it is absent or taken. The content stays valid until the cell's end or the
// next ReclaimRecords.
// Get panics with platform.ErrDamagedMemory unless the cell matches its checksum.
func (t *CellTable) Get(key uint64) (content []byte) {
	content, _ = t.findCell(key, false)
	return content
}

func (t *CellTable) findCell(key uint64, isTaking bool) (content []byte, found Cell) {
	h, exists := t.index.Find(key, nil)
	if !exists {
		return t.disk.findCell(key, isTaking)
	}
	slot := t.cells.getRecord(handle(h))
	cell, hash := parseCell(slot)
	if cell == nil || getCellKey(cell) != key {
		panic(newDamageError(slot))
	}
	if isTaking {
		t.index.Delete(key, h)
		t.indexedBytes -= len(cell)
	}
	return cell[cellHeaderBytes:], Cell{hash: hash, handle: handle(h), size: uint32(len(cell))}
}

// Take is Get that also takes the cell.
func (t *CellTable) Take(key uint64) (content []byte, taken Cell) { return t.findCell(key, true) }

// Return puts a taken cell back into the index.
func (t *CellTable) Return(key uint64, taken Cell) {
	if taken.isOnDisk {
		t.disk.returnCell(key, location(taken.handle))
	} else {
		t.index.Insert(key, uint64(taken.handle))
		t.indexedBytes += int(taken.size)
	}
}

// Put replaces the taken cell previous, or none, by a taken cell with a copy of content.
func (t *CellTable) Put(key uint64, previous Cell, content []byte) Cell {
	t.Delete(previous)
	// The cell is hashed in the buffer, because reading its slot would wait for a cache miss.
	cell := binary.LittleEndian.AppendUint32(append(t.buffer[:0], 0, 0, 0, 0), uint32(cellHeaderBytes+len(content)))
	t.buffer = append(binary.LittleEndian.AppendUint64(cell, key), content...)
	hash := xxh3.Hash(t.buffer[cellSizeOffset:])
	binary.LittleEndian.PutUint32(t.buffer, uint32(hash))
	return t.storeCell(t.buffer, hash)
}

func (t *CellTable) storeCell(cell []byte, hash uint64) Cell {
	h, slot := t.allocateSlot(len(cell))
	copy(slot, cell)
	t.count, t.hash, t.liveBytes = t.count+1, t.hash+hash, t.liveBytes+len(cell)
	return Cell{hash: hash, handle: h, size: uint32(len(cell))}
}

func (t *CellTable) allocateSlot(size int) (handle, []byte) {
	if size > maxReusableBytes {
		return t.cells.allocateRecord(size)
	}
	class, _ := getSizeClass(size)
	spare := &t.spareSlots[class]
	if len(spare.prefetched) == 0 {
		t.prepareSlots(spare, size)
	}
	h := spare.prefetched[len(spare.prefetched)-1]
	spare.prefetched = spare.prefetched[:len(spare.prefetched)-1]
	return h, t.cells.getRecord(h)
}

// prepareSlots fills spare.prefetched. A table with few cells stays small.
func (t *CellTable) prepareSlots(spare *spareSlots, size int) {
	remainingCount := max(0, len(spare.ended)-slotPrefetchCount)
	spare.prefetched = append(spare.prefetched, spare.ended[remainingCount:]...)
	spare.ended = spare.ended[:remainingCount]
	for len(spare.prefetched) < min(slotPrefetchCount, 1+t.count/64) {
		h, _ := t.cells.allocateRecord(size)
		spare.prefetched = append(spare.prefetched, h)
	}
	t.prefetchSlots(spare.prefetched)
}

// Delete removes a taken cell, or none.
func (t *CellTable) Delete(taken Cell) {
	if taken.size == 0 {
		return
	}
	t.count, t.hash, t.liveBytes = t.count-1, t.hash-taken.hash, t.liveBytes-int(taken.size)
	if taken.isOnDisk {
		t.disk.setLive(location(taken.handle), int(taken.size), false)
		return
	}
	class, _ := getSizeClass(int(taken.size))
	// A frozen view may still read the slot.
	if len(t.freezes) == 0 && taken.size <= maxReusableBytes && len(t.spareSlots[class].ended) < maxReusableCount {
		t.spareSlots[class].ended = append(t.spareSlots[class].ended, taken.handle)
	} else {
		t.obsolete = append(t.obsolete, taken.handle)
	}
}

// GetKeyRegion returns the memory of the index entry of key.
func (t *CellTable) GetKeyRegion(key uint64) Region { return t.index.GetRegion(key) }

// GetDeletionRegion returns the memory that Delete and Put write for a taken cell.
func (t *CellTable) GetDeletionRegion(taken Cell) (region Region) {
	if taken.isOnDisk {
		region = t.disk.getLiveRegion(location(taken.handle))
	}
	return region
}

// GetDirectoryRegion returns the memory that GetKeyRegion reads.
func (t *CellTable) GetDirectoryRegion() Region { return t.index.GetDirectoryRegion() }

// PrefetchCells loads the cells of keys, whose index entries have been prefetched.
func (t *CellTable) PrefetchCells(keys []uint64) {
	handles := make([]handle, 0, 64)
	for _, key := range keys {
		if h, exists := t.index.Find(key, nil); exists {
			handles = append(handles, handle(h))
		}
	}
	t.prefetchSlots(handles)
	if len(handles) < len(keys) {
		t.disk.prefetchCells(keys, &t.prefetches)
	}
}

func (t *CellTable) prefetchSlots(handles []handle) {
	// This loop has no unpredictable branch, so the processor overlaps its reads of the chunks.
	for _, h := range handles {
		t.prefetches.Add(GetSliceRegion(t.cells.getRecord(h)))
	}
	t.prefetches.Flush()
}

// retireEndedCells makes the live slots of the slab exactly those of the present cells.
func (t *CellTable) retireEndedCells() {
	for _, spare := range &t.spareSlots {
		t.obsolete = append(append(t.obsolete, spare.ended...), spare.prefetched...)
	}
	clear(t.spareSlots[:])
	t.retireObsoleteCells()
}

func (t *CellTable) retireObsoleteCells() {
	for _, h := range t.obsolete {
		Prefetch(t.cells.getChunk(h))
	}
	for _, h := range t.obsolete {
		c := t.cells.getChunk(h)
		PrefetchSlice(c.used)
		PrefetchSlice(c.live)
	}
	for _, h := range t.obsolete {
		t.cells.retireRecord(h)
	}
	t.obsolete = t.obsolete[:0]
}

// ReclaimRecords frees the cells that were replaced or deleted, unless a frozen view needs them.
func (t *CellTable) ReclaimRecords() {
	t.retireObsoleteCells()
	if len(t.freezes) == 0 {
		t.cells.reclaimSlots(maxReclaimCount)
	} else {
		// Spills and snapshots may overlap without a gap.
		t.cells.reclaimSlots(min(maxReclaimCount, t.freezes[0]-t.cells.reclaimedCount))
	}
}

// freezeSlots keeps the slots of the present cells from being reused until release.
func (t *CellTable) freezeSlots() (release func()) {
	t.retireEndedCells()
	retiredCount := t.cells.reclaimedCount + len(t.cells.retired)
	t.freezes = append(t.freezes, retiredCount)
	return func() {
		index := slices.Index(t.freezes, retiredCount)
		t.freezes = slices.Delete(t.freezes, index, index+1)
	}
}

// GetCount returns the number of keys.
func (t *CellTable) GetCount() int { return t.count }

// GetLiveByteCount returns the size of the current cells.
func (t *CellTable) GetLiveByteCount() int { return t.liveBytes }

// GetDiskByteCount returns the part of GetLiveByteCount that is on disk.
func (t *CellTable) GetDiskByteCount() int { return t.disk.liveBytes }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (t *CellTable) GetHash() uint64 { return t.hash }
