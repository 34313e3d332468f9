package restore

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/gendry-freight/reprise/internal/platform/objectstore"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/archive"
)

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
	return exportGroups(len(selected.Cut.Groups), outputDirectory, func(group int, directory string, use func(*replica.LoadedCheckpoint) error) error {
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
