package pagelog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/gendry-freight/reprise/internal/platform"
)

// appendFile is a file whose end is in memory until it has been synced. A sync that follows a failed sync can succeed
// without storing the data, so every attempt writes that end again.
type appendFile struct {
	fileSystem platform.FileSystem
	path       string

	// mutex is never held during I/O. The writer reads the fields without it.
	mutex sync.Mutex
	// file is nil until the first flush.
	file        platform.File
	syncedBytes int64
	buffer      []byte
}

// openExisting ignores whatever follows the first sizeBytes. Later appends overwrite it.
func (f *appendFile) openExisting(sizeBytes int64) error {
	file, err := f.fileSystem.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
	if err != nil {
		return err
	}
	f.file, f.syncedBytes = file, sizeBytes
	actualBytes, err := file.Size()
	if err == nil && (sizeBytes <= 0 || actualBytes < sizeBytes) {
		return fmt.Errorf("%w: %s has %d bytes, expected %d", platform.ErrCorrupt, f.path, actualBytes, sizeBytes)
	}
	return err
}

func (f *appendFile) appendData(data []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.buffer = append(f.buffer, data...)
}

// flushBuffer makes the contents durable, but not the file's name.
func (f *appendFile) flushBuffer() (err error) {
	file, buffer := f.file, f.buffer
	if len(buffer) == 0 {
		buffer = nil // The file has not grown since the previous flush, and may never grow again.
	} else if file == nil {
		file, err = f.fileSystem.Create(f.path)
		if err != nil {
			return err
		}
	}
	if len(buffer) > 0 {
		_, err = file.WriteAt(buffer, f.syncedBytes)
		if err == nil {
			err = file.Sync()
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.file = file
	if err == nil {
		f.syncedBytes, f.buffer = f.syncedBytes+int64(len(buffer)), buffer[:0]
	}
	return err
}

// readRange fills target from offset. The range must have been appended.
func (f *appendFile) readRange(target []byte, offset int64) error {
	f.mutex.Lock()
	file, syncedLength := f.file, min(max(f.syncedBytes-offset, 0), int64(len(target)))
	copy(target[syncedLength:], f.buffer[max(offset-f.syncedBytes, 0):])
	f.mutex.Unlock()
	if syncedLength == 0 {
		return nil
	}
	count, err := file.ReadAt(target[:syncedLength], offset)
	switch {
	case int64(count) == syncedLength:
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %s ends before offset %d", platform.ErrCorrupt, f.path, offset+syncedLength)
	}
	return err
}

func (f *appendFile) closeFile() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
