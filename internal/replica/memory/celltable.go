package memory

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
)

// The offsets in a cell, which is the same in memory and in a dump. It begins with 4 bytes of the hash of the rest.
// The size includes this header. Numbers are little-endian.
const (
	cellSizeOffset  = 4
	cellKeyOffset   = 8
	cellHeaderBytes = 16
)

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
type CellTable struct {
	cells slab
	// index maps each key to its handle.
	index Index
	// spareSlots is indexed by size class.
	spareSlots [maxReusableBytes/sizeClassBytes + 1]spareSlots
	// obsolete lists the other ended cells. They are retired together, so that the cache misses overlap.
	obsolete         []handle
	hash             uint64
	count, liveBytes int
	freezeCount      int
	buffer           []byte
	prefetches       PrefetchQueue
}

// spareSlots lists slots without a cell that the slab counts as live. A new cell takes one without the cache misses of
// the slab's bookkeeping.
type spareSlots struct{ ended, prefetched []handle }

// Cell describes the present cell of a key. The zero value stands for none.
type Cell struct {
	hash   uint64
	handle handle
	size   uint32
}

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

// Get returns the content of key, or nil if it is absent or taken. The content stays valid until the cell's end.
// Get panics with platform.ErrDamagedMemory unless the cell matches its checksum.
func (t *CellTable) Get(key uint64) (content []byte) {
	content, _ = t.findCell(key)
	return content
}

func (t *CellTable) findCell(key uint64) (content []byte, found Cell) {
	h, exists := t.index.Find(key, nil)
	if !exists {
		return nil, Cell{}
	}
	slot := t.cells.getRecord(handle(h))
	cell, hash := parseCell(slot)
	if cell == nil || getCellKey(cell) != key {
		panic(newDamageError(slot))
	}
	return cell[cellHeaderBytes:], Cell{hash, handle(h), uint32(len(cell))}
}

// Take is Get that also takes the cell.
func (t *CellTable) Take(key uint64) (content []byte, taken Cell) {
	content, taken = t.findCell(key)
	if content != nil {
		t.index.Delete(key, uint64(taken.handle))
	}
	return content, taken
}

// Return puts a taken cell back into the index.
func (t *CellTable) Return(key uint64, taken Cell) { t.index.Insert(key, uint64(taken.handle)) }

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
	return Cell{hash, h, uint32(len(cell))}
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
	class, _ := getSizeClass(int(taken.size))
	// A frozen view may still read the slot.
	if t.freezeCount == 0 && taken.size <= maxReusableBytes && len(t.spareSlots[class].ended) < maxReusableCount {
		t.spareSlots[class].ended = append(t.spareSlots[class].ended, taken.handle)
	} else {
		t.obsolete = append(t.obsolete, taken.handle)
	}
}

// GetKeyRegion returns the memory of the index entry of key.
func (t *CellTable) GetKeyRegion(key uint64) Region { return t.index.GetRegion(key) }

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
	if t.freezeCount == 0 {
		t.cells.reclaimSlots(maxReclaimCount)
	}
}

// Scan calls visit for each cell, in an order that must not affect replicated state. visit must not modify the table.
func (t *CellTable) Scan(visit func(key uint64, content []byte)) { t.PrepareScan(visit)() }

// PrepareScan returns a call of Scan that may run concurrently with others, until the table is used otherwise.
func (t *CellTable) PrepareScan(visit func(key uint64, content []byte)) (scan func()) {
	t.retireEndedCells()
	return func() {
		for slot := range visitLiveSlots(t.cells.chunks) {
			cell, _ := parseCell(slot)
			if cell == nil {
				panic(newDamageError(slot))
			}
			visit(getCellKey(cell), cell[cellHeaderBytes:])
		}
	}
}

// GetCount returns the number of keys.
func (t *CellTable) GetCount() int { return t.count }

// GetLiveByteCount returns the size of the current cells.
func (t *CellTable) GetLiveByteCount() int { return t.liveBytes }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (t *CellTable) GetHash() uint64 { return t.hash }

// FreezeContent implements Container.
func (t *CellTable) FreezeContent() View {
	t.retireEndedCells()
	t.freezeCount++
	return &slabView{&t.freezeCount, t.cells.copyLiveChunks(), t.GetCount(), func(slot []byte) []byte {
		cell, _ := parseCell(slot)
		return cell
	}}
}

// Load implements Container.
func (t *CellTable) Load(reader *bufio.Reader) error {
	count, err := readUvarint(reader)
	// Cells are read in batches, so that their positions in the index can be prefetched.
	var batch []Cell
	for totalCount := count; err == nil && count > 0; count-- {
		// A damaged count causes no allocation that is out of proportion to the input.
		if totalCount-count == totalCount/presizeDivisor {
			t.index.Reserve(int(totalCount))
		}
		var added Cell
		added, err = t.readCell(reader)
		batch = append(batch, added)
		if err == nil && (len(batch) == loadBatchSize || count == 1) {
			t.prefetches.Flush()
			for _, added := range batch {
				t.Return(getCellKey(t.cells.getRecord(added.handle)), added)
			}
			batch = batch[:0]
		}
	}
	return err
}

func (t *CellTable) readCell(reader *bufio.Reader) (Cell, error) {
	header, err := reader.Peek(cellHeaderBytes)
	if err != nil {
		return Cell{}, err
	}
	t.prefetches.Add(t.GetKeyRegion(getCellKey(header)))
	size := binary.LittleEndian.Uint32(header[cellSizeOffset:])
	encoded, err := readBytes(reader, int(max(size, cellHeaderBytes)))
	if err != nil {
		return Cell{}, err
	}
	cell, hash := parseCell(encoded)
	if cell == nil {
		return Cell{}, fmt.Errorf("%w: a cell of %d bytes does not match its checksum", ErrMalformed, size)
	}
	return t.storeCell(cell, hash), nil
}

// readBytes returns bytes that are valid until the next read. A damaged byteCount causes no allocation beyond the
// size of the input.
func readBytes(reader *bufio.Reader, byteCount int) ([]byte, error) {
	if byteCount > reader.Size() {
		var buffer bytes.Buffer
		_, err := io.CopyN(&buffer, reader, int64(byteCount))
		return buffer.Bytes(), err
	}
	content, err := reader.Peek(byteCount)
	if err == nil {
		_, err = reader.Discard(byteCount)
	}
	return content, err
}
