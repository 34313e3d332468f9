package restore

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/admin/upgrade"
	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica"
)

const exportDirectoryName = "export"

// exportedRows is a directory with the output of a bridge.
type exportedRows string

// exportEarlierFormat returns s if the backup has the present format. Otherwise the bridge exports it to a subdirectory of
// workingDirectory, and the result reads the states from there.
func (s *Source) exportEarlierFormat(ctx context.Context, workingDirectory string) (*Source, error) {
	if s.Groups[0].FormatVersion == formatversion.Latest {
		return s, nil
	}
	exported := *s
	exported.exportDirectory = filepath.Join(workingDirectory, exportDirectoryName)
	if err := os.Mkdir(exported.exportDirectory, 0o700); err != nil {
		return nil, err
	}
	return &exported, upgrade.ExportBackup(ctx, s.directory, exported.exportDirectory)
}

func (r exportedRows) readRows(group int, read func(rows io.Reader) error) error {
	file, err := os.Open(upgrade.GetRowsPath(string(r), group))
	if err != nil {
		return err
	}
	return errors.Join(read(file), file.Close())
}

// readHistory visits the blocks that the bridge has written while it replayed a log, and delivered the chunks in flight.
func (r exportedRows) readHistory(group int, visit func([]byte) error) error {
	return r.readRows(group, func(rows io.Reader) error {
		return exportfile.ReadBatches(rows, func(batch *exportpb.Batch) error {
			for _, block := range batch.HistoryBlocks {
				if err := visit(block); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (r exportedRows) importState(config replica.Config, clusterID, stateDirectory string) error {
	config.ClusterID = clusterID
	return r.readRows(config.Self.Group, func(rows io.Reader) error {
		_, err := replica.ImportState(config, exportfile.BindSource(rows), stateDirectory, false)
		return err
	})
}
