package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
)

// recordHeaderBytes covers the checksum of the rest of the file (8 bytes) and the format version (1 byte).
const recordHeaderBytes = 9

// WriteRecordFile atomically and durably replaces the file at path with a checksummed copy of payload.
// A crash or an error may leave a file with the suffix ".tmp", which the next call overwrites.
func WriteRecordFile(fileSystem platform.FileSystem, path string, version byte, payload []byte) error {
	contents := make([]byte, recordHeaderBytes, recordHeaderBytes+len(payload))
	contents[recordHeaderBytes-1] = version
	contents = append(contents, payload...)
	binary.LittleEndian.PutUint64(contents, xxh3.Hash(contents[8:]))

	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(contents, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// ReadRecordFile returns the payload of a file that WriteRecordFile wrote with the same version.
func ReadRecordFile(fileSystem platform.FileSystem, path string, version byte) ([]byte, error) {
	file, err := fileSystem.OpenReadOnly(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if size < recordHeaderBytes {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected at least %d", platform.ErrCorrupt, path, size, recordHeaderBytes)
	}
	contents := make([]byte, size)
	if count, err := file.ReadAt(contents, 0); count < len(contents) {
		return nil, err
	}
	if binary.LittleEndian.Uint64(contents) != xxh3.Hash(contents[8:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in %s", platform.ErrCorrupt, path)
	}
	if actual := contents[recordHeaderBytes-1]; actual != version {
		return nil, fmt.Errorf("%w: %s has format version %d, expected %d", platform.ErrUnsupportedFormat, path, actual, version)
	}
	return contents[recordHeaderBytes:], nil
}

// MakeDurableDirectories creates directory and its missing ancestors so that they survive a crash.
func MakeDurableDirectories(fileSystem platform.FileSystem, directory string) error {
	parent := filepath.Dir(directory)
	if _, err := fileSystem.List(parent); errors.Is(err, fs.ErrNotExist) && parent != directory {
		if err := MakeDurableDirectories(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MakeDirectories(directory); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(parent)
}
