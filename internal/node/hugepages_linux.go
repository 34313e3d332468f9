package node

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxHugePageHeapBytes = 8 << 30

// requestHugePages asks for transparent huge pages for the start of the heap, on systems that grant them only on
// request. The state is read at random, so with small pages most look-ups also miss the TLB.
//
// The runtime has no such option. But it never unmaps heap memory, and it allocates the lowest free address first:
// a large allocation that is never touched and then freed leaves an address range with the advice behind.
func requestHugePages() heapRange {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return heapRange{}
	}
	size := min(maxHugePageHeapBytes, uint64(system.Totalram)*uint64(system.Unit)/8)
	// If the range begins in a freed page, make would clear all of it. Grow never does.
	var allocation strings.Builder
	allocation.Grow(int(size))
	allocation.WriteByte(0)
	heap := heapRange{uintptr(unsafe.Pointer(unsafe.StringData(allocation.String()))), size}
	allocation.Reset()
	// Without huge pages the node is only slower.
	_ = heap.adviseKernel(0, size, unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return heap
}

// populatePages maps the pages of a part of h without changing their contents.
func (h heapRange) populatePages(offset, length uint64) error {
	return h.adviseKernel(offset, length, unix.MADV_POPULATE_WRITE)
}

func (h heapRange) adviseKernel(offset, length uint64, advice uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, h.address+uintptr(offset), uintptr(length), advice); errno != 0 {
		return errno
	}
	return nil
}
