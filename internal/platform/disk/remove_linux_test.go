package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const largeFileBytes = 3*releaseStepBytes + 1

var fileEnd = []byte("end")

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createLargeFile creates a sparse file that ends with fileEnd.
func createLargeFile(t *testing.T, path string) {
	requireSuccess(t, os.MkdirAll(filepath.Dir(path), directoryMode))
	file, err := os.Create(path)
	requireSuccess(t, err)
	_, err = file.WriteAt(fileEnd, int64(largeFileBytes-len(fileEnd)))
	requireSuccess(t, errors.Join(err, file.Close()))
}

// observeFile returns a function that gets a file's size even after its removal. An O_PATH descriptor prevents no lease.
func observeFile(t *testing.T, path string) (getSize func() int64) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	return func() int64 {
		var status unix.Stat_t
		requireSuccess(t, unix.Fstat(descriptor, &status))
		return status.Size
	}
}

func removeAndWait(t *testing.T, path string) {
	requireSuccess(t, removeAll(path))
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("%s has the error %v after its removal, expected %v", path, err, fs.ErrNotExist)
	}
	waitForReleases(t)
}

func waitForReleases(t *testing.T) {
	for deadline := time.Now().Add(time.Minute); len(releasingFiles) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d files are still being released", len(releasingFiles))
		}
	}
}

func TestUnreachableFileIsShortenedInSteps(t *testing.T) {
	path := filepath.Join(t.TempDir(), "snapshot", "data", "large")
	createLargeFile(t, path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireSuccess(t, err)
	_, leaseErr := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	requireSuccess(t, file.Close())
	if leaseErr != nil {
		t.Skipf("the file system grants no lease: %v", leaseErr)
	}
	getSize := observeFile(t, path)
	removeAndWait(t, filepath.Dir(filepath.Dir(path)))
	if size := getSize(); size > releaseStepBytes {
		t.Errorf("the file had %d bytes when it was closed, expected at most %d", size, releaseStepBytes)
	}
}

func TestReachableFileIsNotShortened(t *testing.T) {
	// Each function keeps a reference to the file at path, and returns the path to remove.
	for name, keepReference := range map[string]func(t *testing.T, path string) string{
		"hard link": func(t *testing.T, path string) string {
			requireSuccess(t, os.Link(path, path+".link"))
			return path
		},
		"target of a symbolic link": func(t *testing.T, path string) string {
			requireSuccess(t, os.Symlink(path, path+".link"))
			return path + ".link"
		},
		"reader": func(t *testing.T, path string) string {
			file, err := os.Open(path)
			requireSuccess(t, err)
			t.Cleanup(func() { _ = file.Close() })
			return path
		},
		"writer": func(t *testing.T, path string) string {
			file, err := OS{}.Open(path)
			requireSuccess(t, err)
			t.Cleanup(func() { _ = file.Close() })
			return path
		},
		"mapping without a descriptor": func(t *testing.T, path string) string {
			file, err := os.Open(path)
			requireSuccess(t, err)
			mapping, err := unix.Mmap(int(file.Fd()), 0, largeFileBytes, unix.PROT_READ, unix.MAP_SHARED)
			requireSuccess(t, errors.Join(err, file.Close()))
			t.Cleanup(func() { _ = unix.Munmap(mapping) })
			return path
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "large")
			createLargeFile(t, path)
			getSize := observeFile(t, path)
			removeAndWait(t, keepReference(t, path))
			if getSize() != largeFileBytes {
				t.Errorf("the file has %d bytes, expected %d", getSize(), largeFileBytes)
			}
		})
	}
}

// A link can be created between the search for large files and their removal.
func TestLinkedFileIsNotReleased(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large")
	createLargeFile(t, path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireSuccess(t, err)
	releaseBlocks(file)
	content, err := os.ReadFile(path)
	requireSuccess(t, errors.Join(err, file.Close()))
	if !bytes.HasSuffix(content, fileEnd) {
		t.Errorf("the file has %d bytes, expected %d", len(content), largeFileBytes)
	}
}

func TestRemovalDoesNotWaitAndBoundsDescriptors(t *testing.T) {
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		requireSuccess(t, err)
		return len(entries)
	}
	directories := []string{filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")}
	for _, directory := range directories {
		for index := range maxReleasingFiles + 5 {
			createLargeFile(t, filepath.Join(directory, fmt.Sprint(index)))
		}
	}
	initialCount := countDescriptors()
	// Holding the mutex stands for a release on a stalled disk.
	releaseMutex.Lock()
	err := errors.Join(removeAll(directories[0]), removeAll(directories[1]))
	addedCount := countDescriptors() - initialCount
	releaseMutex.Unlock()
	requireSuccess(t, err)
	waitForReleases(t)
	if finalCount := countDescriptors(); addedCount != maxReleasingFiles || finalCount != initialCount {
		t.Errorf("%d descriptors were added and %d remain, expected %d and 0", addedCount, finalCount-initialCount, maxReleasingFiles)
	}
}
