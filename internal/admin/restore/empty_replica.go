package restore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/consensus"
)

// removeEmptyReplica deletes what a node creates when it is started on an empty disk, unless it has stored anything since.
func removeEmptyReplica(dataDirectory string) error {
	hasData := false
	for _, name := range consensus.ListReplicaDirectories() {
		err := fs.WalkDir(os.DirFS(dataDirectory), name, func(path string, entry fs.DirEntry, err error) error {
			hasData = hasData || err == nil && !entry.IsDir() && !consensus.IsFileOfEmptyReplica(path)
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if hasData {
		return nil
	}
	for _, name := range consensus.ListReplicaDirectories() {
		if err := os.RemoveAll(filepath.Join(dataDirectory, name)); err != nil {
			return err
		}
	}
	return nil
}
