package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

const formatVersion = 1

// Event is one line of a record. Exactly one field is set.
type Event struct {
	Version     int          `json:"version,omitempty"`
	Write       *Write       `json:"write,omitempty"`
	Observation *Observation `json:"observation,omitempty"`
	Read        *Read        `json:"read,omitempty"`
	Fetch       *Fetch       `json:"fetch,omitempty"`
	Status      *Status      `json:"status,omitempty"`
	Fault       *Fault       `json:"fault,omitempty"`
	Recovery    *Recovery    `json:"recovery,omitempty"`
}

// Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	err    error
}

// Create creates the record at path, which must not exist.
func Create(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	writer := &Writer{file: file, buffer: bufio.NewWriterSize(file, 1<<16)}
	writer.Append(Event{Version: formatVersion})
	return writer, nil
}

// Append writes event. Close reports the first error.
func (w *Writer) Append(event Event) {
	line, err := json.Marshal(event)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.buffer.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Close flushes and closes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.buffer.Flush(), w.file.Close())
}

// History holds the events of a run by type, in no particular order.
type History struct {
	Writes       []*Write
	Observations []*Observation
	Reads        []*Read
	Fetches      []*Fetch
	Statuses     []*Status
	Faults       []*Fault
	Recoveries   []*Recovery
}

// Load reads the events of all files in paths.
func Load(paths ...string) (*History, error) {
	history := &History{}
	for _, path := range paths {
		if err := history.loadFile(path); err != nil {
			return nil, err
		}
	}
	return history, nil
}

func (h *History) loadFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for number := 1; ; number++ {
		var event Event
		if err := decoder.Decode(&event); err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: event %d: %w", path, number, err)
		}
		if event.Version > formatVersion {
			return fmt.Errorf("%s: version %d is above the supported version %d", path, event.Version, formatVersion)
		}
		appendIfSet(&h.Writes, event.Write)
		appendIfSet(&h.Observations, event.Observation)
		appendIfSet(&h.Reads, event.Read)
		appendIfSet(&h.Fetches, event.Fetch)
		appendIfSet(&h.Statuses, event.Status)
		appendIfSet(&h.Faults, event.Fault)
		appendIfSet(&h.Recoveries, event.Recovery)
	}
}

func appendIfSet[T any](list *[]*T, element *T) {
	if element != nil {
		*list = append(*list, element)
	}
}
