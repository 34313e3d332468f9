package socketloop

// Batcher collects the items that the tasks of one loop produce in one round, and processes them at its end. A batch
// thus grows with the load, and waits for no timer.
type Batcher[Item any] struct {
	// batches is immutable. Each value is confined to its loop.
	batches map[*loop]*batch[Item]
}

type batch[Item any] struct {
	items      []Item
	flushItems func()
}

// NewBatcher returns a Batcher that calls process on the loops of pool. process must not block or keep its argument.
func NewBatcher[Item any](pool *Pool, process func([]Item)) *Batcher[Item] {
	batches := map[*loop]*batch[Item]{}
	for _, loop := range pool.loops {
		b := &batch[Item]{}
		b.flushItems = func() {
			process(b.items)
			clear(b.items)
			b.items = b.items[:0]
		}
		batches[loop] = b
	}
	return &Batcher[Item]{batches}
}

// AddItem must be called by task.
func (b *Batcher[Item]) AddItem(task *Task, item Item) {
	batch := b.batches[task.loop]
	batch.items = append(batch.items, item)
	if len(batch.items) == 1 {
		task.loop.postCallback(batch.flushItems)
	}
}
