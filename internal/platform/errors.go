package platform

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
)

// ErrCorrupt is matched by errors that mean that stored data is damaged, as opposed to a disk that is
// full or failing. A replica that meets it halts, and is rebuilt once its peers have a valid copy.
var ErrCorrupt = errors.New("stored data is corrupt")

// ErrUnreadable is an ErrCorrupt that may be transient, so the halted replica also tries again.
var ErrUnreadable = fmt.Errorf("%w or unreadable", ErrCorrupt)

// ClassifyReadError adds ErrUnreadable to an EIO from the read of a file. It returns any other err unchanged.
func ClassifyReadError(err error) error {
	if pathError, hasPath := errors.AsType[*fs.PathError](err); hasPath && pathError.Op == "read" && errors.Is(pathError, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// ErrIrreproducibleState is matched by errors that mean that undamaged files do not yield the state that the group has
// acknowledged. Such a software defect may affect every replica, so a replica that meets it halts and keeps its data.
var ErrIrreproducibleState = errors.New("the stored data does not reproduce the acknowledged state")

// ErrUnsupportedFormat is matched by errors that mean that intact data has an unsupported format version
// or belongs to another cluster or node. A node that meets it stops and leaves the data as it is.
var ErrUnsupportedFormat = formatversion.ErrUnsupportedFormat

// ErrDamagedMemory is matched by errors that mean that a value in memory no longer has its checksum. A callback may
// panic with such an error, which has the effect of Loop.Restart: the disk holds only confirmed state.
var ErrDamagedMemory = errors.New("a value in memory is damaged")

// RestartOnDamagedMemory is deferred by a Loop around its callbacks. Any other panic continues.
func RestartOnDamagedMemory(loop Loop) {
	failure := recover()
	if err, isError := failure.(error); isError && errors.Is(err, ErrDamagedMemory) {
		loop.Restart(err)
	} else if failure != nil {
		panic(failure)
	}
}
