package monitoring

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform/diskusage"
)

// measureDiskUsage returns nil if the file system of directory cannot be examined.
func measureDiskUsage(directory string) *reprisev1.DiskUsage {
	sizeBytes, availableBytes, err := diskusage.MeasureFileSystem(directory)
	if err != nil {
		return nil
	}
	return &reprisev1.DiskUsage{
		SizeBytes: uint64(sizeBytes), AvailableBytes: uint64(availableBytes),
		DataDirectoryBytes: uint64(diskusage.MeasureDirectory(directory)),
	}
}
