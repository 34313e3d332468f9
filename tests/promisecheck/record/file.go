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

const formatVersion = 2

// Event is one line of a record. Apart from Backup, exactly one field is set.
type Event struct {
	Version     int          `json:"version,omitempty"`
	Write       *Write       `json:"write,omitempty"`
	Observation *Observation `json:"observation,omitempty"`
	Read        *Read        `json:"read,omitempty"`
	Fetch       *Fetch       `json:"fetch,omitempty"`
	Status      *Status      `json:"status,omitempty"`
	Fault       *Fault       `json:"fault,omitempty"`
	Recovery    *Recovery    `json:"recovery,omitempty"`
	Command     *Command     `json:"command,omitempty"`
	Token       *Token       `json:"token,omitempty"`
	Access      *Access      `json:"access,omitempty"`
	Export      *Export      `json:"export,omitempty"`
	Description *Description `json:"description,omitempty"`
	Listing     *Listing     `json:"listing,omitempty"`
	Health      *Health      `json:"health,omitempty"`
	Scrape      *Scrape      `json:"scrape,omitempty"`
	Expiry      *Expiry      `json:"expiry,omitempty"`
	// Backup, if not empty, means that the event belongs to the cluster that was restored from that backup.
	Backup string `json:"backup,omitempty"`
}

// Writer appends events to a file. It is safe for concurrent use.
type Writer struct {
	*output
	backup string
}

// output is the file that the writers of a cluster and of its restored copies share.
type output struct {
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
	writer := &Writer{output: &output{file: file, buffer: bufio.NewWriterSize(file, 1<<16)}}
	writer.Append(Event{Version: formatVersion})
	return writer, nil
}

// NewRestoreWriter returns a writer to the same file for the cluster that is restored from backup.
func (w *Writer) NewRestoreWriter(backup string) *Writer { return &Writer{w.output, backup} }

// RecordCommand calls run, appends it as a Command, and returns its error.
func (w *Writer) RecordCommand(kind CommandKind, subject string, expected Expectation, run func() error) error {
	command := &Command{Kind: kind, Subject: subject, Expected: expected, Began: GetTime()}
	err := run()
	command.Ended = GetTime()
	if err != nil {
		command.Error = err.Error()
	}
	w.Append(Event{Command: command})
	return err
}

// Append writes event. Close reports the first error.
func (w *Writer) Append(event Event) {
	event.Backup = w.backup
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
	Commands     []*Command
	Tokens       []*Token
	Accesses     []*Access
	Exports      []*Export
	Descriptions []*Description
	Listings     []*Listing
	Healths      []*Health
	Scrapes      []*Scrape
	Expiries     []*Expiry
	// Restores holds the histories of the restored clusters by the name of their backup.
	Restores map[string]*History
}

// Load reads the events of all files in paths.
func Load(paths ...string) (*History, error) {
	history := &History{Restores: map[string]*History{}}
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
		if event.Backup == "" {
			h.addEvent(event)
			continue
		}
		if h.Restores[event.Backup] == nil {
			h.Restores[event.Backup] = &History{}
		}
		h.Restores[event.Backup].addEvent(event)
	}
}

func (h *History) addEvent(event Event) {
	appendIfSet(&h.Writes, event.Write)
	appendIfSet(&h.Observations, event.Observation)
	appendIfSet(&h.Reads, event.Read)
	appendIfSet(&h.Fetches, event.Fetch)
	appendIfSet(&h.Statuses, event.Status)
	appendIfSet(&h.Faults, event.Fault)
	appendIfSet(&h.Recoveries, event.Recovery)
	appendIfSet(&h.Commands, event.Command)
	appendIfSet(&h.Tokens, event.Token)
	appendIfSet(&h.Accesses, event.Access)
	appendIfSet(&h.Exports, event.Export)
	appendIfSet(&h.Descriptions, event.Description)
	appendIfSet(&h.Listings, event.Listing)
	appendIfSet(&h.Healths, event.Health)
	appendIfSet(&h.Scrapes, event.Scrape)
	appendIfSet(&h.Expiries, event.Expiry)
}

func appendIfSet[T any](list *[]*T, element *T) {
	if element != nil {
		*list = append(*list, element)
	}
}
