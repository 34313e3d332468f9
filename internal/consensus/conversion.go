package consensus

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/consensus/wal"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// The version of an identity file is its replica's format version minus identityVersionOffset. The format versions 2 and 3
// count as 4. Each release refuses a higher version than its own.
const identityVersionOffset = 3

// conversionIndexPath has the index of a converted state as a little-endian word. The entries up to it have an earlier
// format version, so no peer may get them.
const (
	conversionIndexPath    = consensusDirectory + "/conversion_index"
	conversionIndexVersion = 1
)

// discardEarlierEntries returns the index of the converted state, or zero.
func discardEarlierEntries(config *Config, log *wal.Log) (index uint64, err error) {
	content, _, err := disk.ReadChecksummedFile(config.FileSystem, path.Join(config.Directory, conversionIndexPath), conversionIndexVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err == nil {
		_, err = binary.Decode(content, binary.LittleEndian, &index)
	}
	if err != nil {
		return 0, err
	}
	return index, log.Compact(index)
}

// FindEarlierFormat returns the format version of the replica in directory, or else of its quarantined one, if that is an
// earlier version. Otherwise it returns zero.
func FindEarlierFormat(fileSystem platform.FileSystem, directory string) (formatVersion uint32) {
	for _, parent := range []string{directory, path.Join(directory, damagedDirectory)} {
		for _, relativePath := range []string{identityPath, corruptMarkerPath} {
			_, version, err := disk.ReadChecksummedFile(fileSystem, path.Join(parent, relativePath), identityVersion)
			if err == nil && version < identityVersion {
				return version + identityVersionOffset
			} else if !errors.Is(err, fs.ErrNotExist) {
				return 0
			}
		}
	}
	return 0
}

// IsMember reports whether directory has a readable identity with a Raft ID.
func IsMember(fileSystem platform.FileSystem, directory, clusterID string, self platform.NodeID) bool {
	identity, _ := readIdentity(fileSystem, directory, clusterID, self)
	return identity.GetRaftId() != raft.None
}

// MarkEarlierFormat lets the bridge of formatVersion open a directory for which IsMember is false.
func MarkEarlierFormat(fileSystem platform.FileSystem, directory string, formatVersion uint32) error {
	return setIdentityVersion(fileSystem, directory, max(formatVersion, identityVersionOffset+1)-identityVersionOffset)
}

// setIdentityVersion ignores an identity file that is absent or damaged.
func setIdentityVersion(fileSystem platform.FileSystem, directory string, version uint32) error {
	filePath := path.Join(directory, identityPath)
	payload, _, err := disk.ReadChecksummedFile(fileSystem, filePath, identityVersion)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, platform.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.WriteChecksummedFile(fileSystem, filePath, version, payload)
}

// ActivateConvertedState moves stateDirectory into the latest snapshot of a replica of an earlier format version. position
// has its index, term and membership. The log, the term and the vote stay, so the replica keeps all its promises.
//
// FindEarlierFormat returns zero afterwards. Until then the call can be repeated after a crash.
func ActivateConvertedState(fileSystem platform.FileSystem, directory, stateDirectory string, position *snapshot.Manifest) error {
	store := snapshot.Store{FileSystem: fileSystem, RootDirectory: directory, RelativePath: snapshotDirectory}
	// The name is the same in each call, and follows those of all earlier snapshots, including the conversion to version 6.
	position.Name = snapshot.GetNextName("300000000000", position.Index)
	latest, _, err := store.Open()
	if err != nil {
		return err
	}
	if latest.GetName() != position.Name {
		err := moveDurably(fileSystem, stateDirectory, store.GetStagingDirectory(position.Name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := store.Seal(position, nil, nil); err != nil {
			return err
		}
	}
	if err := fileSystem.RemoveAll(path.Join(directory, ApplicationFilePath)); err != nil {
		return err
	}
	index := binary.LittleEndian.AppendUint64(nil, position.Index)
	if err := disk.WriteChecksummedFile(fileSystem, path.Join(directory, conversionIndexPath), conversionIndexVersion, index); err != nil {
		return err
	}
	return setIdentityVersion(fileSystem, directory, identityVersion)
}
