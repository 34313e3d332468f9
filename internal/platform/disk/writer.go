package disk

import "github.com/gendry-freight/reprise/internal/platform"

const (
	// syncIntervalBytes bounds the dirty data of a Writer, behind which another file's sync may wait.
	syncIntervalBytes = 1 << 20
	// writeBufferBytes is the size from which a write goes directly to the file.
	writeBufferBytes = 64 << 10
)

// Writer writes a large file sequentially from offset 0. It buffers small writes, and syncs every
// MiB so that the log's sync on the same disk never waits for much data. The first error is returned
// by all later calls, because a sync that follows a failed sync can succeed without storing the data.
type Writer struct {
	file         platform.File
	buffer       []byte
	writtenBytes int64
	syncedBytes  int64
	err          error
}

// NewWriter returns a Writer on file. The caller ends with Sync, and then closes file.
func NewWriter(file platform.File) *Writer { return &Writer{file: file} }

// Write implements io.Writer.
func (w *Writer) Write(data []byte) (int, error) {
	if len(w.buffer)+len(data) > writeBufferBytes {
		w.flushBuffer()
	}
	if len(data) >= writeBufferBytes {
		w.writeToFile(data)
	} else if w.err == nil {
		w.buffer = append(w.buffer, data...)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

// Sync writes the buffer and makes the file durable.
func (w *Writer) Sync() error {
	w.flushBuffer()
	w.syncFile()
	return w.err
}

func (w *Writer) flushBuffer() {
	w.writeToFile(w.buffer)
	w.buffer = w.buffer[:0]
}

func (w *Writer) writeToFile(data []byte) {
	for len(data) > 0 && w.err == nil {
		length := min(int64(len(data)), w.syncedBytes+syncIntervalBytes-w.writtenBytes)
		_, w.err = w.file.WriteAt(data[:length], w.writtenBytes)
		w.writtenBytes += length
		data = data[length:]
		if w.writtenBytes-w.syncedBytes == syncIntervalBytes {
			w.syncFile()
		}
	}
}

func (w *Writer) syncFile() {
	if w.err == nil {
		w.err = w.file.Sync()
		w.syncedBytes = w.writtenBytes
	}
}
