package runner

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// garbageAllowanceBytes is about how much the player allocates between two collections.
	garbageAllowanceBytes = 256 << 20
	// A local cluster needs more than playerCPUDivisor times the player's CPU time at any rate.
	playerCPUDivisor = 6
	minPlayerThreads = 4
)

// limitThreads lowers GOMAXPROCS until restoreLimit is called, unless that variable is set. Threads that the player
// does not need would spin on the CPUs of a local cluster (journal/freight-at-scale.md).
func limitThreads() (restoreLimit func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	cpuCount := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(cpuCount, max(minPlayerThreads, cpuCount/playerCPUDivisor)))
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
