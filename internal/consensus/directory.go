package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// Paths in the data directory. The identity file is what makes the other files a replica: without
// it, Open quarantines them.
const (
	consensusDirectory       = "consensus"
	identityPath             = consensusDirectory + "/identity"
	corruptMarkerPath        = consensusDirectory + "/identity.condemned"
	causePath                = consensusDirectory + "/cause.txt"
	logDirectory             = consensusDirectory + "/log"
	snapshotDirectory        = consensusDirectory + "/snapshots"
	pendingDeletionDirectory = consensusDirectory + "/trash"
	damagedDirectory         = "damaged"
	// historyManifestPath is a checksummed file that identifies the application's directories as a replica's.
	historyManifestPath = "history/manifest"

	identityVersion = 4
)

// ApplicationFilePath is the path in the data directory of a file that belongs to the application, and exists only as
// long as the log.
const ApplicationFilePath = consensusDirectory + "/confirmed_state"

// ArchiveRecordPath is that of another file of the application, which outlasts a conversion of the log.
const ArchiveRecordPath = consensusDirectory + "/archive"

var applicationDirectories = []string{"data", "history", "executables"}

// ErrNotEmpty is matched by the error of Initialize for a directory that holds a replica.
var ErrNotEmpty = errors.New("the directory is not empty")

// Initialize formats a directory as one of the five original voters of a group. The directory must be
// empty, missing, or that of a node which has never been a member of its group.
func Initialize(fileSystem platform.FileSystem, directory, clusterID string, self platform.NodeID) error {
	if err := validateNode(clusterID, self); err != nil {
		return err
	}
	identity, err := readIdentity(fileSystem, directory, clusterID, self)
	forbiddenPaths := []string{damagedDirectory}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		forbiddenPaths = slices.Concat(forbiddenPaths, applicationDirectories, []string{logDirectory, snapshotDirectory})
	case errors.Is(err, platform.ErrCorrupt) || errors.Is(err, platform.ErrUnsupportedFormat):
		return fmt.Errorf("initialize %s: %w: %w", directory, ErrNotEmpty, err)
	case err != nil:
		return fmt.Errorf("initialize %s: %w", directory, err)
	case identity.RaftId != raft.None:
		forbiddenPaths = []string{identityPath}
	}
	for _, relativePath := range forbiddenPaths {
		if exists, err := disk.Exists(fileSystem, path.Join(directory, relativePath)); err != nil {
			return fmt.Errorf("initialize %s: %w", directory, err)
		} else if exists {
			return fmt.Errorf("initialize %s: %w: it contains %s", directory, ErrNotEmpty, relativePath)
		}
	}
	return writeIdentity(fileSystem, directory, newIdentity(clusterID, self, getOriginalID(self.Slot)))
}

// HasReplica reports whether directory has been initialized or opened. The replica may be empty or marked as corrupt.
func HasReplica(fileSystem platform.FileSystem, directory string) (bool, error) {
	return disk.Exists(fileSystem, path.Join(directory, consensusDirectory))
}

// MarkCorrupt durably makes the next Open treat directory as empty and quarantine its data.
func MarkCorrupt(fileSystem platform.FileSystem, directory string, cause error) error {
	// A rename works on a full disk, and the note for the operator is optional.
	err := fileSystem.Rename(path.Join(directory, identityPath), path.Join(directory, corruptMarkerPath))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = fileSystem.SyncDirectory(path.Join(directory, consensusDirectory))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("condemn %s: %w", directory, err)
	}
	_ = disk.WriteFileAtomically(fileSystem, path.Join(directory, causePath), fmt.Appendln(nil, cause))
	return nil
}

func newIdentity(clusterID string, self platform.NodeID, raftID uint64) *consensuspb.Identity {
	return &consensuspb.Identity{ClusterId: clusterID, Group: uint32(self.Group), Slot: uint32(self.Slot), RaftId: raftID}
}

func readIdentity(fileSystem platform.FileSystem, directory, clusterID string, self platform.NodeID) (*consensuspb.Identity, error) {
	return readIdentityFile(fileSystem, path.Join(directory, identityPath), clusterID, self)
}

func readIdentityFile(fileSystem platform.FileSystem, filePath, clusterID string, self platform.NodeID) (*consensuspb.Identity, error) {
	payload, _, err := disk.ReadChecksummedFile(fileSystem, filePath, identityVersion)
	if err != nil {
		return nil, err
	}
	identity := new(consensuspb.Identity)
	if err := identity.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("%w: decode %s: %w", platform.ErrCorrupt, identityPath, err)
	}
	if owner := (platform.NodeID{Group: int(identity.Group), Slot: int(identity.Slot)}); identity.ClusterId != clusterID || owner != self {
		return nil, fmt.Errorf("%w: it belongs to node %s of cluster %q, expected node %s of cluster %q",
			platform.ErrUnsupportedFormat, owner, identity.ClusterId, self, clusterID)
	}
	if raftID := identity.RaftId; raftID != raft.None && getSlot(raftID) != self.Slot {
		return nil, fmt.Errorf("%w: %s has Raft ID %x of slot %d, expected slot %d", platform.ErrCorrupt, identityPath, raftID, getSlot(raftID), self.Slot)
	}
	return identity, nil
}

func writeIdentity(fileSystem platform.FileSystem, directory string, identity *consensuspb.Identity) error {
	payload, err := identity.MarshalVT()
	if err != nil {
		return err
	}
	if err := disk.MakeDirectoriesDurably(fileSystem, path.Join(directory, consensusDirectory)); err != nil {
		return err
	}
	return disk.WriteChecksummedFile(fileSystem, path.Join(directory, identityPath), identityVersion, payload)
}

// quarantineReplica empties a directory that has no identity, and can be repeated after a crash. It moves
// the data to damagedDirectory, because it may be irreplaceable if other disks are damaged too. A copy
// that is already there is kept instead: the node has not been a voter since, so the older copy is the
// one that may hold acknowledged data.
func quarantineReplica(fileSystem platform.FileSystem, directory string) error {
	if err := disk.MakeDirectoriesDurably(fileSystem, directory); err != nil {
		return err
	}
	for _, name := range ListReplicaDirectories() {
		sourcePath, targetPath := path.Join(directory, name), path.Join(directory, damagedDirectory, name)
		hasSource, sourceErr := disk.Exists(fileSystem, sourcePath)
		hasTarget, targetErr := disk.Exists(fileSystem, targetPath)
		err := errors.Join(sourceErr, targetErr)
		if err == nil && hasSource && hasTarget {
			err = fileSystem.RemoveAll(sourcePath)
		} else if err == nil && hasSource {
			err = moveDurably(fileSystem, sourcePath, targetPath)
		}
		if err != nil {
			return err
		}
	}
	return fileSystem.SyncDirectory(directory)
}

func moveDurably(fileSystem platform.FileSystem, sourcePath, targetPath string) error {
	if err := disk.MakeDirectoriesDurably(fileSystem, path.Dir(targetPath)); err != nil {
		return err
	}
	if err := fileSystem.Rename(sourcePath, targetPath); err != nil {
		return err
	}
	return errors.Join(fileSystem.SyncDirectory(path.Dir(targetPath)), fileSystem.SyncDirectory(path.Dir(sourcePath)))
}

// removeDamagedCopy deletes what quarantineReplica kept. It renames the copy first, so that a half-deleted
// one never takes precedence over newer data.
func removeDamagedCopy(fileSystem platform.FileSystem, directory string) error {
	damagedPath, pendingDeletionPath := path.Join(directory, damagedDirectory), path.Join(directory, pendingDeletionDirectory)
	if err := fileSystem.RemoveAll(pendingDeletionPath); err != nil {
		return err
	}
	if exists, err := disk.Exists(fileSystem, damagedPath); !exists {
		return err
	}
	if err := moveDurably(fileSystem, damagedPath, pendingDeletionPath); err != nil {
		return err
	}
	return fileSystem.RemoveAll(pendingDeletionPath)
}
