package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const maxHugePageHeapBytes = 8 << 30

// requestHugePages asks for transparent huge pages for the start of the heap, on systems that grant them only on
// request. The state is read at random, so with small pages most look-ups also miss the TLB.
//
// The runtime has no such option. But it never unmaps heap memory, and it allocates the lowest free address first:
// a large allocation that is never touched and then freed leaves an address range with the advice behind.
func requestHugePages() {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	size := min(maxHugePageHeapBytes, uint64(system.Totalram)*uint64(system.Unit)/8)
	// Without huge pages the node is only slower.
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
