// Package memorykv implements kv.Engine deterministically, without goroutines, on a platform.FileSystem.
//
// A database is a tree in memory. Each flush writes the changes since the previous flush to an immutable
// segment file. Segments are numbered from 0, and opening a database replays them in order.
package memorykv

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

type engine struct {
	fileSystem platform.FileSystem
	// openDirectories has the cleaned directory of each open database as a key.
	openDirectories sync.Map
}

// NewEngine returns an engine on fileSystem. It stands for one process: after a simulated crash, in which
// databases are not closed, create a new engine.
func NewEngine(fileSystem platform.FileSystem) kv.Engine {
	return &engine{fileSystem: fileSystem}
}

func (e *engine) Open(directory string) (kv.Database, error) {
	unlock, err := e.lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	opened := &database{fileSystem: e.fileSystem, directory: directory, unlock: unlock}
	if err := opened.loadSegments(); err != nil {
		unlock()
		return nil, fmt.Errorf("open database %s: %w", directory, err)
	}
	return opened, nil
}

func (e *engine) Restore(checkpointDirectory, directory string) (kv.Database, error) {
	if err := createNewDirectory(e.fileSystem, directory); err != nil {
		return nil, err
	}
	err := e.fileSystem.Link(getSegmentPath(checkpointDirectory, 0), getSegmentPath(directory, 0))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
	var restored kv.Database
	if err == nil {
		restored, err = e.Open(directory)
	}
	if err != nil {
		err = fmt.Errorf("restore checkpoint %s: %w", checkpointDirectory, err)
		return nil, errors.Join(err, e.fileSystem.RemoveAll(directory))
	}
	return restored, nil
}

func (e *engine) Remove(directory string) error {
	unlock, err := e.lockDirectory(directory)
	if err != nil {
		return err
	}
	defer unlock()
	return e.fileSystem.RemoveAll(directory)
}

func (e *engine) lockDirectory(directory string) (unlock func(), err error) {
	directory = filepath.Clean(directory)
	if _, isOpen := e.openDirectories.LoadOrStore(directory, nil); isOpen {
		return nil, fmt.Errorf("%w: %s", kv.ErrInUse, directory)
	}
	return func() { e.openDirectories.Delete(directory) }, nil
}

func createNewDirectory(fileSystem platform.FileSystem, directory string) error {
	if _, err := fileSystem.List(directory); err == nil {
		return &fs.PathError{Op: "create", Path: directory, Err: fs.ErrExist}
	}
	if err := disk.MakeDirectoriesDurably(fileSystem, directory); err != nil {
		return errors.Join(err, fileSystem.RemoveAll(directory))
	}
	return nil
}
