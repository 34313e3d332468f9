//go:build !race

package worker

import (
	"fmt"
	"os"
	"syscall"
)

// addressSpaceSlackBytes leaves room for thread stacks and for the runtime's own reservations.
const addressSpaceSlackBytes = 512 << 20

// limitAddressSpace makes the kernel refuse an allocation that is so large that the watchdog could
// react only after it had been filled. The runtime then ends the process with "out of memory".
func limitAddressSpace(memoryLimitBytes, cutBytes int64) error {
	statistics, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return err
	}
	var pageCount int64
	if _, err := fmt.Sscan(string(statistics), &pageCount); err != nil {
		return err
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_AS, &limit); err != nil {
		return err
	}
	// The heap never returns address space, so fragmentation needs a multiple of the memory limit.
	spareBytes := 2*memoryLimitBytes + addressSpaceSlackBytes - cutBytes
	limit.Cur = min(limit.Cur, uint64(pageCount*int64(os.Getpagesize())+spareBytes))
	return syscall.Setrlimit(syscall.RLIMIT_AS, &limit)
}
