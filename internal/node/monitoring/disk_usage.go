package monitoring

import (
	"syscall"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform/diskusage"
)

// measureDiskUsage returns nil if the file system of directory cannot be examined.
func measureDiskUsage(directory string) *reprisev1.DiskUsage {
	var fileSystem syscall.Statfs_t
	if syscall.Statfs(directory, &fileSystem) != nil {
		return nil
	}
	blockBytes := uint64(fileSystem.Bsize)
	return &reprisev1.DiskUsage{
		SizeBytes: fileSystem.Blocks * blockBytes, AvailableBytes: fileSystem.Bavail * blockBytes,
		DataDirectoryBytes: uint64(diskusage.MeasureDirectory(directory)),
	}
}
