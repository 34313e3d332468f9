package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The heap may grow by the larger of minGarbageBytes and minGarbagePercent between collections.
	minGarbageBytes   = 96 << 20
	minGarbagePercent = 10
	maxGarbagePercent = 800
	tuneInterval      = 500 * time.Millisecond
)

// tuneGarbageCollector keeps the collector's headroom nearly constant, unless GOGC is set. Most of a large
// heap is pointer-free state that a collection does not scan, so the default of doubling it would cost
// memory and save no time.
func tuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(tuneInterval)
	defer ticker.Stop()
	for current := 100; ; {
		metrics.Read(samples)
		liveBytes := max(1, samples[0].Value.Uint64())
		percent := int(min(maxGarbagePercent, max(minGarbagePercent, 100*minGarbageBytes/liveBytes)))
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
