package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A file system that discards freed blocks does so in its next commit, for which the log's sync waits: about
// 150 ms for one snapshot (journal/catch-up.md). The blocks of a large file are therefore freed in steps.
const (
	releaseStepBytes    = 8 << 20
	releaseStepInterval = 10 * time.Millisecond
	// maxReleasingFiles bounds the descriptors that wait for their turn.
	maxReleasingFiles = 64
)

var (
	releasingFiles = make(chan struct{}, maxReleasingFiles)
	releaseMutex   sync.Mutex
)

// removeAll is os.RemoveAll, except that the space of large files may become free a few seconds later.
func removeAll(path string) error {
	var largeFiles []*os.File
	// A file that the walk misses is only freed at once.
	_ = filepath.WalkDir(path, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || len(largeFiles) == maxReleasingFiles {
			return nil
		}
		if information, err := entry.Info(); err == nil && information.Size() > 2*releaseStepBytes && getLinkCount(information) == 1 {
			if file, err := os.OpenFile(filePath, os.O_WRONLY, 0); err == nil {
				largeFiles = append(largeFiles, file)
			}
		}
		return nil
	})
	err := os.RemoveAll(path)
	// No crash may bring back a shortened file.
	mayShorten := len(largeFiles) > 0 && err == nil && (OS{}).SyncDirectory(filepath.Dir(path)) == nil
	for _, file := range largeFiles {
		if !mayShorten || !startRelease(file) {
			_ = file.Close()
		}
	}
	return err
}

// startRelease frees and closes file in the background, unless maxReleasingFiles already wait for that.
func startRelease(file *os.File) (isStarted bool) {
	select {
	case releasingFiles <- struct{}{}:
		go func() {
			releaseBlocks(file)
			_ = file.Close()
			<-releasingFiles
		}()
		return true
	default:
		return false
	}
}

func getLinkCount(information fs.FileInfo) uint64 {
	return uint64(information.Sys().(*syscall.Stat_t).Nlink)
}

// releaseBlocks shortens a file that nothing else can reach. After any error, closing it frees the rest.
func releaseBlocks(file *os.File) {
	releaseMutex.Lock()
	defer releaseMutex.Unlock()
	information, err := file.Stat()
	if err != nil || getLinkCount(information) != 0 {
		return
	}
	// The kernel grants a write lease only if no other descriptor or mapping refers to the file.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	for size := information.Size() - releaseStepBytes; size > 0 && file.Truncate(size) == nil && file.Sync() == nil; size -= releaseStepBytes {
		time.Sleep(releaseStepInterval)
	}
}
