// Package snapshot stores, verifies and downloads the snapshots of a replica.
//
// A snapshot is an immutable directory:
//
//	SEQUENCE-NONCE/manifest   log position, membership, and the size and checksum of each file
//	SEQUENCE-NONCE/state/     the application's files
//
// It is built under a temporary name, and renamed once all of it is durable. It is renamed back
// before it is deleted. A crash therefore never leaves an incomplete snapshot under a final name.
package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	manifestVersion    = 1
	manifestFileName   = "manifest"
	stateDirectoryName = "state"
)

// Manifest describes a snapshot. It is not modified once the snapshot is published.
type Manifest = consensuspb.SnapshotManifest

// Store is the directory that holds a replica's snapshots. Its methods block on I/O, and may run
// concurrently for different snapshots.
type Store struct {
	FileSystem platform.FileSystem
	// RootDirectory is the directory that the transfer service serves.
	RootDirectory string
	// RelativePath is the store's path in RootDirectory. It is the same on all nodes.
	RelativePath string
}

// GetNextName returns a snapshot name that sorts after previousName, which may be empty. A random nonce
// keeps it apart from the names that an earlier process left behind or offered to a peer.
func GetNextName(previousName string, nonce uint64) string {
	prefix, _, _ := strings.Cut(previousName, "-")
	sequence, _ := strconv.ParseUint(prefix, 10, 64)
	return fmt.Sprintf("%012d-%016x", sequence+1, nonce)
}

// GetTotalBytes returns the size of the application's files in a snapshot.
func GetTotalBytes(manifest *Manifest) (totalBytes int64) {
	for _, file := range manifest.GetFiles() {
		totalBytes += file.Size
	}
	return totalBytes
}

func (s Store) getPath(elements ...string) string {
	return path.Join(s.RootDirectory, s.RelativePath, path.Join(elements...))
}

// GetStateDirectory returns the directory of the application's files in a published snapshot.
func (s Store) GetStateDirectory(name string) string { return s.getPath(name, stateDirectoryName) }

// GetStagingDirectory is GetStateDirectory for a snapshot that is not published yet.
func (s Store) GetStagingDirectory(name string) string {
	return s.GetStateDirectory(name + disk.TemporarySuffix)
}

// Open creates the store if necessary. It returns the snapshot with the highest name, or nil, and
// the names of all other snapshots, complete or not, for Remove.
func (s Store) Open() (latest *Manifest, obsoleteNames []string, err error) {
	if err := disk.MakeDirectoriesDurably(s.FileSystem, s.getPath()); err != nil {
		return nil, nil, err
	}
	// The previous process may have ended between a rename and its sync.
	if err := s.FileSystem.SyncDirectory(s.getPath()); err != nil {
		return nil, nil, err
	}
	entries, err := s.FileSystem.List(s.getPath())
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range slices.Backward(entries) {
		name, isTemporary := strings.CutSuffix(entry.Name, disk.TemporarySuffix)
		if latest != nil || isTemporary || !entry.IsDirectory {
			obsoleteNames = append(obsoleteNames, name)
		} else {
			latest, err = s.readManifest(name)
			if err != nil {
				return nil, nil, fmt.Errorf("snapshot %s: %w", name, err)
			}
		}
	}
	return latest, obsoleteNames, nil
}

func (s Store) readManifest(name string) (*Manifest, error) {
	payload, _, err := disk.ReadChecksummedFile(s.FileSystem, s.getPath(name, manifestFileName), manifestVersion)
	if err != nil {
		return nil, classifyMissingFile(err)
	}
	manifest := new(Manifest)
	if err := manifest.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("%w: decode manifest: %w", platform.ErrCorrupt, err)
	}
	if manifest.Name != name {
		return nil, fmt.Errorf("%w: the manifest belongs to snapshot %q", platform.ErrCorrupt, manifest.Name)
	}
	return manifest, validatePaths(manifest)
}

// validatePaths checks that no path in manifest leaves the snapshot's directory.
func validatePaths(manifest *Manifest) error {
	paths := append([]string{manifest.Name}, manifest.Directories...)
	for _, file := range manifest.Files {
		paths = append(paths, file.Path)
	}
	for _, relativePath := range paths {
		if !filepath.IsLocal(relativePath) {
			return fmt.Errorf("%w: manifest path %q is outside the snapshot", platform.ErrCorrupt, relativePath)
		}
	}
	return nil
}

// classifyMissingFile makes the absence of a file that a snapshot must have match platform.ErrCorrupt.
func classifyMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR) {
		return fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
	return err
}

// CreateStagingDirectory creates the empty directory GetStagingDirectory(name).
func (s Store) CreateStagingDirectory(name string) error {
	return s.FileSystem.MakeDirectories(s.GetStagingDirectory(name))
}

// publishSnapshot gives a staged snapshot, whose files are synced, its manifest and its final name.
func (s Store) publishSnapshot(manifest *Manifest) error {
	stagingDirectory := s.GetStagingDirectory(manifest.Name)
	for _, relativePath := range append([]string{"."}, manifest.Directories...) {
		directory := path.Join(stagingDirectory, relativePath)
		if err := s.FileSystem.MakeDirectories(directory); err != nil {
			return err
		}
	}
	for _, relativePath := range append([]string{"."}, manifest.Directories...) {
		if err := s.FileSystem.SyncDirectory(path.Join(stagingDirectory, relativePath)); err != nil {
			return err
		}
	}
	payload, err := manifest.MarshalVT()
	if err != nil {
		return err
	}
	// This write also syncs the directory that holds the manifest and the state directory.
	temporaryPath := path.Dir(stagingDirectory)
	if err := disk.WriteChecksummedFile(s.FileSystem, path.Join(temporaryPath, manifestFileName), manifestVersion, payload); err != nil {
		return err
	}
	if err := s.FileSystem.Rename(temporaryPath, s.getPath(manifest.Name)); err != nil {
		return err
	}
	return s.FileSystem.SyncDirectory(s.getPath())
}

// Remove deletes a snapshot, whether it is published, staged or absent.
func (s Store) Remove(name string) error {
	temporaryPath := s.getPath(name + disk.TemporarySuffix)
	if err := s.FileSystem.Rename(s.getPath(name), temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.FileSystem.SyncDirectory(s.getPath()); err != nil {
		return err
	}
	return s.FileSystem.RemoveAll(temporaryPath)
}
