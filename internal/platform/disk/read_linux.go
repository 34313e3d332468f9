package disk

import (
	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/platform"
)

var _ platform.NonblockingReader = osFile{}

// TryReadAt relies on Linux 5.9 and later, whose RWF_NOWAIT starts the read of the pages that are not cached.
func (f osFile) TryReadAt(buffer []byte, offset int64) (isFilled bool) {
	// Control keeps a concurrent Close from releasing the descriptor.
	connection, err := f.SyscallConn()
	return err == nil && connection.Control(func(descriptor uintptr) {
		byteCount, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
		isFilled = err == nil && byteCount == len(buffer)
	}) == nil && isFilled
}
