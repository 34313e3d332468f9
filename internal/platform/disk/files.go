package disk

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/gendry-freight/reprise/internal/platform"
)

// TemporarySuffix ends the name of a file that is still being written. A crash can leave one behind.
const TemporarySuffix = ".tmp"

// Exists reports whether path names a file or a directory.
func Exists(fileSystem platform.FileSystem, path string) (bool, error) {
	file, err := fileSystem.OpenReadOnly(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, file.Close()
}

// ReadFile returns the contents of the file at path.
func ReadFile(fileSystem platform.FileSystem, path string) ([]byte, error) {
	file, err := fileSystem.OpenReadOnly(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	byteCount, err := file.ReadAt(data, 0)
	if err != nil && err != io.EOF {
		return nil, err
	}
	return data[:byteCount], nil
}

// WriteFileAtomically durably replaces the file at path. After a crash or an error, path has either
// its previous contents or data. Calls for one path must not overlap.
func WriteFileAtomically(fileSystem platform.FileSystem, path string, data []byte) error {
	return StreamFileAtomically(fileSystem, path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// StreamFileAtomically is WriteFileAtomically for what produce writes. An error of produce is returned unchanged.
func StreamFileAtomically(fileSystem platform.FileSystem, path string, produce func(io.Writer) error) error {
	file, err := CreateAtomicFile(fileSystem, path)
	if err != nil {
		return err
	}
	if err := produce(file); err != nil {
		file.Discard()
		return err
	}
	return file.Commit()
}

// AtomicFile is a file that is written under a temporary name and appears at its path only when it is
// complete. Its user must call either Commit or Discard.
type AtomicFile struct {
	fileSystem platform.FileSystem
	path       string
	file       platform.File
	writer     *Writer
}

// CreateAtomicFile creates path + TemporarySuffix.
func CreateAtomicFile(fileSystem platform.FileSystem, path string) (*AtomicFile, error) {
	file, err := fileSystem.Create(path + TemporarySuffix)
	if err != nil {
		return nil, err
	}
	return &AtomicFile{fileSystem: fileSystem, path: path, file: file, writer: NewWriter(file)}, nil
}

// Write appends data through a Writer.
func (f *AtomicFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

// Commit syncs and closes the file, and durably renames it to its path.
func (f *AtomicFile) Commit() error {
	err := errors.Join(f.writer.Sync(), f.file.Close())
	if err == nil {
		err = f.fileSystem.Rename(f.path+TemporarySuffix, f.path)
	}
	if err != nil {
		f.removeTemporaryFile()
		return err
	}
	return f.fileSystem.SyncDirectory(filepath.Dir(f.path))
}

// Discard closes and removes the temporary file.
func (f *AtomicFile) Discard() {
	_ = f.file.Close()
	f.removeTemporaryFile()
}

// removeTemporaryFile ignores errors, because the next attempt truncates a file that remains.
func (f *AtomicFile) removeTemporaryFile() { _ = f.fileSystem.RemoveAll(f.path + TemporarySuffix) }

// MakeDirectoriesDurably creates the directory at path and its ancestors, and makes their names
// durable. It syncs existing ancestors too, because a process may have crashed after creating them.
func MakeDirectoriesDurably(fileSystem platform.FileSystem, path string) error {
	if err := fileSystem.MakeDirectories(path); err != nil {
		return err
	}
	for path = filepath.Clean(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		err := fileSystem.SyncDirectory(filepath.Dir(path))
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			return nil // This ancestor is inaccessible or read-only, so no node created anything in it.
		}
		if err != nil {
			return err
		}
	}
	return nil
}
