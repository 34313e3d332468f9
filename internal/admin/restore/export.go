package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica"
)

// Export settles the groups of the backup, and writes the rows of each to upgrade.GetRowsPath. It holds the
// states of all groups in memory.
func (s *Source) Export(ctx context.Context, outputDirectory string) error {
	return exportGroups(len(s.Groups), outputDirectory, func(group int, directory string, use func(*replica.LoadedCheckpoint) error) error {
		return s.loadState(ctx, group, filepath.Join(directory, "state"), directory, use)
	})
}

// groupLoader passes the state of a group to use. It may create directory.
type groupLoader func(group int, directory string, use func(*replica.LoadedCheckpoint) error) error

func exportGroups(groupCount int, outputDirectory string, load groupLoader) error {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	workingDirectory, err := os.MkdirTemp(outputDirectory, "states-")
	if err != nil {
		return err
	}
	var loadRemaining func(loaded []*replica.LoadedCheckpoint) error
	loadRemaining = func(loaded []*replica.LoadedCheckpoint) error {
		if len(loaded) == groupCount {
			return exportCheckpoints(loaded, outputDirectory)
		}
		return load(len(loaded), filepath.Join(workingDirectory, fmt.Sprint(len(loaded))),
			func(checkpoint *replica.LoadedCheckpoint) error { return loadRemaining(append(loaded, checkpoint)) })
	}
	return errors.Join(loadRemaining(nil), os.RemoveAll(workingDirectory))
}

func exportCheckpoints(loaded []*replica.LoadedCheckpoint, outputDirectory string) error {
	if err := replica.SealCheckpoints(loaded); err != nil {
		return err
	}
	for group, checkpoint := range loaded {
		err := disk.StreamFileAtomically(disk.OS{}, upgrade.GetRowsPath(outputDirectory, group), func(output io.Writer) error {
			return exportfile.WriteBatches(output, checkpoint.Export)
		})
		if err != nil {
			return fmt.Errorf("export group %d: %w", group, err)
		}
	}
	return nil
}
