package testkit

import (
	"runtime"
	"testing"
)

// RequireAllocationLimit fails the test if the process allocates more than maxBytes during call. No other
// test may run meanwhile, which holds in a fuzz target.
func RequireAllocationLimit(t testing.TB, maxBytes int, call func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	call()
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > uint64(maxBytes) {
		t.Fatalf("the call allocated %d bytes, expected at most %d", allocatedBytes, maxBytes)
	}
}
