package replica

import (
	"errors"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// ImportState converts the batches of an export into the files of a snapshot, which it stores durably in stateDirectory. The state
// depends only on them and on config.ClusterID. Otherwise it uses config as LoadCheckpoint does. isPaused means that the
// batches are from a running cluster, and not from a backup.
func ImportState(config Config, readBatches func(add func(*exportpb.Batch) error) error, stateDirectory string, isPaused bool) (stateHash uint64, err error) {
	loader := newStateLoader(config)
	machine, err := loader.loadState("")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, loader.shutDownStores()) }()
	err = machine.state.Import(func(add func(*exportpb.Batch) error) error {
		return readBatches(func(batch *exportpb.Batch) error {
			// The first entry may abort a transaction, and list its idempotency keys. Earlier formats lack their input.
			if configuration := batch.Header.GetConfiguration(); configuration != nil && configuration.ClusterId == "" {
				configuration.ClusterId = clusterid.GetOrigin(config.ClusterID)
			}
			if err := add(batch); err != nil {
				return err
			}
			return machine.cells.RunJobs()
		})
	})
	if err != nil {
		return 0, err
	}
	if isPaused {
		machine.state.ExcludePauseFromLockTimeouts()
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
