package memory

import (
	"iter"

	"github.com/gendry-freight/reprise/internal/platform/compute"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

// Cells is an iterator over the keys and contents of cells, in an order that must not affect replicated state.
type Cells = iter.Seq2[uint64, []byte]

// Scan calls visit for each cell, in an order that must not affect replicated state. visit must not modify the table. The
// contents stay valid like those of Get.
func (t *CellTable) Scan(visit func(key uint64, content []byte)) {
	t.retireEndedCells()
	for key, content := range t.visitMemoryCells {
		visit(key, content)
	}
	for file := range t.disk.visitLiveFiles {
		file.verifyBitmap()
		for batchIndex := range file.GetBatchCount() {
			var batch rowstore.Batch
			t.disk.store.requireRead(file.ReadBatch(batchIndex, &batch))
			for rowIndex, row := range batch.VisitRows {
				if file.live.isSet(rowIndex) {
					_, err := verifyRow(file.Segment, rowIndex, row)
					t.disk.store.requireRead(err)
					visit(getCellKey(row), row[cellHeaderBytes:])
				}
			}
		}
	}
}

// visitMemoryCells follows retireEndedCells.
func (t *CellTable) visitMemoryCells(yield func(key uint64, content []byte) bool) {
	for slot := range visitLiveSlots(t.cells.chunks) {
		cell, _ := parseCell(slot)
		if cell == nil {
			panic(newDamageError(slot))
		}
		if !yield(getCellKey(cell), cell[cellHeaderBytes:]) {
			return
		}
	}
}

// BuildIndexes must be called once after Load. It builds the table's own index, and passes all cells to each of indexers,
// in several calls. Different indexers run concurrently, and must not use the table. A content is valid only during the
// call, and the results of FindBodies may be zeroed in it.
func (t *CellTable) BuildIndexes(indexers ...func(Cells)) {
	startIndexers := func(cells Cells, tasks ...func()) (wait func()) {
		for _, indexCells := range indexers {
			tasks = append(tasks, func() { indexCells(cells) })
		}
		return compute.StartTasks(tasks...)
	}
	t.retireEndedCells()
	t.disk.index.reserveEntries(t.disk.count)
	wait := startIndexers(t.visitMemoryCells)
	defer func() { wait() }()
	// One step is read while the indexers work on the other.
	step, otherStep := new(indexingStep), new(indexingStep)
	finishStep := func() {
		wait()
		started := step
		wait = startIndexers(started.visitCells, func() {
			for i := range started.batchCount {
				started.batches[i].addToIndex(&t.disk.index)
			}
		})
		step, otherStep = otherStep, step
		step.batchCount = 0
	}
	for file := range t.disk.visitLiveFiles {
		for batchIndex := range file.GetBatchCount() {
			rows := &step.batches[step.batchCount]
			rows.file = file
			t.disk.store.requireRead(file.ReadSummary(batchIndex, &rows.batch))
			step.batchCount++
			if step.batchCount == len(step.batches) {
				finishStep()
			}
		}
	}
	if step.batchCount > 0 {
		finishStep()
	}
}

// batchesPerIndexingStep gives each indexer about 20 ms of work. A step waits for the slowest one, which on a busy machine
// includes its delay in the operating system's scheduler.
const batchesPerIndexingStep = 8

// indexingStep has the rows of one call of each indexer.
type indexingStep struct {
	batches    [batchesPerIndexingStep]liveRows
	batchCount int
}

// liveRows is a batch without its dead rows.
type liveRows struct {
	file  *cellFile
	batch rowstore.Batch
}

func (s *indexingStep) visitCells(yield func(key uint64, content []byte) bool) {
	for i := range s.batchCount {
		rows := &s.batches[i]
		for rowIndex, row := range rows.batch.VisitRows {
			if rows.file.live.isSet(rowIndex) && !yield(getCellKey(row), row[cellHeaderBytes:]) {
				return
			}
		}
	}
}

func (r *liveRows) addToIndex(index *diskIndex) {
	var queue PrefetchQueue
	pending := make([]move, 0, loadBatchSize)
	insertPending := func() {
		queue.Flush()
		for _, m := range pending {
			index.insertEntry(m.key, location(m.source))
		}
		pending = pending[:0]
	}
	for rowIndex, row := range r.batch.VisitRows {
		if r.file.live.isSet(rowIndex) {
			queue.Add(index.getRegion(getCellKey(row)))
			pending = append(pending, move{getCellKey(row), uint32(newLocation(r.file.slot, rowIndex))})
		}
		if len(pending) == cap(pending) {
			insertPending()
		}
	}
	insertPending()
}
