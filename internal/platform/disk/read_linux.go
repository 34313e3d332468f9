package disk

import (
	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/platform"
)

var _ platform.NonblockingReader = osFile{}

// TryReadAt relies on Linux 5.9 and later, whose RWF_NOWAIT starts the read of the pages that are not cached.
func (f osFile) TryReadAt(buffer []byte, offset int64) bool {
	byteCount, err := unix.Preadv2(int(f.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && byteCount == len(buffer)
}
