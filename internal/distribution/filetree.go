package main

import (
	"archive/tar"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	regularMode    = 0o644
	executableMode = 0o755
	directoryMode  = 0o755
)

// modificationTime is fixed, because a source archive has no commit time from which to reproduce the release.
var modificationTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// A file has no owner, time or permission bits, so that none of them can reach an archive.
type file struct {
	content      []byte
	isExecutable bool
}

func (f file) getMode() fs.FileMode {
	if f.isExecutable {
		return executableMode
	}
	return regularMode
}

// A fileTree maps relative, slash-separated paths to files.
type fileTree map[string]file

// addFile stores the file at diskPath under treePath.
func (t fileTree) addFile(treePath, diskPath string) error {
	info, err := os.Stat(diskPath)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(diskPath)
	if err != nil {
		return err
	}
	t[treePath] = file{content: content, isExecutable: info.Mode()&0o100 != 0}
	return nil
}

func (t fileTree) writeDirectory(directory string) error {
	for treePath, entry := range t {
		diskPath := filepath.Join(directory, treePath)
		if err := os.MkdirAll(filepath.Dir(diskPath), directoryMode); err != nil {
			return err
		}
		if err := os.WriteFile(diskPath, entry.content, entry.getMode()); err != nil {
			return err
		}
	}
	return nil
}

// writeArchive writes a .tar.gz file that unpacks into the directory rootName, and returns its SHA-256.
func (t fileTree) writeArchive(archivePath, rootName string) (checksum []byte, err error) {
	output, err := os.Create(archivePath)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, output.Close()) }()
	hash := sha256.New()
	compressor := gzip.NewWriter(io.MultiWriter(output, hash))
	archive := tar.NewWriter(compressor)
	for _, treePath := range slices.Sorted(maps.Keys(t)) {
		entry := t[treePath]
		header := &tar.Header{Name: rootName + "/" + treePath, Size: int64(len(entry.content)), Mode: int64(entry.getMode()), ModTime: modificationTime}
		if err := archive.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := archive.Write(entry.content); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(archive.Close(), compressor.Close()); err != nil {
		return nil, err
	}
	return hash.Sum(nil), nil
}
