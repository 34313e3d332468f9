package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// Between collections the heap may grow by what the node allocates in collectionInterval, within minGarbageBytes
	// and maxGarbageBytes, and at least by minGarbagePercent.
	collectionInterval = 2 * time.Second
	minGarbageBytes    = 96 << 20
	maxGarbageBytes    = 384 << 20
	minGarbagePercent  = 10
	maxGarbagePercent  = 1600
	tuneInterval       = 500 * time.Millisecond
	// That allowance falls by at most 1/garbageDecayDivisor per tuneInterval, and so halves in 22 s. The runtime returns a lost
	// allowance to the kernel in small pieces, and the memory then comes back without huge pages (journal/small-cpu-savings.md).
	garbageDecayDivisor = 64
)

// tuneGarbageCollector keeps the collector's headroom nearly constant, unless GOGC is set. Most of a large
// heap is pointer-free state that a collection does not scan, so the default of doubling it would cost
// memory and save no time.
func tuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	ticker := time.NewTicker(tuneInterval)
	defer ticker.Stop()
	metrics.Read(samples)
	var garbageBytes uint64
	for current := 100; ; {
		previousBytes := samples[1].Value.Uint64()
		metrics.Read(samples)
		liveBytes := max(1, samples[0].Value.Uint64())
		garbageBytes = computeGarbageBytes(garbageBytes, samples[1].Value.Uint64()-previousBytes)
		percent := int(min(maxGarbagePercent, max(minGarbagePercent, 100*garbageBytes/liveBytes)))
		// Each change stops the world briefly.
		if percent*8 < current*7 || percent*7 > current*8 {
			current = percent
			debug.SetGCPercent(percent)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// computeGarbageBytes returns the allowance that follows previousBytes, after a tuneInterval with allocatedBytes.
func computeGarbageBytes(previousBytes, allocatedBytes uint64) uint64 {
	neededBytes := allocatedBytes * uint64(collectionInterval/tuneInterval)
	return min(max(neededBytes, previousBytes-previousBytes/garbageDecayDivisor, minGarbageBytes), maxGarbageBytes)
}
