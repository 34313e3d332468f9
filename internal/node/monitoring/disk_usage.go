package monitoring

import (
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// statBlockBytes is the unit of syscall.Stat_t.Blocks.
const statBlockBytes = 512

// measureDiskUsage returns nil if the file system of directory cannot be examined.
func measureDiskUsage(directory string) *reprisev1.DiskUsage {
	var fileSystem syscall.Statfs_t
	if syscall.Statfs(directory, &fileSystem) != nil {
		return nil
	}
	blockBytes := uint64(fileSystem.Bsize)
	usage := &reprisev1.DiskUsage{SizeBytes: fileSystem.Blocks * blockBytes, AvailableBytes: fileSystem.Bavail * blockBytes}
	// Snapshots share files with the live database through hard links.
	isCounted := map[uint64]bool{}
	// Errors are ignored, because files are deleted during the walk. The separator makes it follow a symbolic link to the directory.
	_ = filepath.WalkDir(directory+string(filepath.Separator), func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil
		}
		if information, err := entry.Info(); err == nil {
			if status := information.Sys().(*syscall.Stat_t); !isCounted[status.Ino] {
				isCounted[status.Ino] = true
				usage.DataDirectoryBytes += uint64(status.Blocks) * statBlockBytes
			}
		}
		return nil
	})
	return usage
}
