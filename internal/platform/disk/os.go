// Package disk implements platform.FileSystem on the operating system, and provides file operations
// that work on any platform.FileSystem.
package disk

import (
	"errors"
	"os"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	fileMode       = 0o600
	executableMode = 0o700
	directoryMode  = 0o700
)

// OS is the operating system's file system. Only the owner can access what it creates.
type OS struct{}

var _ platform.FileSystem = OS{}

// Create implements platform.FileSystem.
func (OS) Create(path string) (platform.File, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// Open implements platform.FileSystem.
func (OS) Open(path string) (platform.File, error) { return openFile(path, os.O_RDWR) }

// OpenReadOnly implements platform.FileSystem.
func (OS) OpenReadOnly(path string) (platform.File, error) { return openFile(path, os.O_RDONLY) }

// MakeExecutable implements platform.FileSystem.
func (OS) MakeExecutable(path string) error { return os.Chmod(path, executableMode) }

// MakeDirectories implements platform.FileSystem.
func (OS) MakeDirectories(path string) error { return os.MkdirAll(path, directoryMode) }

// List implements platform.FileSystem.
func (OS) List(path string) ([]platform.DirectoryEntry, error) {
	children, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	entries := make([]platform.DirectoryEntry, len(children))
	for i, child := range children {
		entries[i] = platform.DirectoryEntry{Name: child.Name(), IsDirectory: child.IsDir()}
	}
	return entries, nil
}

// Rename implements platform.FileSystem.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Link implements platform.FileSystem.
func (OS) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }

// RemoveAll implements platform.FileSystem.
func (OS) RemoveAll(path string) error { return removeAll(path) }

// SyncDirectory implements platform.FileSystem.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type osFile struct{ *os.File }

func openFile(path string, flags int) (platform.File, error) {
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
