package pebblekv

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskRetryDelay = 100 * time.Millisecond

// guardedFileSystem lets a database survive a full disk. Pebble recovers from a failed write of a table
// or a checkpoint by deleting it, but treats a failed write of its manifest as fatal, so the latter
// waits for space. After a fatal error, no file is created, written, renamed or removed.
type guardedFileSystem struct {
	vfs.FS
	directory string
	tracker   *failureTracker
}

func (g *guardedFileSystem) Unwrap() vfs.FS { return g.FS }

func (g *guardedFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := g.runWrite(path, func() (err error) {
		file, err = g.FS.Create(path, category)
		return err
	})
	if err != nil && g.tracker.interceptOpenError(err) == nil {
		return vfs.NewMem().Create("discarded", category)
	}
	if err != nil {
		return nil, err
	}
	return &guardedFile{File: file, path: path, fileSystem: g}, nil
}

func (g *guardedFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &guardedReader{File: file, tracker: g.tracker}, nil
}

func (g *guardedFileSystem) OpenDir(path string) (vfs.File, error) {
	file, err := g.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &guardedDirectory{File: file, tracker: g.tracker}, nil
}

func (g *guardedFileSystem) Remove(path string) error {
	if err := g.tracker.getFatalError(); err != nil {
		return err
	}
	return g.FS.Remove(path)
}

func (g *guardedFileSystem) Rename(oldPath, newPath string) error {
	if err := g.tracker.getFatalError(); err != nil {
		return err
	}
	return g.FS.Rename(oldPath, newPath)
}

// runWrite runs an operation that needs disk space for the file at path.
func (g *guardedFileSystem) runWrite(path string, operation func() error) error {
	for isRetry := false; ; isRetry = true {
		if err := g.tracker.getFatalError(); err != nil {
			return err
		}
		err := operation()
		if err == nil && isRetry {
			g.tracker.setFlushError(nil)
		}
		isDiskFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
		if !isDiskFull || !g.tracker.isOpen.Load() || filepath.Dir(path) != g.directory {
			return err
		}
		time.Sleep(fullDiskRetryDelay)
		if strings.HasSuffix(path, tableSuffix) {
			return err
		}
		g.tracker.setFlushError(err)
	}
}

type guardedFile struct {
	vfs.File
	path       string
	fileSystem *guardedFileSystem
}

func (f *guardedFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fileSystem.runWrite(f.path, func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	if err != nil && f.fileSystem.tracker.interceptOpenError(err) == nil {
		return len(data), nil
	}
	return writtenCount, err
}

func (f *guardedFile) Sync() error { return f.fileSystem.tracker.interceptOpenError(f.File.Sync()) }

func (f *guardedFile) Close() error { return f.fileSystem.tracker.interceptOpenError(f.File.Close()) }

// guardedReader makes a failed read during Excise fatal, so that the result does not reach the manifest. Excise
// takes the failure for the end of a table, and drops the keys on that side of the range too.
type guardedReader struct {
	vfs.File
	tracker *failureTracker
}

func (r *guardedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := r.File.ReadAt(buffer, offset)
	if byteCount < len(buffer) && r.tracker.exciseCount.Load() > 0 {
		r.tracker.Fatalf("read %d bytes at offset %d while dropping a range: %v", len(buffer), offset, err)
	}
	return byteCount, err
}

// guardedDirectory reports a failed Sync to the failureTracker instead of Pebble, which would panic, in a
// checkpoint's directory too.
type guardedDirectory struct {
	vfs.File
	tracker *failureTracker
}

func (d *guardedDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.tracker.Fatalf("sync directory: %v", err)
	}
	return nil
}
