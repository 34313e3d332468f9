package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	readBufferBytes = 256 << 10
	// sampleBytes is compared at each end of an immutable file before its checksum is reused.
	sampleBytes = 4 << 10
)

// ErrDamagedSegment is matched by the error for a segment that lacks the hash in its name. So is platform.ErrCorrupt.
var ErrDamagedSegment = errors.New("a segment is damaged")

// IsImmutablePath reports whether a file at relativePath in a snapshot is a hard link to a file that
// its writer synced, and has the same contents as the file at that path in the previous snapshot, if
// there is one. That holds for Pebble's tables, and for executables and segments, which are named by their hash.
func IsImmutablePath(relativePath string) bool {
	extension := path.Ext(relativePath)
	return extension == ".sst" || extension == ".blob" || isSegmentPath(relativePath) || strings.HasPrefix(relativePath, "executables/")
}

// isSegmentPath reports whether a file is a segment of rows. Those can be far larger than the rest of a snapshot. The application
// writes them between snapshots, and verifies what it reads from them.
func isSegmentPath(relativePath string) bool { return path.Ext(relativePath) == ".rows" }

// RemoveSegments returns a manifest with the name of manifest, and those of its files that are not segments.
func RemoveSegments(manifest *Manifest) *Manifest {
	files := slices.DeleteFunc(slices.Clone(manifest.GetFiles()), func(file *consensuspb.SnapshotFile) bool { return isSegmentPath(file.Path) })
	return &Manifest{Name: manifest.GetName(), Files: files}
}

// Seal lists, checksums and syncs the files in GetStagingDirectory(manifest.Name), adds them to
// manifest, and publishes the snapshot. Immutable files that are also in previous, which may be nil,
// are not read again. Previous must be the snapshot that the state was last written to or loaded from.
//
// Peers and the archive trust the checksums, so none may be computed from damaged bytes. ComputeChecksum verifies the segments.
// verifyState, unless nil, must verify the other files. It follows the checksums, so that no damage can pass both.
func (s Store) Seal(manifest, previous *Manifest, verifyState func(directory string) error) error {
	sealer := sealer{store: s, manifest: manifest, previous: previous, previousFiles: map[string]*consensuspb.SnapshotFile{}}
	for _, file := range previous.GetFiles() {
		sealer.previousFiles[file.Path] = file
	}
	err := sealer.addDirectory("")
	if err == nil && verifyState != nil {
		err = verifyState(s.GetStagingDirectory(manifest.Name))
	}
	if err == nil {
		err = s.publishSnapshot(manifest)
	}
	if err != nil {
		return fmt.Errorf("seal snapshot %s: %w", manifest.Name, err)
	}
	return nil
}

type sealer struct {
	store              Store
	manifest, previous *Manifest
	previousFiles      map[string]*consensuspb.SnapshotFile
}

func (s *sealer) addDirectory(relativeDirectory string) error {
	entries, err := s.store.FileSystem.List(path.Join(s.store.GetStagingDirectory(s.manifest.Name), relativeDirectory))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		relativePath := path.Join(relativeDirectory, entry.Name)
		if entry.IsDirectory {
			s.manifest.Directories = append(s.manifest.Directories, relativePath)
			err = s.addDirectory(relativePath)
		} else {
			err = s.addFile(relativePath)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sealer) addFile(relativePath string) (err error) {
	file, err := s.store.FileSystem.OpenReadOnly(path.Join(s.store.GetStagingDirectory(s.manifest.Name), relativePath))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return err
	}
	if known := s.previousFiles[relativePath]; known != nil && known.Size == size && IsImmutablePath(relativePath) && s.matchesPrevious(file, known) {
		s.manifest.Files = append(s.manifest.Files, known)
		return nil
	}
	checksum, err := ComputeChecksum(relativePath, file, size)
	if err != nil {
		return err
	}
	s.manifest.Files = append(s.manifest.Files, &consensuspb.SnapshotFile{Path: relativePath, Size: size, Checksum: checksum})
	return file.Sync()
}

// matchesPrevious guards against a reused file name by comparing both ends of the two files. Any
// error only means that the checksum is computed again.
func (s *sealer) matchesPrevious(file platform.File, known *consensuspb.SnapshotFile) bool {
	previousFile, err := s.store.FileSystem.OpenReadOnly(path.Join(s.store.GetStateDirectory(s.previous.Name), known.Path))
	if err != nil {
		return false
	}
	defer previousFile.Close()
	length := min(known.Size, sampleBytes)
	sample, previousSample := make([]byte, length), make([]byte, length)
	for _, offset := range []int64{0, known.Size - length} {
		sampleCount, _ := file.ReadAt(sample, offset)
		previousCount, _ := previousFile.ReadAt(previousSample, offset)
		if int64(min(sampleCount, previousCount)) != length || !bytes.Equal(sample, previousSample) {
			return false
		}
	}
	return true
}

// ComputeChecksum returns the 64-bit XXH3 of the file at relativePath in a snapshot. The same read verifies a segment.
func ComputeChecksum(relativePath string, file platform.File, size int64) (uint64, error) {
	hasher := xxh3.New()
	if _, err := io.CopyBuffer(hasher, io.NewSectionReader(file, 0, size), make([]byte, min(size+1, readBufferBytes))); err != nil {
		return 0, err
	}
	if err := disk.CheckHashedName(relativePath, hasher.Sum128()); err != nil && isSegmentPath(relativePath) {
		return 0, fmt.Errorf("%w: %w", ErrDamagedSegment, err)
	}
	return hasher.Sum64(), nil
}

// Verify reads all files of a published snapshot. The error matches platform.ErrCorrupt if one is
// missing or differs from manifest.
func (s Store) Verify(manifest *Manifest) error {
	for _, expected := range manifest.Files {
		if err := s.verifyFile(s.GetStateDirectory(manifest.Name), expected); err != nil {
			return fmt.Errorf("verify snapshot %s: %w", manifest.Name, err)
		}
	}
	return nil
}

func (s Store) verifyFile(directory string, expected *consensuspb.SnapshotFile) error {
	file, err := s.FileSystem.OpenReadOnly(path.Join(directory, expected.Path))
	if err != nil {
		return classifyMissingFile(err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	checksum, err := ComputeChecksum(expected.Path, file, size)
	if err != nil {
		return classifyMissingFile(err)
	}
	if size != expected.Size || checksum != expected.Checksum {
		return fmt.Errorf("%w: file %s has size %d and checksum %016x, expected %d and %016x",
			platform.ErrCorrupt, expected.Path, size, checksum, expected.Size, expected.Checksum)
	}
	return nil
}
