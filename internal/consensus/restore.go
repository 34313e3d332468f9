package consensus

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/consensus/snapshot"
	"github.com/gendry-freight/reprise/internal/platform"
)

// InitializeFromSnapshot formats a directory that holds no replica as one of the five original voters of a group
// whose log starts with a snapshot. writeState fills the empty stateDirectory as Application.WriteSnapshot would,
// with the same state for all five.
func InitializeFromSnapshot(fileSystem platform.FileSystem, directory, clusterID string, self platform.NodeID, writeState func(stateDirectory string) error) error {
	if err := validateNode(clusterID, self); err != nil {
		return err
	}
	store, initial := snapshot.Store{FileSystem: fileSystem, RootDirectory: directory, RelativePath: snapshotDirectory}, getInitialMembership()
	manifest := &snapshot.Manifest{Name: snapshot.GetNextName("", 0), Index: 1, Term: 1, Membership: initial.encodeMembership()}
	if _, _, err := store.Open(); err != nil {
		return err
	}
	if err := store.CreateStagingDirectory(manifest.Name); err != nil {
		return err
	}
	if err := writeState(store.GetStagingDirectory(manifest.Name)); err != nil {
		return err
	}
	if err := store.Seal(manifest, nil, nil); err != nil {
		return err
	}
	return writeIdentity(fileSystem, directory, newIdentity(clusterID, self, getOriginalID(self.Slot)))
}

// ListReplicaDirectories returns the subdirectories that make up a replica. Open disregards the others until the
// last one is present.
func ListReplicaDirectories() []string {
	return slices.Concat(applicationDirectories, []string{consensusDirectory})
}
