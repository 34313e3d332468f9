package memory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

const (
	// One Job.Complete follows each entry of a busy group, so it applies only pacedMoveCount moves, in about 0.1 ms. While the
	// next spill is due, it applies maxCompletedMoves.
	pacedMoveCount    = 256
	maxCompletedMoves = 2048
)

// spillPrefetchDistance is the number of cells between the prefetch of a cell and its copy.
const spillPrefetchDistance = 8

// rewrite is a Job that copies cells into new segments: a spill those in memory, and a compaction those of some files.
//
// The source of a cell cannot be reused until the end of the job. A key whose index entry still has that source has
// therefore not changed, and only such a key moves. The copy of any other stays dead. Each move is atomic, so a view that is
// frozen between two of them has each cell once.
type rewrite struct {
	table  *CellTable
	config CellStoreConfig
	// chunks and releaseSlots are set for a spill, and sources for a compaction.
	chunks       []chunk
	releaseSlots func()
	sources      []fileView
	// moves has an element for each row of outputs, in their order.
	moves          []move
	maxOutputCount int
	writer         *rowstore.Writer
	outputs        []*rowstore.Segment
	hasFailed      bool
	// target is the file of outputs[0], or nil. The next move goes to its row nextRowIndex.
	target       *cellFile
	nextRowIndex int
}

type move struct {
	key uint64
	// source is a handle in a spill, and a location in a compaction.
	source uint32
}

func newRewrite(table *CellTable) *rewrite {
	return &rewrite{table: table, config: table.disk.store.config, maxOutputCount: table.disk.countFreeSlots()}
}

func startSpill(table *CellTable) *rewrite {
	r := newRewrite(table)
	r.releaseSlots = table.freezeSlots()
	r.chunks, r.moves = slices.Clone(table.cells.chunks), make([]move, 0, table.index.GetCount())
	for key, h := range table.index.visitPairs {
		r.moves = append(r.moves, move{key, uint32(h)})
	}
	return r
}

func startCompaction(table *CellTable, sources []*cellFile) *rewrite {
	r := newRewrite(table)
	for _, file := range sources {
		r.sources = append(r.sources, file.freezeRows())
		file.hasOnlyTakenCells = true // That holds at the end, unless a cell is returned or the job fails.
	}
	return r
}

func (r *rewrite) isSpill() bool { return len(r.sources) == 0 }

func (r *rewrite) Run() (err error) {
	if r.isSpill() {
		err = r.copyMemoryCells()
	}
	for i := 0; err == nil && i < len(r.sources); i++ {
		err = r.copyFile(r.sources[i])
	}
	if err == nil && r.writer != nil {
		err = r.finishOutput()
	}
	if err == nil {
		err = r.verifyOutputs()
	}
	if err != nil {
		if r.writer != nil {
			err = errors.Join(err, r.writer.Discard())
		}
		err = errors.Join(err, (&removal{r.config.Files, r.outputs}).Run())
		r.outputs, r.hasFailed = nil, true
	}
	return err
}

// copyMemoryCells sorts by key, which is roughly the order of deadlines and of waiters, so that their reads share pages.
func (r *rewrite) copyMemoryCells() error {
	slices.SortFunc(r.moves, func(a, b move) int { return cmp.Compare(a.key, b.key) })
	getSlot := func(m move) []byte {
		chunkIndex, slotIndex := handle(m.source).getPosition()
		return r.chunks[chunkIndex].getSlot(slotIndex)
	}
	for i, m := range r.moves {
		PrefetchSlice(getSlot(r.moves[min(i+spillPrefetchDistance, len(r.moves)-1)]))
		slot := getSlot(m)
		cell, hash := parseCell(slot)
		if cell == nil || getCellKey(cell) != m.key {
			return newDamageError(slot)
		}
		if err := r.writeCell(cell, hash); err != nil {
			return err
		}
	}
	return nil
}

func (r *rewrite) copyFile(source fileView) error {
	return scanSegment(source.file.Segment, func(rowIndex int, cell []byte, hash uint64) error {
		if !source.live.isSet(rowIndex) {
			return nil
		}
		r.moves = append(r.moves, move{getCellKey(cell), uint32(newLocation(source.file.slot, rowIndex))})
		return r.writeCell(cell, hash)
	})
}

// scanSegment verifies each cell of source, and passes it to visit, which must not retain it.
func scanSegment(source *rowstore.Segment, visit func(rowIndex int, cell []byte, hash uint64) error) error {
	var batch rowstore.Batch
	for batchIndex := range source.GetBatchCount() {
		if err := source.ReadBatch(batchIndex, &batch); err != nil {
			return err
		}
		for rowIndex, row := range batch.VisitRows {
			hash, err := verifyRow(source, rowIndex, row)
			if err == nil {
				err = visit(rowIndex, row, hash)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *rewrite) writeCell(cell []byte, hash uint64) (err error) {
	if r.writer == nil {
		if len(r.outputs) == r.maxOutputCount {
			return fmt.Errorf("a table has reached its limit of %d segments", maxFileCount)
		}
		r.writer, err = r.config.Files.Create(r.config.BatchBytes)
		if err != nil {
			return err
		}
		r.writer.KeepsAllSummaries = r.config.KeepsAllSummaries
	}
	var bodies rowstore.Bodies
	if r.table.FindBodies != nil {
		bodies = r.table.FindBodies(cell[cellHeaderBytes:]).AddOffset(cellHeaderBytes)
	}
	r.writer.Add(cell, hash, bodies)
	if r.writer.GetRowBytes() >= r.config.FileBytes || r.writer.GetRowCount() == maxFileRowCount {
		return r.finishOutput()
	}
	return nil
}

func (r *rewrite) finishOutput() error {
	output, err := r.writer.Finish()
	r.writer = nil
	if err == nil {
		r.outputs = append(r.outputs, output)
	}
	return err
}

// verifyOutputs reads each copy back before its source is given up.
func (r *rewrite) verifyOutputs() error {
	moves := r.moves
	for _, output := range r.outputs {
		err := scanSegment(output, func(rowIndex int, cell []byte, _ uint64) error {
			if key := getCellKey(cell); key != moves[rowIndex].key {
				return fmt.Errorf("row %d of the new segment %s has the key %#x, expected %#x", rowIndex, output.GetName(), key, moves[rowIndex].key)
			}
			return nil
		})
		if err != nil {
			return err
		}
		moves = moves[output.GetRowCount():]
	}
	return nil
}

func (r *rewrite) Complete() (isComplete bool) {
	if len(r.outputs) > 0 {
		r.applyMoves()
	}
	if len(r.outputs) > 0 {
		return false
	}
	if r.isSpill() {
		r.releaseSlots()
	}
	for _, source := range r.sources {
		source.file.useCount--
		source.file.hasOnlyTakenCells = source.file.hasOnlyTakenCells && !r.hasFailed
	}
	return true
}

func (r *rewrite) applyMoves() {
	t := r.table
	if r.target == nil {
		r.target, r.nextRowIndex = t.disk.addFile(r.outputs[0]), 0
	}
	count := min(maxCompletedMoves, r.target.GetRowCount()-r.nextRowIndex)
	if !t.disk.store.IsSpillDue() {
		count = min(count, pacedMoveCount)
	}
	for batch := range slices.Chunk(r.moves[:count], loadBatchSize) {
		for _, m := range batch {
			t.prefetches.Add(t.disk.index.getRegion(m.key))
			if r.isSpill() {
				t.prefetches.Add(t.index.GetRegion(m.key))
			}
		}
		t.prefetches.Flush()
		for _, m := range batch {
			r.applyMove(m, newLocation(r.target.slot, r.nextRowIndex))
			r.nextRowIndex++
		}
	}
	t.retireObsoleteCells()
	r.moves = r.moves[count:]
	if r.nextRowIndex == r.target.GetRowCount() {
		r.outputs, r.target = r.outputs[1:], nil
	}
}

func (r *rewrite) applyMove(m move, target location) {
	switch t, rowBytes := r.table, r.target.GetRowSize(target.getRowIndex()); {
	case r.isSpill() && t.index.tryDelete(m.key, uint64(m.source)):
		t.obsolete = append(t.obsolete, handle(m.source))
		t.indexedBytes -= rowBytes
		t.disk.index.insertEntry(m.key, target)
		t.disk.setLive(target, rowBytes, true)
	case !r.isSpill() && t.disk.index.moveEntry(m.key, location(m.source), target):
		t.disk.setLive(location(m.source), rowBytes, false)
		t.disk.setLive(target, rowBytes, true)
	}
}
