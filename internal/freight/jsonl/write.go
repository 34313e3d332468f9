package jsonl

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Encoder buffers lines and passes only whole lines to its writer. After an error it discards lines,
// and Flush returns that error.
type Encoder struct {
	writer  io.Writer
	buffer  bytes.Buffer
	encoder *jsontext.Encoder
	err     error
}

// NewEncoder returns an Encoder that writes to writer.
func NewEncoder(writer io.Writer) *Encoder {
	e := &Encoder{writer: writer}
	e.encoder = jsontext.NewEncoder(&e.buffer, jsontext.AllowInvalidUTF8(true))
	return e
}

// Encode appends record as one line.
func (e *Encoder) Encode(record any) {
	if e.err == nil {
		e.err = json.MarshalEncode(e.encoder, record)
	}
	if e.buffer.Len() >= chunkBytes {
		e.Flush()
	}
}

// GetError returns the first error so far.
func (e *Encoder) GetError() error { return e.err }

// Flush writes the buffered lines and returns the first error.
func (e *Encoder) Flush() error {
	if e.err == nil && e.buffer.Len() > 0 {
		_, e.err = e.buffer.WriteTo(e.writer)
	}
	return e.err
}

type lockedWriter struct {
	mutex  sync.Mutex
	writer io.Writer
}

func (w *lockedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.writer.Write(data)
}

// Writer writes lines of one type from several goroutines.
type Writer[Line any] struct {
	shared   lockedWriter
	firstErr atomic.Pointer[error]
}

// NewWriter returns a Writer that writes to writer.
func NewWriter[Line any](writer io.Writer) *Writer[Line] {
	return &Writer[Line]{shared: lockedWriter{writer: writer}}
}

// WriteLines writes lines, which may be interleaved with those of concurrent calls.
func (w *Writer[Line]) WriteLines(lines []Line) {
	encoder := NewEncoder(&w.shared)
	for index := range lines {
		encoder.Encode(&lines[index])
	}
	if err := encoder.Flush(); err != nil {
		w.firstErr.CompareAndSwap(nil, &err)
	}
}

// GetError returns the first error of WriteLines.
func (w *Writer[Line]) GetError() error {
	if err := w.firstErr.Load(); err != nil {
		return *err
	}
	return nil
}
