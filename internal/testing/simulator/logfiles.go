package simulator

import (
	"maps"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
)

// logDirectory holds the Raft log.
const logDirectory = dataDirectory + "/consensus/log/"

// logFileTracker holds, by path, the bytes that were written to a log file since its last sync.
type logFileTracker map[string][]byte

// trackLogFiles returns a file system that tells the checker what becomes durable in the log. What the previous
// process left unsynced counts as durable, because a power loss may have kept it.
func (n *Node) trackLogFiles(fileSystem platform.FileSystem) platform.FileSystem {
	for _, path := range slices.Sorted(maps.Keys(n.logFiles)) {
		n.cluster.Checker.ObserveLogSync(n.ID, n.logFiles[path])
	}
	n.logFiles = logFileTracker{}
	return trackedFileSystem{fileSystem, n}
}

type trackedFileSystem struct {
	platform.FileSystem
	node *Node
}

func (f trackedFileSystem) Create(path string) (platform.File, error) {
	return f.openTracked(f.FileSystem.Create, path)
}

func (f trackedFileSystem) Open(path string) (platform.File, error) {
	return f.openTracked(f.FileSystem.Open, path)
}

// Rename notices when the replica discards its data.
func (f trackedFileSystem) Rename(oldPath, newPath string) error {
	err := f.FileSystem.Rename(oldPath, newPath)
	if err == nil && strings.HasSuffix(newPath, ".condemned") {
		f.node.checkRebuild()
	}
	return err
}

func (f trackedFileSystem) openTracked(open func(string) (platform.File, error), path string) (platform.File, error) {
	file, err := open(path)
	if err != nil || !strings.HasPrefix(path, logDirectory) {
		return file, err
	}
	return trackedFile{file, f.node, path}, nil
}

type trackedFile struct {
	platform.File
	node *Node
	path string
}

func (f trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.WriteAt(data, offset)
	f.node.logFiles[f.path] = append(f.node.logFiles[f.path], data[:byteCount]...)
	return byteCount, err
}

func (f trackedFile) Sync() error {
	err := f.File.Sync()
	if err == nil {
		f.node.cluster.Checker.ObserveLogSync(f.node.ID, f.node.logFiles[f.path])
		f.node.logFiles[f.path] = f.node.logFiles[f.path][:0]
	}
	return err
}
