package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// CheckForeignFiles returns an error that matches platform.ErrUnsupportedFormat if directory has no trace of a replica,
// but has files under a name that a replica would quarantine and later delete.
func CheckForeignFiles(fileSystem platform.FileSystem, directory string) error {
	for _, relativePath := range []string{consensusDirectory, path.Join(damagedDirectory, consensusDirectory)} {
		if exists, err := disk.Exists(fileSystem, path.Join(directory, relativePath)); exists || err != nil {
			return err
		}
	}
	if _, _, err := disk.ReadChecksummedFile(fileSystem, path.Join(directory, historyManifestPath), math.MaxUint32); err == nil {
		return nil
	}
	for _, name := range append([]string{damagedDirectory}, applicationDirectories...) {
		entries, err := fileSystem.List(path.Join(directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if len(entries) > 0 {
			return fmt.Errorf("%w: %s holds no replica, but has files in %q, which a node would replace; check --data-dir, or move them away",
				platform.ErrUnsupportedFormat, directory, name)
		}
	}
	return nil
}
