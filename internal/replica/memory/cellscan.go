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
// call. It is complete, because the index of later stages depends on the choice record.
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
	// One batch is read while the indexers work on the other.
	batch, otherBatch := new(rowstore.Batch), new(rowstore.Batch)
	for file := range t.disk.visitLiveFiles {
		for batchIndex := range file.GetBatchCount() {
			t.disk.store.requireRead(file.ReadBatch(batchIndex, batch))
			wait()
			rows := liveRows{file, batch}
			wait = startIndexers(rows.visitCells, func() { rows.addToIndex(&t.disk.index) })
			batch, otherBatch = otherBatch, batch
		}
	}
}

// liveRows is a batch without its dead rows.
type liveRows struct {
	file  *cellFile
	batch *rowstore.Batch
}

func (r liveRows) visitCells(yield func(key uint64, content []byte) bool) {
	for rowIndex, row := range r.batch.VisitRows {
		if r.file.live.isSet(rowIndex) && !yield(getCellKey(row), row[cellHeaderBytes:]) {
			return
		}
	}
}

func (r liveRows) addToIndex(index *diskIndex) {
	for rowIndex, row := range r.batch.VisitRows {
		if r.file.live.isSet(rowIndex) {
			index.insertEntry(getCellKey(row), newLocation(r.file.slot, rowIndex))
		}
	}
}
