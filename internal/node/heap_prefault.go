package node

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	hugePageBytes = 2 << 20
	// Each prefaultInterval, the pages that the heap will need within prefaultHorizon are mapped.
	prefaultInterval = 200 * time.Millisecond
	prefaultHorizon  = 2 * time.Second
)

// heapRange is the start of the heap's address space, which the runtime fills in ascending order.
type heapRange struct {
	address uintptr
	size    uint64
}

// prefaultPages maps the pages into which the heap is about to grow, until ctx ends. In a virtual machine, the first
// touch of a huge page can stall a loop for milliseconds (journal/wake-ups.md).
func (h heapRange) prefaultPages(ctx context.Context) {
	var previous heapSample
	for contexttime.Sleep(ctx, prefaultInterval) {
		current := sampleHeap()
		start, end := current.predictGrowth(previous)
		// One page per call keeps the kernel's lock on the address space available.
		for offset := start; offset < end && offset+hugePageBytes <= h.size; offset += hugePageBytes {
			if h.populatePages(offset, hugePageBytes) != nil {
				break // The kernel is older than 5.14 or short of memory. The node is only slower.
			}
		}
		previous = current
	}
}

// heapSample holds the runtime's statistics of the heap.
type heapSample struct {
	// allocatedBytes counts all allocations so far.
	allocatedBytes uint64
	// mappedBytes includes the free pages that the runtime has not returned to the kernel.
	mappedBytes uint64
	// usedBytes excludes them, and will have grown to goalBytes by the end of the next collection.
	usedBytes, goalBytes uint64
}

func sampleHeap() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) uint64 { return samples[index].Value.Uint64() }
	allocated, goal, free, objects := getValue(0), getValue(1), getValue(2), getValue(3)
	overhead := getValue(4) + getValue(5)
	return heapSample{allocated, objects + overhead + free, objects + overhead, goal + overhead}
}

// predictGrowth returns the offsets of the unmapped part of the heap that the rate of allocation since previous
// reaches within prefaultHorizon. It is empty if end <= start.
func (s heapSample) predictGrowth(previous heapSample) (start, end uint64) {
	if previous.allocatedBytes == 0 {
		return 0, 0
	}
	expectedBytes := (s.allocatedBytes - previous.allocatedBytes) * uint64(prefaultHorizon/prefaultInterval)
	return s.mappedBytes, min(s.goalBytes, s.usedBytes+expectedBytes)
}
