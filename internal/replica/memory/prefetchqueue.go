package memory

import "unsafe"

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

// PrefetchQueue collects regions and prefetches them in one loop. A prefetch instruction does not wait for its cache
// line, but does wait for the translation of its address, which in a virtual machine takes longer. The processor
// overlaps the translations only of instructions that are close together. The zero value is empty.
type PrefetchQueue struct {
	count   int
	regions [192]Region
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
