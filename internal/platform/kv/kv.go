// Package kv defines the ordered key-value databases under a replica's stores. Package pebblekv
// implements them for nodes, and package memorykv for the simulator.
//
// A database has no write-ahead log. After a crash or Close it contains a prefix of the batches that
// were written, which includes every batch that preceded a successful Flush.
package kv

import (
	"errors"
	"iter"

	"github.com/gendry-freight/reprise/internal/platform"
)

// ErrFailed is matched by errors that persist until the database is closed and opened again.
var ErrFailed = errors.New("database must be reopened")

// ErrInUse is matched by the error of an attempt to open or remove a database that is open.
var ErrInUse = errors.New("database is in use")

// IsPermanent reports whether a retry cannot succeed. Other errors, such as a full disk, may be transient.
func IsPermanent(err error) bool {
	return errors.Is(err, ErrFailed) || errors.Is(err, platform.ErrCorrupt)
}

// Engine creates databases. It is safe for concurrent use, and its methods block.
type Engine interface {
	// Open opens the database in directory, and creates it if necessary. The caller makes the parent of directory
	// durable, as for Database.Checkpoint.
	Open(directory string) (Database, error)
	// Restore creates a database with the contents of a checkpoint in directory, which must not exist.
	// It shares immutable files by hard links and never modifies the checkpoint, which may be removed
	// afterwards. An incomplete checkpoint gives an error that matches platform.ErrCorrupt. So does damage to any byte
	// of an immutable file that a later read could meet.
	Restore(checkpointDirectory, directory string) (Database, error)
	// Remove deletes the database in directory unless it is open. A missing directory is no error.
	Remove(directory string) error
}

// Mutation sets Key to Value, or deletes Key if Value is empty.
type Mutation struct {
	Key   []byte
	Value []byte
}

// Database is an open database. All methods except Close are safe for concurrent use.
// Errors caused by damaged files match platform.ErrCorrupt.
type Database interface {
	// Get returns a copy of the value of key, or nil if key is absent. It does not wait for Flush,
	// Checkpoint or a stalled Write.
	Get(key []byte) ([]byte, error)
	// Write applies batch atomically and in order, and retains none of its memory. After an error the
	// batch may or may not have been applied.
	Write(batch []Mutation) error
	// WriteSorted is a cheaper Write for many mutations, given as keys and values in strictly ascending order of the
	// keys. It must not run concurrently with another WriteSorted or a Write.
	WriteSorted(mutations iter.Seq2[[]byte, []byte]) error
	// DropRange durably deletes the keys in [start, end) without reading or rewriting their values.
	// It may flush the database.
	DropRange(start, end []byte) error
	// Scan calls visit for the keys in [start, end) of a consistent snapshot, in ascending order, until
	// visit returns false. A nil bound is unbounded. The arguments of visit are valid only during the call.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	// Flush makes every completed Write durable.
	Flush() error
	// Checkpoint durably stores every completed Write in directory, which must not exist. The checkpoint
	// consists of regular files, some possibly empty, and has no subdirectory. A copy of it is equivalent.
	Checkpoint(directory string) error
	// Close releases the database without flushing it. No other call may run during or after it.
	Close() error
}
