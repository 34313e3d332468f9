// Package diskusage measures the disk space of a directory that is in use.
package diskusage

import (
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MeasureFileSystem returns the figures that df shows for the file system of directory.
func MeasureFileSystem(directory string) (sizeBytes, availableBytes int64, _ error) {
	usage, err := vfs.Default.GetDiskUsage(directory)
	return int64(usage.TotalBytes), int64(usage.AvailBytes), err
}

// statBlockBytes is the unit of syscall.Stat_t.Blocks.
const statBlockBytes = 512

// MeasureDirectory returns the bytes that are allocated to directory and its contents. It counts a file with several
// hard links once, because snapshots share files with the live database. directory may be a symbolic link.
func MeasureDirectory(directory string) (byteCount int64) {
	isCounted := map[uint64]bool{}
	// Errors are ignored, because files are deleted during the walk. The separator resolves a symbolic link.
	_ = filepath.Walk(directory+string(filepath.Separator), func(_ string, information fs.FileInfo, err error) error {
		if err != nil {
			return nil
		}
		if status := information.Sys().(*syscall.Stat_t); !isCounted[status.Ino] {
			isCounted[status.Ino] = true
			byteCount += status.Blocks * statBlockBytes
		}
		return nil
	})
	return byteCount
}
