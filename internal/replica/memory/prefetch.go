package memory

import "unsafe"

// One look-up is a chain of dependent cache misses. A loop that does one link of many chains lets the
// processor overlap them. Nothing in this file affects a result.

const maxPrefetchBytes = 512

// Prefetch starts loading a value into the processor's cache. value may be nil.
func Prefetch[T any](value *T) {
	if value != nil {
		prefetchLines(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// PrefetchSlice starts loading the first elements of a slice.
func PrefetchSlice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchLines(unsafe.Pointer(&elements[0]),
			min(maxPrefetchBytes, uintptr(len(elements))*unsafe.Sizeof(elements[0])))
	}
}

type prefetcher struct {
	probes  []probe
	handles []handle
}

type probe struct {
	segment *segment
	keyHash uint32
}

// AddPrefetch announces that key will be used soon after the next Prefetch.
func (t *Table) AddPrefetch(key []byte) {
	if t.count > 0 {
		s, keyHash := t.locateSegment(key)
		Prefetch(s)
		t.prefetcher.probes = append(t.prefetcher.probes, probe{s, keyHash})
	}
}

// Prefetch loads the index entries and the records of the announced keys into the processor's cache.
func (t *Table) Prefetch() {
	p := &t.prefetcher
	for _, probe := range p.probes {
		if s := probe.segment; len(s.entries) > 0 {
			run := s.entries[s.getHome(probe.keyHash):]
			PrefetchSlice(run[:min(len(run), 8)])
		}
	}
	for _, probe := range p.probes {
		s := probe.segment
		for position := s.getHome(probe.keyHash); len(s.entries) > 0 && s.entries[position] != 0; position =
			s.getNext(position) {
			if entry := s.entries[position]; getKeyHash(entry) == probe.keyHash {
				chunkIndex, _ := handle(entry).getPosition()
				Prefetch(&t.records.chunks[chunkIndex])
				p.handles = append(p.handles, handle(entry))
				break
			}
		}
	}
	for _, h := range p.handles {
		chunkIndex, slot := h.getPosition()
		c := &t.records.chunks[chunkIndex]
		PrefetchSlice(c.getSlot(slot))
		Prefetch(&c.live[slot/64])
	}
	p.probes, p.handles = p.probes[:0], p.handles[:0]
}
