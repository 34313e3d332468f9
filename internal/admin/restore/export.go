package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/objectstore"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/archive"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Export settles the groups of the backup, and writes the rows of each to upgrade.GetRowsPath. It holds the
// states of all groups in memory.
func (s *Source) Export(ctx context.Context, outputDirectory string) error {
	return exportGroups(len(s.Groups), s.GetLayout(), outputDirectory, func(group int, directory string, use func(*replica.LoadedCheckpoint) error) error {
		return s.loadState(ctx, group, filepath.Join(directory, "state"), directory, use)
	})
}

// ExportArchive is Source.Export for a cut of an archive. request is a JSON object with the members url and cut of a plan.
// The history blocks of each group follow those of its snapshot.
func ExportArchive(ctx context.Context, request io.Reader, outputDirectory string) (err error) {
	var selected struct {
		URL string            `json:"url"`
		Cut archive.Selection `json:"cut"`
	}
	if err := json.NewDecoder(request).Decode(&selected); err != nil {
		return fmt.Errorf("decode the cut: %w", err)
	}
	s := &ArchiveSource{plan: archivePlan{URL: selected.URL, Cut: &selected.Cut}}
	s.store, err = objectstore.Open(ctx, selected.URL)
	if err != nil {
		return err
	}
	return exportGroups(len(selected.Cut.Groups), s.GetLayout(), outputDirectory, func(group int, directory string, use func(*replica.LoadedCheckpoint) error) error {
		source := s.getSourceGroup(group)
		snapshot, err := source.ReadSnapshot(selected.Cut.Groups[group].SnapshotNumber)
		if err != nil {
			return err
		}
		var blocks [][]byte
		return s.replayToCut(ctx, source, snapshot, directory, func(block []byte) { blocks = append(blocks, block) },
			func(replay *replica.LogReplay) error { return use(replay.GetCheckpoint(blocks)) })
	})
}

// groupLoader passes the state of a group to use. It may create directory.
type groupLoader func(group int, directory string, use func(*replica.LoadedCheckpoint) error) error

func exportGroups(groupCount int, layout topology.Layout, outputDirectory string, load groupLoader) error {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	workingDirectory, err := os.MkdirTemp(outputDirectory, "states-")
	if err != nil {
		return err
	}
	var loadRemaining func(loaded []*replica.LoadedCheckpoint) error
	loadRemaining = func(loaded []*replica.LoadedCheckpoint) error {
		switch group := len(loaded); {
		case group == groupCount:
			return exportCheckpoints(loaded, outputDirectory)
		case !slices.Contains(layout.ListGroups(), group):
			return loadRemaining(append(loaded, nil))
		default:
			return load(group, filepath.Join(workingDirectory, fmt.Sprint(group)),
				func(checkpoint *replica.LoadedCheckpoint) error { return loadRemaining(append(loaded, checkpoint)) })
		}
	}
	return errors.Join(loadRemaining(nil), os.RemoveAll(workingDirectory))
}

// exportCheckpoints skips the removed groups, whose checkpoints are nil.
func exportCheckpoints(loaded []*replica.LoadedCheckpoint, outputDirectory string) error {
	if err := replica.SealCheckpoints(loaded); err != nil {
		return err
	}
	for group, checkpoint := range loaded {
		if checkpoint == nil {
			continue
		}
		err := disk.StreamFileAtomically(disk.OS{}, upgrade.GetRowsPath(outputDirectory, group), func(output io.Writer) error {
			return exportfile.WriteBatches(output, checkpoint.Export)
		})
		if errors.Is(err, engine.ErrNotConvertible) {
			return fmt.Errorf("%w\nRestore it with 'reprise-format6 restore', start its nodes with reprise, and then upgrade that cluster; see docs/upgrade.md", err)
		} else if err != nil {
			return fmt.Errorf("export group %d: %w", group, err)
		}
	}
	return nil
}
