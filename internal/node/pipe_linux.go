package node

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxPipeBytes is the default limit of an unprivileged process.
const maxPipeBytes = 1 << 20

// enlargePipe saves context switches if file is a pipe, and otherwise has no effect.
func enlargePipe(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, maxPipeBytes) }
