package restore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/replica"
)

// importCut is replayToCut for a cut of an earlier format version. The bridge replays and exports all groups, because it has
// to deliver the chunks between them.
func (s *ArchiveSource) importCut(
	ctx context.Context, group int, workingDirectory string, addBlock func([]byte), use func(*replica.LogReplay) error,
) error {
	// The bridge's commit fixes these two members, and the names within the cut.
	request, err := json.Marshal(map[string]any{"url": storeurl.RemoveWitness(s.plan.URL), "cut": s.plan.Cut})
	if err != nil {
		return err
	}
	rows := exportedRows(filepath.Join(workingDirectory, exportDirectoryName))
	if err := upgrade.ExportArchive(ctx, request, string(rows)); err != nil {
		return err
	}
	config, stateDirectory := newReplicaConfig(group, s.plan.Cut.InitialGroupCount, workingDirectory), filepath.Join(workingDirectory, "snapshot")
	if err := rows.importState(config, s.plan.Cut.SourceID, stateDirectory); err != nil {
		return err
	}
	err = rows.readHistory(group, func(block []byte) error {
		addBlock(bytes.Clone(block))
		return ctx.Err()
	})
	if err := errors.Join(err, os.RemoveAll(string(rows))); err != nil {
		return err
	}
	loaded, err := replica.LoadCheckpoint(config, stateDirectory)
	if err != nil {
		return err
	}
	return errors.Join(use(replica.NewLogReplay(loaded)), loaded.Close())
}
