package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica"
)

// Export settles the groups of the backup, and writes the rows of each to group-N.rows in outputDirectory. It holds the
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
	if group := len(loaded); group < len(s.Groups) {
		directory := filepath.Join(workingDirectory, fmt.Sprint(group))
		return s.loadState(ctx, group, filepath.Join(directory, "state"), directory, func(checkpoint *replica.LoadedCheckpoint) error {
			return s.exportGroups(ctx, append(loaded, checkpoint), workingDirectory, outputDirectory)
		})
	}
	readHistory := func(group int, visit func([]byte) error) error { return s.readHistory(ctx, group, visit) }
	if err := replica.SealCheckpoints(loaded, readHistory); err != nil {
		return err
	}
	for group, checkpoint := range loaded {
		err := disk.StreamFileAtomically(disk.OS{}, filepath.Join(outputDirectory, fmt.Sprintf("group-%d.rows", group)), func(output io.Writer) error {
			return exportfile.WriteBatches(output, checkpoint.Export)
		})
		if err != nil {
			return fmt.Errorf("export group %d: %w", group, err)
		}
	}
	return nil
}
