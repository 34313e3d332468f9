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
	for current := 100; ; {
		previousBytes := samples[1].Value.Uint64()
		metrics.Read(samples)
		liveBytes := max(1, samples[0].Value.Uint64())
		garbageBytes := (samples[1].Value.Uint64() - previousBytes) * uint64(collectionInterval/tuneInterval)
		garbageBytes = min(max(garbageBytes, minGarbageBytes), maxGarbageBytes)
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
