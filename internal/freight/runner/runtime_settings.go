package runner

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	// garbageAllowanceBytes is about how much the player allocates between two collections.
	garbageAllowanceBytes = 256 << 20
	// The player gets a thread for each contractsPerThread per second, and at most one CPU in playerCPUDivisor.
	contractsPerThread = 15_000
	playerCPUDivisor   = 3
	minPlayerThreads   = 4
)

// limitThreads lowers GOMAXPROCS until restoreLimit is called, unless that variable is set. Threads that the player
// does not need would spin on the CPUs of a local cluster (journal/freight-at-scale.md).
func limitThreads(index *trace.Index) (restoreLimit func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	cpuCount := runtime.GOMAXPROCS(0)
	rate := (index.Contracts.Len() - index.InheritedCount) / int(max(index.EndAt/trace.Second, 1))
	runtime.GOMAXPROCS(min(cpuCount, max(minPlayerThreads, min(1+rate/contractsPerThread, cpuCount/playerCPUDivisor))))
	return runtime.SetDefaultGOMAXPROCS
}

// setGarbageAllowance replaces the collector's default of doubling the heap, unless GOGC is set. The
// heap is almost free of pointers, so a collection is cheap at any size, and doubling would waste
// gigabytes on a long trace and collect too often on a short one.
func setGarbageAllowance() {
	if os.Getenv("GOGC") != "" {
		return
	}
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	debug.SetGCPercent(int(min(max(100*garbageAllowanceBytes/statistics.HeapAlloc, 1), 400)))
}
