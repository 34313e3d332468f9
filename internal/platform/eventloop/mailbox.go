package eventloop

import "sync"

// mailbox passes items from any goroutine to the one that has acquired it, in batches. It does not limit its length:
// each producer limits the items that it has outstanding.
//
// Invariant: a mailbox with items is acquired.
type mailbox[Item any] struct {
	// batch belongs to the consumer. Its array is reused for the batch after the next.
	batch []Item

	mutex      sync.Mutex
	items      []Item
	isAcquired bool
	isClosed   bool
}

// putItems appends items, or drops them if the mailbox is closed. If it returns true, the caller has acquired the
// mailbox, and must consume it or pass that duty on.
func (m *mailbox[Item]) putItems(items ...Item) (hasAcquired bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return false
	}
	m.items = append(m.items, items...)
	hasAcquired, m.isAcquired = !m.isAcquired, true
	return hasAcquired
}

// takeItems returns all items, without waiting. The result is valid until the next call.
func (m *mailbox[Item]) takeItems() []Item {
	clear(m.batch)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.batch, m.items = m.items, m.batch[:0]
	return m.batch
}

func (m *mailbox[Item]) hasWork() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.items) > 0
}

// releaseIfIdle gives up the acquired mailbox and returns true, unless it has items.
func (m *mailbox[Item]) releaseIfIdle() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isAcquired = len(m.items) > 0
	return !m.isAcquired
}

// closeQueue drops all present and later items.
func (m *mailbox[Item]) closeQueue() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items, m.isClosed = nil, true
}
