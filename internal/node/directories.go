package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// Initialize formats an empty data directory as an original member of its group.
func Initialize(config Config) error {
	unlock, err := lockDataDirectory(&config)
	if err != nil {
		return err
	}
	defer unlock()
	return initializeLockedDirectory(config)
}

func initializeLockedDirectory(config Config) error {
	// A group can be added after a restore.
	if id := config.Topology.ClusterID; clusterid.GetOrigin(id) != id && !config.Topology.Groups[config.Self.Group].IsAdded {
		return fmt.Errorf("cluster_id %q is that of a restored cluster; run 'reprise restore node BACKUP' before its first start, "+
			"and start a node whose disk was lost later with an empty directory", id)
	}
	if err := checkArchiveIsUnused(config); err != nil {
		return err
	}
	nodeCredentials, _ := loadCredentials(config) // They may be installed later, and a start reports the error.
	if err := checkInitPeriod(config, nodeCredentials, time.Now()); err != nil {
		return err
	}
	if err := consensus.Initialize(disk.OS{}, config.DataDirectory, config.Topology.ClusterID, config.Self); err != nil {
		return err
	}
	return errors.Join(deferInitCheck(config, nodeCredentials), storeShardMap(config))
}

// MarkDiskCurrent records the operator's statement that a stopped node's disk has lost nothing. It returns the runtime
// directory that holds the record.
func MarkDiskCurrent(config Config) (runtimeDirectory string, err error) {
	unlock, err := lockDataDirectory(&config)
	if err != nil {
		return "", err
	}
	defer unlock()
	located, err := locateMarker(config)
	if err != nil {
		return "", err
	}
	err = consensus.MarkDiskCurrent(consensus.Config{
		ClusterID: config.Topology.ClusterID, Self: config.Self, FileSystem: disk.OS{}, Directory: config.DataDirectory,
		MarkerFileSystem: disk.OS{}, MarkerPath: located.path, BootID: located.bootID,
	})
	if err != nil {
		return "", err
	}
	registryStore, err := openRegistryStore(config, located)
	if err != nil {
		return "", err
	}
	return filepath.Dir(located.path), registryStore.MarkIntact()
}

// lockDataDirectory makes config.DataDirectory absolute, creates it, and keeps other processes out of it.
func lockDataDirectory(config *Config) (unlock func(), err error) {
	config.DataDirectory, err = filepath.Abs(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	if err := disk.MakeDirectoriesDurably(disk.OS{}, config.DataDirectory); err != nil {
		return nil, err
	}
	directory, err := os.Open(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	// A bridge ends shortly after its killed parent.
	deadline := time.Now().Add(bridgeExitTimeout)
	for {
		err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil || consensus.FindEarlierFormat(disk.OS{}, config.DataDirectory) == 0 || time.Now().After(deadline) {
			break
		}
		time.Sleep(upgradePollInterval)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the data directory %s is in use by another process; stop its node first: %w", config.DataDirectory, err), directory.Close())
	}
	return func() { _ = directory.Close() }, nil
}

type directoryMarker struct {
	path, bootID string
}

// locateMarker names the marker after the node's identity rather than its directory, so that a restored
// copy at another path is still compared with it.
func locateMarker(config Config) (directoryMarker, error) {
	directory := config.RuntimeDirectory
	if directory == "" {
		parent := "/dev/shm"
		if _, err := os.Stat(parent); err != nil {
			parent = os.TempDir()
		}
		directory = filepath.Join(parent, fmt.Sprintf("reprise-%d", os.Getuid()))
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return directoryMarker{}, err
	}
	information, err := os.Lstat(directory)
	if err != nil {
		return directoryMarker{}, err
	}
	if owner := information.Sys().(*syscall.Stat_t).Uid; config.RuntimeDirectory == "" && int(owner) != os.Getuid() {
		return directoryMarker{}, fmt.Errorf("the runtime directory %s belongs to user %d; pass another with --runtime-dir", directory, owner)
	}
	clusterHash := sha256.Sum256([]byte(config.Topology.ClusterID))
	bootID, err := readBootID()
	name := fmt.Sprintf("%x-%d-%d.marker", clusterHash[:8], config.Self.Group, config.Self.Slot)
	return directoryMarker{filepath.Join(directory, name), bootID}, err
}
