package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	// temporaryDirectoryName holds the objects that are being written.
	temporaryDirectoryName = ".tmp"
	// maxTemporaryAge is the time without a write after which such a file counts as left by a crash.
	maxTemporaryAge = 24 * time.Hour
)

// directoryStore publishes a synced file by a hard link, which fails if the name exists, also on NFS. It never creates
// root, so that a file system that is not mounted is an error.
type directoryStore struct {
	root           string
	isMountChecked *atomic.Bool
}

// checkRoot precedes every report of a missing name. It returns an error that does not match fs.ErrNotExist.
func (s directoryStore) checkRoot() error {
	information, err := os.Stat(s.root)
	if err != nil {
		return fmt.Errorf("the archive's directory must exist: %s", err.Error())
	}
	if !s.isMountChecked.Load() {
		err = checkLookupCache(uint64(information.Sys().(*syscall.Stat_t).Dev))
		s.isMountChecked.Store(err == nil)
	}
	return err
}

func (s directoryStore) Create(name string, content *io.SectionReader) error {
	path, temporaryDirectory := filepath.Join(s.root, name), filepath.Join(s.root, temporaryDirectoryName)
	if err := cmp.Or(s.makeDirectory(temporaryDirectory), s.makeDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	file, err := os.CreateTemp(temporaryDirectory, "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	s.inheritOwner(file.Name())
	output, err := disk.OS{}.Open(file.Name())
	if err := cmp.Or(err, file.Close()); err != nil {
		return err
	}
	writer := disk.NewWriter(output)
	_, err = io.CopyN(writer, content, content.Size())
	if err := cmp.Or(err, writer.Sync(), output.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err != nil {
		return err
	}
	return disk.OS{}.SyncDirectory(filepath.Dir(path))
}

func (s directoryStore) makeDirectory(path string) error {
	if path == s.root {
		return s.checkRoot()
	}
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := s.makeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	s.inheritOwner(path)
	return disk.OS{}.SyncDirectory(filepath.Dir(path))
}

// inheritOwner gives what a superuser creates to the owner of root, so that a command of the operator does not lock the nodes out.
func (s directoryStore) inheritOwner(path string) {
	if os.Geteuid() != 0 {
		return
	}
	if information, err := os.Stat(s.root); err == nil {
		owner := information.Sys().(*syscall.Stat_t)
		_ = os.Lchown(path, int(owner.Uid), int(owner.Gid)) // A file system that refuses it assigns the owners itself.
	}
}

func (s directoryStore) Open(name string) (io.ReadCloser, error) {
	file, err := os.Open(filepath.Join(s.root, name))
	if err != nil {
		return nil, cmp.Or(s.checkRoot(), err)
	}
	return file, nil
}

// HasObject opens the file, because an NFS client may answer a stat from its cache. For a missing name, see checkLookupCache.
func (s directoryStore) HasObject(name string) (bool, error) {
	file, err := s.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, file.Close()
}

// List syncs the directory, because a caller may rely on an object whose writer has not done that yet.
func (s directoryStore) List(directory string) (names []string, err error) {
	path := filepath.Join(s.root, directory)
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.checkRoot()
	}
	_ = disk.OS{}.SyncDirectory(path) // A read-only file system may refuse it.
	for _, entry := range entries {
		if entry.Name() != temporaryDirectoryName {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (s directoryStore) Delete(name string) error {
	path := filepath.Join(s.root, name)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if parent := filepath.Dir(path); parent != s.root && os.Remove(parent) == nil {
		s.removeTemporaryFiles()
	}
	return nil
}

func (s directoryStore) removeTemporaryFiles() {
	directory := filepath.Join(s.root, temporaryDirectoryName)
	entries, _ := os.ReadDir(directory) // The next call tries again.
	for _, entry := range entries {
		if information, err := entry.Info(); err == nil && time.Since(information.ModTime()) > maxTemporaryAge {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
