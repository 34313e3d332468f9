package node

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestRequestForHugePagesTouchesNoMemory(t *testing.T) {
	var before, after unix.Rusage
	testkit.RequireNoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	// The second range includes freed pages, as does the first if a collection has preceded it.
	requestHugePages()
	heap := requestHugePages()
	testkit.RequireNoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	if growth := uint64(after.Maxrss-before.Maxrss) << 10; growth > heap.size/8 {
		t.Errorf("the resident memory has grown by %d bytes, expected at most an eighth of %d", growth, heap.size)
	}
}
