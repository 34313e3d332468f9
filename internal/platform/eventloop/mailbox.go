package eventloop

import "sync"

// mailbox passes items from any goroutine to one consumer, in batches. It does not limit its length:
// each producer limits the items that it has outstanding.
type mailbox[Item any] struct {
	// signal is sent to when items becomes non-empty, so a batch costs one wake-up at most.
	signal chan struct{}
	// batch belongs to the consumer. Its array is reused for the batch after the next.
	batch []Item

	mutex    sync.Mutex
	items    []Item
	isClosed bool
}

func newMailbox[Item any]() *mailbox[Item] { return &mailbox[Item]{signal: make(chan struct{}, 1)} }

// putItem appends item, or drops it if the mailbox is closed.
func (m *mailbox[Item]) putItem(item Item) {
	m.mutex.Lock()
	if m.isClosed {
		m.mutex.Unlock()
		return
	}
	m.items = append(m.items, item)
	isFirst := len(m.items) == 1
	m.mutex.Unlock()
	if isFirst {
		m.wakeConsumer()
	}
}

func (m *mailbox[Item]) wakeConsumer() {
	select {
	case m.signal <- struct{}{}:
	default:
	}
}

// takeItems returns all items, without waiting. The result is valid until the next call.
func (m *mailbox[Item]) takeItems() []Item {
	clear(m.batch)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.batch, m.items = m.items, m.batch[:0]
	return m.batch
}

// closeQueue drops all items and wakes the consumer.
func (m *mailbox[Item]) closeQueue() {
	m.mutex.Lock()
	m.items, m.isClosed = nil, true
	m.mutex.Unlock()
	m.wakeConsumer()
}
