package memory

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// A bucket is split above maxBucketEvents, and joins its predecessor below minBucketEvents.
	maxBucketEvents = 2048
	minBucketEvents = maxBucketEvents / 4
	// maxBucketChanges unsorted changes cause a merge.
	maxBucketChanges = 128
	// maxQueuedChanges changes are assigned to their buckets together, so that the cache misses overlap.
	maxQueuedChanges = maxQueuedRegions
)

// Event is an element of a Timeline. Events are ordered by Time, then Subject.
type Event struct{ Time, Subject uint64 }

func (e Event) precedes(other Event) bool {
	return e.Time < other.Time || (e.Time == other.Time && e.Subject < other.Subject)
}

func compareEvents(a, b Event) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	return cmp.Compare(a.Subject, b.Subject)
}

func (e Event) getHash() uint64 {
	hash := (e.Time*0x9e3779b97f4a7c15 ^ e.Subject) * 0xd6e8feb86659fd93
	return hash ^ hash>>32
}

// Timeline is an ordered set for events that are mostly deleted before their time, in random order. A write only
// appends to the bucket of its time range; a bucket is sorted when it is read or has collected enough changes. Each
// operation thus does bounded work. It is for derived data, and has no dump. The zero value is empty.
type Timeline struct {
	// Bucket i has the events from bounds[i] up to bounds[i+1]. The first bound is zero, and only the first bucket
	// can be empty.
	bounds  []Event
	buckets []eventBucket
	queue   []eventChange
	buffer  []Event
	hash    uint64
	count   int
	// first is the first event if isFirstKnown is set. It is read far more often than it changes.
	first        Event
	isFirstKnown bool
	prefetches   PrefetchQueue
}

type eventBucket struct {
	// events is sorted. An event is present if it occurs an odd number of times in events and changes together.
	events, changes []Event
	// These describe the present events. A merge verifies them.
	count int
	hash  uint64
}

type eventChange struct {
	event Event
	// delta is 1 for an insertion and -1 for a deletion.
	delta, bucketIndex int
}

// Insert adds an event that is absent.
func (t *Timeline) Insert(event Event) { t.queueChange(event, 1) }

// Delete removes an event that is present.
func (t *Timeline) Delete(event Event) { t.queueChange(event, -1) }

func (t *Timeline) queueChange(event Event, delta int) {
	t.isFirstKnown = t.isFirstKnown && t.first.precedes(event)
	t.count += delta
	t.hash += uint64(delta) * event.getHash()
	t.queue = append(t.queue, eventChange{event: event, delta: delta})
	if len(t.queue) == maxQueuedChanges {
		t.distributeChanges()
	}
}

// halveRange is one step of a binary search among length buckets from index on. It has no branch on the comparison,
// which would be unpredictable.
func (t *Timeline) halveRange(event Event, index, length int) (nextIndex int) {
	bound := &t.bounds[index+length/2]
	_, borrow := bits.Sub64(event.Subject, bound.Subject, 0)
	_, borrow = bits.Sub64(event.Time, bound.Time, borrow)
	return index + length/2&(int(borrow)-1)
}

func (t *Timeline) findBucket(event Event) (index int) {
	for length := len(t.bounds); length > 1; length -= length / 2 {
		index = t.halveRange(event, index, length)
	}
	return index
}

func (t *Timeline) distributeChanges() {
	if t.bounds == nil {
		t.bounds, t.buckets = make([]Event, 1), make([]eventBucket, 1)
	}
	for length := len(t.bounds); length > 1; length -= length / 2 {
		for i := range t.queue {
			change := &t.queue[i]
			change.bucketIndex = t.halveRange(change.event, change.bucketIndex, length)
		}
	}
	for _, change := range t.queue {
		changes := t.buckets[change.bucketIndex].changes
		t.prefetches.Add(GetSliceRegion(changes[len(changes):min(len(changes)+1, cap(changes))]))
	}
	t.prefetches.Flush()
	unbalanced := t.queue[:0]
	for _, change := range t.queue {
		b := &t.buckets[change.bucketIndex]
		b.changes = append(b.changes, change.event)
		b.count += change.delta
		b.hash += uint64(change.delta) * change.event.getHash()
		if len(b.changes) == maxBucketChanges || b.count == 0 || b.count == maxBucketEvents+1 {
			unbalanced = append(unbalanced, change)
		}
	}
	// This comes last, because it changes the indexes of buckets.
	for _, change := range unbalanced {
		t.balanceBucket(t.findBucket(change.event))
	}
	t.queue = t.queue[:0]
}

func (t *Timeline) balanceBucket(index int) {
	events := t.getSortedEvents(index)
	if len(events) < minBucketEvents && index > 0 {
		t.bounds, t.buckets = slices.Delete(t.bounds, index, index+1), slices.Delete(t.buckets, index, index+1)
		index--
		events = append(t.getSortedEvents(index), events...)
		t.buckets[index].setEvents(events)
	}
	if len(events) > maxBucketEvents {
		var upper eventBucket
		upper.setEvents(slices.Clone(events[len(events)/2:]))
		t.buckets[index].setEvents(slices.Clone(events[:len(events)/2]))
		t.bounds = slices.Insert(t.bounds, index+1, upper.events[0])
		t.buckets = slices.Insert(t.buckets, index+1, upper)
	}
}

func hashEvents(events []Event) (hash uint64) {
	for _, event := range events {
		hash += event.getHash()
	}
	return hash
}

func (b *eventBucket) setEvents(events []Event) {
	b.events, b.count, b.hash = events, len(events), hashEvents(events)
}

// getSortedEvents merges the changes of a bucket into its events.
func (t *Timeline) getSortedEvents(index int) []Event {
	b := &t.buckets[index]
	if len(b.changes) == 0 {
		return b.events
	}
	slices.SortFunc(b.changes, compareEvents)
	merged, rest := t.buffer[:0], b.events
	for _, change := range b.changes {
		count := 0
		for count < len(rest) && !change.precedes(rest[count]) {
			count++
		}
		merged, rest = append(merged, rest[:count]...), rest[count:]
		if last := len(merged) - 1; last >= 0 && merged[last] == change {
			merged = merged[:last]
		} else {
			merged = append(merged, change)
		}
	}
	merged = append(merged, rest...)
	if hash := hashEvents(merged); len(merged) != b.count || hash != b.hash {
		panic(fmt.Errorf("%w: a bucket has %d events with the hash %016x, expected %d with %016x",
			platform.ErrDamagedMemory, len(merged), hash, b.count, b.hash))
	}
	if cap(b.events) > 2*len(merged) {
		b.events = nil
	}
	t.buffer, b.events, b.changes = merged, append(b.events[:0], merged...), b.changes[:0]
	return b.events
}

// Seek returns the first event that does not precede pivot.
func (t *Timeline) Seek(pivot Event) (first Event, exists bool) {
	if !t.isFirstKnown {
		t.first, t.isFirstKnown = t.searchBuckets(Event{})
	}
	if t.isFirstKnown && t.first.precedes(pivot) {
		return t.searchBuckets(pivot)
	}
	return t.first, t.isFirstKnown
}

func (t *Timeline) searchBuckets(pivot Event) (first Event, exists bool) {
	t.distributeChanges()
	for index := t.findBucket(pivot); index < len(t.buckets); index++ {
		events := t.getSortedEvents(index)
		if position, _ := slices.BinarySearchFunc(events, pivot, compareEvents); position < len(events) {
			return events[position], true
		}
	}
	return Event{}, false
}

// GetLast returns the last event, or the zero Event if there is none.
func (t *Timeline) GetLast() Event {
	if t.count == 0 {
		return Event{}
	}
	t.distributeChanges()
	events := t.getSortedEvents(len(t.buckets) - 1)
	return events[len(events)-1]
}

// GetCount returns the number of events.
func (t *Timeline) GetCount() int { return t.count }

// GetHash returns a hash of the content that does not depend on the order of writes.
func (t *Timeline) GetHash() uint64 { return t.hash }
