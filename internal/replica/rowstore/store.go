// Package rowstore keeps rows in immutable files, called segments. A row is an opaque byte string with a hash, and is
// addressed by its segment and its index in it. The caller tracks which rows are live.
//
// Invariants:
//   - A segment is synced before anything can refer to it, and never changes afterwards.
//   - The name of a segment contains the hash of its file, so equal names mean equal bytes on every replica.
//   - A Store's directory is a working copy, which a restart discards. Only the hard links in a snapshot are durable.
package rowstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// Extension ends the name of each segment.
const Extension = ".rows"

// Store is a directory of open segments. Its methods block, and are safe for concurrent use.
type Store struct {
	// MapFile, unless it is nil, maps each segment that is opened. It is set before any other use.
	MapFile platform.FileMapper

	fileSystem platform.FileSystem
	directory  string

	mutex        sync.Mutex
	segments     []*Segment
	lastSequence uint64
}

// New returns a Store without open segments. It creates directory on demand.
func New(fileSystem platform.FileSystem, directory string) *Store {
	return &Store{fileSystem: fileSystem, directory: directory}
}

// Open opens a segment in the directory. The error matches platform.ErrCorrupt if it is missing or its footer is damaged.
func (s *Store) Open(name string) (*Segment, error) {
	prefix, _, _ := strings.Cut(name, "-")
	sequence, err := strconv.ParseUint(prefix, 10, 63)
	if err != nil || filepath.Base(name) != name {
		return nil, fmt.Errorf("%w: %q is not the name of a segment", platform.ErrCorrupt, name)
	}
	file, err := s.fileSystem.OpenReadOnly(filepath.Join(s.directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	segment := &Segment{name: name, file: file}
	if err := segment.readFooter(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if s.MapFile != nil {
		segment.mapping = s.MapFile(file, segment.GetRowOffset(segment.GetRowCount()))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments, s.lastSequence = append(s.segments, segment), max(s.lastSequence, sequence)
	return segment, nil
}

// ListSegments returns the open segments in the order in which they were opened.
func (s *Store) ListSegments() []*Segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.segments)
}

// LinkFrom adds hard links to the segments in sourceDirectory, which need not exist, and does not open them.
func (s *Store) LinkFrom(sourceDirectory string) error {
	entries, err := s.fileSystem.List(sourceDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name
	}
	return s.linkFiles(names, sourceDirectory, s.directory)
}

// LinkTo adds hard links to the named segments to targetDirectory, unless it has them, and syncs that directory.
func (s *Store) LinkTo(names []string, targetDirectory string) error {
	if err := s.linkFiles(names, s.directory, targetDirectory); err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(targetDirectory)
}

func (s *Store) linkFiles(names []string, sourceDirectory, targetDirectory string) error {
	if err := s.fileSystem.MakeDirectories(targetDirectory); err != nil {
		return err
	}
	for _, name := range names {
		sourcePath, targetPath := filepath.Join(sourceDirectory, name), filepath.Join(targetDirectory, name)
		err := s.fileSystem.Link(sourcePath, targetPath)
		if errors.Is(err, syscall.EXDEV) {
			err = s.copyFile(sourcePath, targetPath)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// copyFile serves a command whose working copy is on another file system than its input.
func (s *Store) copyFile(sourcePath, targetPath string) error {
	content, err := disk.ReadFile(s.fileSystem, sourcePath)
	if err != nil {
		return err
	}
	return disk.WriteFileAtomically(s.fileSystem, targetPath, content)
}

// Remove closes and deletes a segment that nothing reads any more.
func (s *Store) Remove(segment *Segment) error {
	s.mutex.Lock()
	s.segments = slices.DeleteFunc(s.segments, func(other *Segment) bool { return other == segment })
	s.mutex.Unlock()
	return errors.Join(segment.closeFile(), s.fileSystem.RemoveAll(filepath.Join(s.directory, segment.name)))
}

// Close closes all segments, and leaves their files.
func (s *Store) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, segment := range s.segments {
		err = errors.Join(err, segment.closeFile())
	}
	s.segments = nil
	return err
}

// Destroy is Close that also deletes the directory.
func (s *Store) Destroy() error { return errors.Join(s.Close(), s.fileSystem.RemoveAll(s.directory)) }
