package node

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestRequestForHugePagesTouchesNoMemory(t *testing.T) {
	var before, after unix.Rusage
	testkit.RequireNoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	// This leaves freed pages at the end of the heap, as a collection during the initialization can.
	runtime.KeepAlive(make([]byte, 64<<20))
	runtime.GC()
	heap := requestHugePages()
	testkit.RequireNoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	if growth := uint64(after.Maxrss-before.Maxrss) << 10; growth > heap.size/8 {
		t.Errorf("the resident memory has grown by %d bytes, expected at most an eighth of %d", growth, heap.size)
	}
}
