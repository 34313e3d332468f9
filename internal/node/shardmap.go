package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	// shardMapFileName identifies the shard map of the data directory, before its log or a snapshot is read.
	shardMapFileName    = "shard-map"
	shardMapFileVersion = 1
)

func storeShardMap(config Config) error {
	path := filepath.Join(config.DataDirectory, shardMapFileName)
	return disk.WriteChecksummedFile(disk.OS{}, path, shardMapFileVersion, []byte(config.Topology.GetShardMap().String()))
}

// checkStoredShardMap returns an error if the data directory has another shard map than the topology. One that is
// empty or from an earlier release has no record, and the replica then verifies the map itself.
func checkStoredShardMap(config Config) (isStored bool, err error) {
	path := filepath.Join(config.DataDirectory, shardMapFileName)
	stored, _, err := disk.ReadChecksummedFile(disk.OS{}, path, shardMapFileVersion)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(platform.ClassifyReadError(err), platform.ErrCorrupt) {
		return false, nil
	}
	if expected := config.Topology.GetShardMap().String(); err == nil && string(stored) != expected {
		return false, fmt.Errorf("%w: %s has the shard map of %s, but the topology has %s; the data is intact",
			keyspace.ErrShardMapMismatch, config.DataDirectory, stored, expected)
	}
	return err == nil, err
}

// getShardMapWriter returns the value of replica.Config.StoreShardMap.
func (n *node) getShardMapWriter() func() error {
	if n.isShardMapStored {
		return nil
	}
	return func() error {
		err := storeShardMap(n.config)
		n.isShardMapStored = err == nil
		return err
	}
}
