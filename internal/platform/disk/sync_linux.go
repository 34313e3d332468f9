package disk

import (
	"io/fs"
	"syscall"
)

// Sync uses fdatasync, which writes no metadata if only timestamps have changed. Other systems
// use os.File.Sync, which is F_FULLFSYNC on macOS.
func (f osFile) Sync() error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error = syscall.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for syncErr == syscall.EINTR {
			syncErr = syscall.Fdatasync(int(descriptor))
		}
	})
	if err == nil {
		err = syncErr
	}
	if err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}
