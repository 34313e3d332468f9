package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/consensus/wal"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// ReinstateReplica moves the quarantined data of a stopped node back into place. Its marker then decides as usual
// whether the disk is current. The call can be repeated after a crash, and an Open in between quarantines the data again.
func ReinstateReplica(fileSystem platform.FileSystem, directory, clusterID string, self platform.NodeID) error {
	err := checkReinstatement(fileSystem, directory, clusterID, self)
	if err == nil {
		err = restoreQuarantinedFiles(fileSystem, directory)
	}
	if err != nil {
		return fmt.Errorf("reinstate %s: %w", path.Join(directory, damagedDirectory), err)
	}
	return nil
}

func checkReinstatement(fileSystem platform.FileSystem, directory, clusterID string, self platform.NodeID) error {
	var hasIdentity bool
	for _, relativePath := range []string{corruptMarkerPath, identityPath} {
		_, err := readIdentityFile(fileSystem, path.Join(directory, damagedDirectory, relativePath), clusterID, self)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		hasIdentity = hasIdentity || err == nil
	}
	if !hasIdentity {
		return errors.New("it holds no replica")
	}
	identity, err := readIdentity(fileSystem, directory, clusterID, self)
	if errors.Is(err, fs.ErrNotExist) || err == nil && identity.RaftId == raft.None {
		return nil
	} else if err != nil {
		return err
	}
	log, err := wal.Open(wal.Config{FileSystem: fileSystem, Directory: path.Join(directory, logDirectory)})
	if err != nil {
		return err
	}
	if lastIndex := log.GetLastIndex(); lastIndex != 0 {
		err = fmt.Errorf("the node has since received the log up to index %d from its peers; to replace that replica, first move %s out of the data directory",
			lastIndex, path.Join(directory, consensusDirectory))
	}
	return errors.Join(err, log.Close())
}

// restoreQuarantinedFiles removes the present identity first and restores the quarantined one last, so that the
// directory is never a replica with the files of two.
func restoreQuarantinedFiles(fileSystem platform.FileSystem, directory string) error {
	damagedPath := path.Join(directory, damagedDirectory)
	if err := errors.Join(fileSystem.RemoveAll(path.Join(directory, consensusDirectory)), fileSystem.SyncDirectory(directory)); err != nil {
		return err
	}
	err := moveDurably(fileSystem, path.Join(damagedPath, corruptMarkerPath), path.Join(damagedPath, identityPath))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range ListReplicaDirectories() {
		sourcePath, targetPath := path.Join(damagedPath, name), path.Join(directory, name)
		hasSource, err := disk.Exists(fileSystem, sourcePath)
		if hasSource {
			err = fileSystem.RemoveAll(targetPath)
		}
		if hasSource && err == nil {
			err = moveDurably(fileSystem, sourcePath, targetPath)
		}
		if err != nil {
			return err
		}
	}
	return fileSystem.RemoveAll(damagedPath)
}
