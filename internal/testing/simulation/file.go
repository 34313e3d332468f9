package simulation

import (
	"io"
	"io/fs"
	"syscall"

	"github.com/zeebo/xxh3"
)

// file is an open file. It implements platform.File.
type file struct {
	mount      *mount
	path       string
	inode      *inode
	isWritable bool
	isClosed   bool
}

// accessDisk is mount.access for a file that must still be open.
func (f *file) accessDisk(operation string, action func(disk *Disk) error) error {
	return f.mount.accessDisk(operation, f.path, func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		if checkAccess := f.mount.disk.checkAccess; checkAccess != nil {
			if err := checkAccess(operation, f.path); err != nil {
				return err
			}
		}
		return action(f.mount.disk)
	})
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.accessDisk("read", func(*Disk) error {
		switch {
		case f.inode.isDirectory():
			return syscall.EISDIR
		case offset < 0:
			return syscall.EINVAL
		case offset < int64(len(f.inode.data)):
			byteCount = copy(buffer, f.inode.data[offset:])
		}
		return nil
	})
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.accessDisk("write", func(disk *Disk) (err error) {
		switch {
		case !f.isWritable:
			return syscall.EBADF
		case offset < 0:
			return syscall.EINVAL
		case len(data) == 0:
			return nil
		}
		byteCount = len(data)
		if disk.isFull || disk.isFaultDueLocked() {
			// An interrupted write stops at a sector boundary.
			end := int(offset) + disk.random.IntN(len(data))
			byteCount = max(end/SectorBytes*SectorBytes-int(offset), 0)
		}
		f.inode.writeData(data[:byteCount], int(offset), disk.isVolatile)
		disk.digest.addValue(xxh3.Hash(data[:byteCount]) + uint64(offset))
		err = disk.countOperationLocked()
		if err == nil && disk.isFull {
			return syscall.ENOSPC
		}
		return err
	})
	return byteCount, err
}

func (f *file) Truncate(size int64) error {
	return f.accessDisk("truncate", func(disk *Disk) error {
		if !f.isWritable || size < 0 {
			return syscall.EINVAL
		}
		if err := disk.countOperationLocked(); err != nil {
			return err
		}
		if disk.isFull && size > int64(len(f.inode.data)) {
			return syscall.ENOSPC
		}
		f.inode.truncateData(int(size), disk.isVolatile)
		return nil
	})
}

func (f *file) Sync() error {
	return f.accessDisk("sync", func(disk *Disk) error {
		if err := disk.countOperationLocked(); err != nil {
			return err
		}
		if disk.consumeSyncFailureLocked() {
			f.inode.syncPartially(disk.drawSurvival(), false)
			return syscall.EIO
		}
		f.inode.syncData()
		return nil
	})
}

func (f *file) Size() (size int64, err error) {
	err = f.accessDisk("stat", func(*Disk) error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	return f.accessDisk("close", func(*Disk) error {
		f.isClosed = true
		return nil
	})
}
