package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica"
)

// Export settles the groups of the backup, and writes the rows of each to upgrade.GetRowsPath. It holds the
// states of all groups in memory.
func (s *Source) Export(ctx context.Context, outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	workingDirectory, err := os.MkdirTemp(outputDirectory, "states-")
	if err != nil {
		return err
	}
	return errors.Join(s.exportGroups(ctx, nil, workingDirectory, outputDirectory), os.RemoveAll(workingDirectory))
}

// exportGroups loads the groups that follow loaded, and then exports all.
func (s *Source) exportGroups(ctx context.Context, loaded []*replica.LoadedCheckpoint, workingDirectory, outputDirectory string) error {
	if group := len(loaded); slices.Contains(s.RemovedGroups, uint32(group)) {
		return s.exportGroups(ctx, append(loaded, nil), workingDirectory, outputDirectory)
	} else if group < len(s.Groups) {
		directory := filepath.Join(workingDirectory, fmt.Sprint(group))
		return s.loadState(ctx, group, filepath.Join(directory, "state"), directory, func(checkpoint *replica.LoadedCheckpoint) error {
			return s.exportGroups(ctx, append(loaded, checkpoint), workingDirectory, outputDirectory)
		})
	}
	if err := replica.SealCheckpoints(loaded); err != nil {
		return err
	}
	for _, group := range s.GetLayout().ListGroups() {
		err := disk.StreamFileAtomically(disk.OS{}, upgrade.GetRowsPath(outputDirectory, group), func(output io.Writer) error {
			return exportfile.WriteBatches(output, loaded[group].Export)
		})
		if err != nil {
			return fmt.Errorf("export group %d: %w", group, err)
		}
	}
	return nil
}
