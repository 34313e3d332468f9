// Package pebblekv implements kv.Engine with Pebble on the operating system's file system.
package pebblekv

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

const (
	directoryMode = 0o700
	tableSuffix   = ".sst"
)

type engine struct {
	logger     *slog.Logger
	fileSystem vfs.FS
}

// NewEngine returns an engine that reports background errors to logger. A nil logger discards them.
func NewEngine(logger *slog.Logger) kv.Engine {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	return &engine{logger: logger, fileSystem: vfs.Default}
}

func (e *engine) Open(directory string) (kv.Database, error) {
	return e.openDatabase(directory, newOptions())
}

func (e *engine) Restore(checkpointDirectory, directory string) (kv.Database, error) {
	if err := os.MkdirAll(filepath.Dir(directory), directoryMode); err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, directoryMode); err != nil {
		return nil, err
	}
	err := e.cloneFiles(checkpointDirectory, directory)
	if err == nil {
		err = e.verifyTables(directory)
	}
	if err != nil {
		err = fmt.Errorf("restore checkpoint %s: %w", checkpointDirectory, classifyOpenError(err))
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	options := newOptions()
	options.ErrorIfNotExists = true
	restored, err := e.openDatabase(directory, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return restored, nil
}

// cloneFiles links the tables, which are immutable, and copies the other files.
func (e *engine) cloneFiles(sourceDirectory, targetDirectory string) error {
	names, err := e.fileSystem.List(sourceDirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		cloneFile := vfs.Copy
		if strings.HasSuffix(name, tableSuffix) {
			cloneFile = vfs.LinkOrCopy
		}
		err := cloneFile(e.fileSystem, filepath.Join(sourceDirectory, name), filepath.Join(targetDirectory, name))
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) Remove(directory string) error {
	lock, err := lockDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(directory), lock.Close())
}

func (e *engine) openDatabase(directory string, options *pebble.Options) (kv.Database, error) {
	directory = filepath.Clean(directory)
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	tracker := newFailureTracker(e.logger.With("directory", directory))
	scheduler := newCompactionScheduler()
	options.Experimental.CompactionScheduler = scheduler
	options.Lock = lock
	options.Logger = tracker
	options.EventListener = tracker.newEventListener()
	options.FS = &guardedFileSystem{FS: e.fileSystem, directory: directory, tracker: tracker}
	options.EnsureDefaults()
	tracker.isOpening.Store(true)
	db, err := pebble.Open(directory, options)
	tracker.isOpening.Store(false)
	if fatalError := tracker.getFatalError(); fatalError != nil {
		if err == nil {
			_ = db.Close() // It can only repeat fatalError.
		}
		err = fatalError
	} else if err != nil {
		err = classifyOpenError(err)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open database %s: %w", directory, err), lock.Close())
	}
	tracker.isOpen.Store(true)
	scheduler.startCompactions()
	return &database{db: db, lock: lock, tracker: tracker, options: options, directory: directory}, nil
}

// lockDirectory takes Pebble's lock, which excludes this process as well as others.
func lockDirectory(directory string) (*pebble.Lock, error) {
	lock, err := pebble.LockDirectory(directory, vfs.Default)
	var pathError *fs.PathError
	if err != nil && !errors.As(err, &pathError) {
		return nil, fmt.Errorf("%w: %s: %w", kv.ErrInUse, directory, err)
	}
	return lock, err
}

// classifyOpenError treats every error that is not a failed system call as corruption, and a missing
// file too. Pebble does not mark all of its errors for a damaged manifest or options file.
func classifyOpenError(err error) error {
	var errno syscall.Errno
	switch {
	case strings.Contains(err.Error(), "unknown format major version"): // Pebble has no sentinel for it.
		return fmt.Errorf("%w: %w", platform.ErrUnsupportedFormat, err)
	case errors.As(err, &errno) && errno != syscall.ENOENT:
		return err
	default:
		return fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
}
