package restore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/gendry-freight/reprise/internal/consensus"
)

// workingCopyPathPattern matches the files of a data store's working copy, which remain after a crash. The next start of
// the node would delete them too.
var workingCopyPathPattern = regexp.MustCompile(`^data/[0-9]+/[^/]+$`)

// removeEmptyReplica deletes what a node creates when it is started on an empty disk, unless it has stored anything since.
func removeEmptyReplica(dataDirectory string) error {
	var hasData, hasReplica, hasWorkingCopy bool
	for _, name := range consensus.ListReplicaDirectories() {
		err := fs.WalkDir(os.DirFS(dataDirectory), name, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil || entry.IsDir():
			case consensus.IsFileOfEmptyReplica(path):
				hasReplica = true
			case workingCopyPathPattern.MatchString(path) && filepath.Ext(path) != ".sst":
				hasWorkingCopy = true
			default:
				hasData = true
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if hasData || hasWorkingCopy && !hasReplica {
		return nil
	}
	for _, name := range consensus.ListReplicaDirectories() {
		if err := os.RemoveAll(filepath.Join(dataDirectory, name)); err != nil {
			return err
		}
	}
	return nil
}
