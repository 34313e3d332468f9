package memory

import "unsafe"

// maxQueuedRegions is enough for one batch of commands.
const maxQueuedRegions = 192

// Region is a range of memory to prefetch, within one allocation. The zero value is empty.
type Region struct {
	address   unsafe.Pointer
	byteCount uintptr
}

// GetRegion returns the memory of a value that is not nil.
func GetRegion[T any](value *T) Region {
	return Region{unsafe.Pointer(value), unsafe.Sizeof(*value)}
}

// GetSliceRegion returns the memory of the first elements of a slice.
func GetSliceRegion[T any](elements []T) Region {
	first := unsafe.SliceData(elements)
	return Region{unsafe.Pointer(first), min(maxPrefetchBytes, uintptr(len(elements))*unsafe.Sizeof(*first))}
}

// GetStringRegion returns the memory of the first bytes of text.
func GetStringRegion(text string) Region {
	return Region{unsafe.Pointer(unsafe.StringData(text)), min(maxPrefetchBytes, uintptr(len(text)))}
}

// PrefetchQueue collects regions and loads them in one loop, in which their cache misses overlap best. The zero value
// is empty.
type PrefetchQueue struct {
	count   int
	regions [maxQueuedRegions]Region
}

// Add queues a region. A full queue drops it.
func (q *PrefetchQueue) Add(region Region) {
	if region.byteCount > 0 && q.count < len(q.regions) {
		q.regions[q.count] = region
		q.count++
	}
}

// Flush loads the queued regions into the processor's cache.
func (q *PrefetchQueue) Flush() {
	if q.count > 0 {
		loadRegions(q.regions[:q.count])
		clear(q.regions[:q.count])
		q.count = 0
	}
}

// streamStepBytes is the size of the regions that one PrefetchStream.Advance prefetches.
const streamStepBytes = 1536

// PrefetchStream prefetches a list of regions gradually, while its caller works on the earlier ones. The zero value is
// empty.
type PrefetchStream struct {
	regions   []Region
	nextIndex int
}

// Reset empties the stream.
func (s *PrefetchStream) Reset() {
	clear(s.regions)
	s.regions, s.nextIndex = s.regions[:0], 0
}

// Add appends a region.
func (s *PrefetchStream) Add(region Region) {
	if region.byteCount > 0 {
		s.regions = append(s.regions, region)
	}
}

// Advance starts loading the next few regions into the processor's cache.
func (s *PrefetchStream) Advance() {
	for byteCount := uintptr(0); byteCount < streamStepBytes && s.nextIndex < len(s.regions); s.nextIndex++ {
		region := s.regions[s.nextIndex]
		prefetchLines(region.address, region.byteCount)
		byteCount += region.byteCount
	}
}

// Split returns up to byteCount first bytes of r, and the rest.
func (r Region) Split(byteCount uintptr) (first, rest Region) {
	if byteCount >= r.byteCount {
		return r, Region{}
	}
	return Region{r.address, byteCount}, Region{unsafe.Add(r.address, byteCount), r.byteCount - byteCount}
}
