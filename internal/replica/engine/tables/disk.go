package tables

import (
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

// Bodies locates the parts of a cell that can be large, and of which the derived indexes read only the length.
type Bodies = rowstore.Bodies

// recordWithBodies is a record whose bodies a restart does not read from the disk.
type recordWithBodies interface {
	// FindBodies takes the output of AppendCell, and does not use its receiver.
	FindBodies(content []byte) Bodies
}

// ReadBodyRange is ReadBytes that returns the position of its result.
func (r *CellReader) ReadBodyRange() rowstore.Range {
	length := len(r.ReadBytes())
	return rowstore.Range{Start: r.Offset - length, End: r.Offset}
}

// AttachCellStore lets store move the cells of each RecordTable to disk.
func (r *Registry) AttachCellStore(store *memory.CellStore) {
	for _, container := range r.stored {
		if table, hasCells := container.StoredContainer.(interface{ attachCellStore(*memory.CellStore) }); hasCells {
			table.attachCellStore(store)
		}
	}
}

func (t *RecordTable[T, P]) attachCellStore(store *memory.CellStore) {
	store.AddTable(&t.Cells)
	if record, hasBodies := any(P(nil)).(recordWithBodies); hasBodies {
		t.Cells.FindBodies = func(cell []byte) Bodies {
			_, content := SplitCell(cell)
			return record.FindBodies(content).AddOffset(len(cell) - len(content))
		}
	}
}

// Indexer adds records to derived indexes. A record is valid only during the call, and its Bodies may be zeroed.
type Indexer[P any] struct {
	// Prefetch, unless it is nil, gets each record some time before Add.
	Prefetch func(*memory.PrefetchQueue, P)
	Add      func(P)
}

// BuildIndexes must be called once after Load. It builds the table's own indexes, and passes each record to indexer. Each of
// cellIndexers gets the cells instead, as from memory.CellTable.BuildIndexes, which saves their decoding. All run concurrently
// with each other, and must not use the table.
func (t *RecordTable[T, P]) BuildIndexes(indexer Indexer[P], cellIndexers ...func(memory.Cells)) {
	cellIndexers = append(cellIndexers, newCellIndexer(indexer, min(PrefetchBatchSize, t.GetCount())), func(cells memory.Cells) {
		for number, cell := range cells {
			shards, _ := SplitCell(cell)
			t.toggleShards(shards, number)
		}
	})
	t.byShard.isLoading = true
	t.Cells.BuildIndexes(cellIndexers...)
	t.byShard.finishLoading()
}

func newCellIndexer[T any, P decodedRecord[T]](indexer Indexer[P], batchSize int) func(memory.Cells) {
	var queue memory.PrefetchQueue
	batch := make([]T, 0, batchSize)
	addBatch := func() {
		queue.Flush()
		for i := range batch {
			indexer.Add(&batch[i])
		}
		batch = batch[:0]
	}
	return func(cells memory.Cells) {
		for number, cell := range cells {
			batch = batch[:len(batch)+1]
			record := decodeRecord(P(&batch[len(batch)-1]), number, cell)
			if indexer.Prefetch != nil {
				indexer.Prefetch(&queue, record)
			}
			if len(batch) == cap(batch) {
				addBatch()
			}
		}
		addBatch()
	}
}
