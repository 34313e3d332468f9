package replica

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// ImportState converts an export file into the files of a snapshot, which it stores durably in stateDirectory. The state
// depends only on rows. It uses config as LoadCheckpoint does.
func ImportState(config Config, rows io.Reader, stateDirectory string) (stateHash uint64, err error) {
	loader := newStateLoader(config)
	machine, err := loader.loadState("")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, loader.shutDownStores()) }()
	err = machine.state.Import(func(add func(*exportpb.Batch) error) error { return exportfile.ReadBatches(rows, add) })
	if err != nil {
		return 0, err
	}
	if err := disk.MakeDirectoriesDurably(config.FileSystem, stateDirectory); err != nil {
		return 0, err
	}
	if err := machine.data.WriteCheckpoint(filepath.Join(stateDirectory, checkpointDirectoryName)); err != nil {
		return 0, err
	}
	frozen := machine.state.Freeze()
	defer frozen.Release()
	if err := loader.dumpMemory(frozen, stateDirectory); err != nil {
		return 0, err
	}
	return frozen.GetHash(), config.FileSystem.SyncDirectory(stateDirectory)
}
