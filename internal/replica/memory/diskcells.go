package memory

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

// A table keeps 1<<recentRowBits rows of up to maxRecentRowBytes from its latest reads. They pass a prefetched row to its
// command. The operating system's page cache is the only larger cache.
const (
	recentRowBits     = 10
	maxRecentRowBytes = 16 << 10
)

// bitmap has a bit for each row of a file.
type bitmap []uint64

func newBitmap(bitCount int) bitmap { return make(bitmap, (bitCount+63)/64) }

func (b bitmap) isSet(index int) bool { return b[index/64]&(1<<(index%64)) != 0 }

// cellFile is a segment of one CellTable. A row is live if it is the present cell of its key. It is then either in the
// diskIndex or taken.
type cellFile struct {
	*rowstore.Segment
	slot                 int
	live                 bitmap
	liveCount, liveBytes int
	// useCount counts the views and jobs that need the file even if no row is live.
	useCount int
	// hasOnlyTakenCells keeps a compaction from being repeated in vain.
	hasOnlyTakenCells bool
}

// setLive changes the state of a row of rowBytes.
func (f *cellFile) setLive(rowIndex, rowBytes int, isLive bool) {
	if f.live.isSet(rowIndex) == isLive {
		panic(fmt.Errorf("%w: the liveness of row %d of segment %s is already %t", platform.ErrDamagedMemory, rowIndex, f.GetName(), isLive))
	}
	f.live[rowIndex/64] ^= 1 << (rowIndex % 64)
	if isLive {
		f.liveCount, f.liveBytes = f.liveCount+1, f.liveBytes+rowBytes
	} else {
		f.liveCount, f.liveBytes = f.liveCount-1, f.liveBytes-rowBytes
	}
}

// verifyBitmap precedes each use of the whole bitmap.
func (f *cellFile) verifyBitmap() {
	count := 0
	for _, word := range f.live {
		count += bits.OnesCount64(word)
	}
	if count != f.liveCount {
		panic(fmt.Errorf("%w: the bitmap of segment %s has %d live rows, expected %d", platform.ErrDamagedMemory, f.GetName(), count, f.liveCount))
	}
}

func (f *cellFile) getRowBytes() int { return f.GetRowOffset(f.GetRowCount()) }

// fileView lets another goroutine read the rows that were live in a file. Its user decrements file.useCount at the end.
type fileView struct {
	file *cellFile
	live bitmap
}

func (f *cellFile) freezeRows() fileView {
	f.verifyBitmap()
	f.useCount++
	return fileView{f, slices.Clone(f.live)}
}

// diskCells is the part of a CellTable that is on disk. The zero value is empty.
type diskCells struct {
	// store is nil if the table keeps all cells in memory.
	store *CellStore
	// files is indexed by slot. A free slot is nil.
	files            []*cellFile
	index            diskIndex
	count, liveBytes int
	recentRows       *[1 << recentRowBits]recentRow
	pendingReads     pendingReads
	buffers          allocator.Bytes
}

type recentRow struct {
	source location
	row    []byte
}

// visitLiveFiles is an iterator over the files with a live row.
func (d *diskCells) visitLiveFiles(yield func(*cellFile) bool) {
	for _, file := range d.files {
		if file != nil && file.liveCount > 0 && !yield(file) {
			return
		}
	}
}

func (d *diskCells) countFreeSlots() int {
	freeCount := maxFileCount
	for _, file := range d.files {
		if file != nil {
			freeCount--
		}
	}
	return freeCount
}

// addFile adds a segment without live rows. It requires a free slot.
func (d *diskCells) addFile(opened *rowstore.Segment) *cellFile {
	slot := slices.Index(d.files, nil)
	if slot < 0 {
		slot, d.files = len(d.files), append(d.files, nil)
	}
	// The recent rows and those of the jobs may be from the slot's previous file.
	d.pendingReads = pendingReads{}
	d.recentRows = new([1 << recentRowBits]recentRow)
	d.store.newestSegment = opened
	d.files[slot] = &cellFile{Segment: opened, slot: slot, live: newBitmap(opened.GetRowCount())}
	return d.files[slot]
}

func (d *diskCells) setLive(target location, rowBytes int, isLive bool) {
	file := d.files[target.getSlot()]
	d.count, d.liveBytes = d.count-file.liveCount, d.liveBytes-file.liveBytes
	file.setLive(target.getRowIndex(), rowBytes, isLive)
	d.count, d.liveBytes = d.count+file.liveCount, d.liveBytes+file.liveBytes
}

func (d *diskCells) getLiveRegion(target location) Region {
	return GetRegion(&d.files[target.getSlot()].live[target.getRowIndex()/64])
}

func (d *diskCells) getRecentRow(source location) *recentRow {
	return &d.recentRows[uint32(source)*0x9e3779b1>>(32-recentRowBits)]
}

func (d *diskCells) allocateRow(source location) (file *cellFile, row []byte) {
	file = d.files[source.getSlot()]
	size := file.GetRowSize(source.getRowIndex())
	if size < cellHeaderBytes || size > file.GetFileBytes() {
		panic(fmt.Errorf("%w: row %d of segment %s has the size %d", platform.ErrDamagedMemory, source.getRowIndex(), file.GetName(), size))
	}
	return file, d.buffers.New(size)[:size]
}

// readCell returns a verified cell, which is never overwritten.
func (d *diskCells) readCell(source location) (cell []byte, hash uint64) {
	recent := d.getRecentRow(source)
	row := recent.row
	if row == nil || recent.source != source {
		row = d.loadRow(source)
		if len(row) <= maxRecentRowBytes {
			*recent = recentRow{source, row}
		}
	}
	hash, err := verifyRow(d.files[source.getSlot()].Segment, source.getRowIndex(), row)
	d.store.requireRead(err)
	return row, hash
}

func (d *diskCells) loadRow(source location) []byte {
	if row, _ := d.pendingReads.fetchRow(source); row != nil {
		d.store.statistics.ReadAheadCount++
		return row
	}
	file, row := d.allocateRow(source)
	if file.CopyMappedRow(source.getRowIndex(), row) {
		d.store.statistics.CachedReadCount++
		return row
	}
	d.store.statistics.BlockingReadCount++
	d.store.requireRead(file.ReadRow(source.getRowIndex(), row))
	return row
}

func verifyRow(source *rowstore.Segment, rowIndex int, row []byte) (hash uint64, err error) {
	if len(row) >= cellHeaderBytes {
		if cell, hash := parseCell(row); len(cell) == len(row) {
			return hash, nil
		}
	}
	return 0, fmt.Errorf("%w: row %d of segment %s does not match its checksum", platform.ErrCorrupt, rowIndex, source.GetName())
}

// findCell returns nil unless the cell of key is in the index. isTaking removes it from there.
func (d *diskCells) findCell(key uint64, isTaking bool) (content []byte, found Cell) {
	s, position := d.index.findEntry(key, func(source location) bool {
		cell, hash := d.readCell(source)
		if getCellKey(cell) != key {
			d.requireCollision(key, getCellKey(cell))
			return false
		}
		content, found = cell[cellHeaderBytes:], Cell{hash: hash, handle: handle(source), size: uint32(len(cell)), isOnDisk: true}
		return true
	})
	if s != nil && isTaking {
		d.index.removeEntry(s, position)
	}
	return content, found
}

// requireCollision keeps a misdirected read from counting as an absent key.
func (d *diskCells) requireCollision(key, storedKey uint64) {
	s, keyHash := d.index.locateSegment(key)
	if storedSegment, storedHash := d.index.locateSegment(storedKey); storedSegment != s || storedHash != keyHash {
		d.store.requireRead(fmt.Errorf("%w: the row of key %#x has the key %#x", platform.ErrCorrupt, key, storedKey))
	}
}

func (d *diskCells) returnCell(key uint64, source location) {
	d.index.insertEntry(key, source)
	d.files[source.getSlot()].hasOnlyTakenCells = false
}

// prefetchCells starts all reads of a batch, so that the commands wait for the disk once and not once each.
func (d *diskCells) prefetchCells(keys []uint64, queue *PrefetchQueue) {
	if d.index.count == 0 {
		return
	}
	for _, key := range keys {
		queue.Add(d.index.getRegion(key))
	}
	queue.Flush()
	sources := make([]location, 0, 64)
	for _, key := range keys {
		source, exists := d.index.findLocation(key)
		if !exists {
			continue
		}
		sources = append(sources, source)
		file := d.files[source.getSlot()]
		queue.Add(GetSliceRegion(file.GetOffsetMemory(source.getRowIndex())))
		queue.Add(GetRegion(d.getRecentRow(source)))
		if read := d.pendingReads[source]; read != nil {
			queue.Add(GetRegion(read))
		}
	}
	queue.Flush()
	for _, source := range sources {
		if file := d.files[source.getSlot()]; file.IsMapped() {
			PrefetchSlice(file.GetMappedMemory(source.getRowIndex()))
		}
	}
	for _, source := range sources {
		if recent := d.getRecentRow(source); recent.row == nil || recent.source != source {
			if row := d.tryLoadRow(source, queue); row != nil {
				*recent = recentRow{source, row}
			}
		}
	}
	queue.Flush()
}

// tryLoadRow returns nil if the row exceeds maxRecentRowBytes or would have to be waited for. Its read has then started.
func (d *diskCells) tryLoadRow(source location, queue *PrefetchQueue) []byte {
	row, isStarted := d.pendingReads.fetchRow(source)
	if row != nil {
		d.store.statistics.ReadAheadCount++
		queue.Add(GetSliceRegion(row))
	}
	if row != nil || isStarted {
		return row
	}
	file, row := d.allocateRow(source)
	isFilled := file.CopyMappedRow(source.getRowIndex(), row) || file.TryReadRow(source.getRowIndex(), row)
	if !isFilled || len(row) > maxRecentRowBytes {
		return nil
	}
	d.store.statistics.CachedReadCount++
	return row
}
