package socketloop

// Batcher collects the items that the tasks of one round produce, and processes them at its end. A batch thus grows
// with the load, and waits for no timer. It is confined to its loop.
type Batcher[Item any] struct {
	loop       *Loop
	items      []Item
	flushItems func()
}

// NewBatcher returns a Batcher that calls process on loop. process must neither keep its argument nor add an item.
func NewBatcher[Item any](loop *Loop, process func([]Item)) *Batcher[Item] {
	b := &Batcher[Item]{loop: loop}
	b.flushItems = func() {
		process(b.items)
		clear(b.items)
		b.items = b.items[:0]
	}
	return b
}

// AddItem adds item to the next batch.
func (b *Batcher[Item]) AddItem(item Item) {
	b.items = append(b.items, item)
	if len(b.items) == 1 {
		b.loop.Post(b.flushItems)
	}
}
