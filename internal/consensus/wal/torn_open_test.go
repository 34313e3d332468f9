package wal

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var errPowerLoss = errors.New("the power failed during the write")

// tornWriteFileSystem fails each write to an existing file, and zeroes the page in which that write begins.
type tornWriteFileSystem struct{ platform.FileSystem }

func (f tornWriteFileSystem) Open(path string) (platform.File, error) {
	file, err := f.FileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	return tornWriteFile{file}, nil
}

type tornWriteFile struct{ platform.File }

func (f tornWriteFile) WriteAt(_ []byte, offset int64) (int, error) {
	_, err := f.File.WriteAt(make([]byte, pageBytes), offset-offset%pageBytes)
	return 0, errors.Join(errPowerLoss, err, f.Sync())
}

// tearLogDuringOpen syncs entryCount entries, and then loses power during two calls of Open.
func tearLogDuringOpen(t *testing.T, entryCount int) *simulation.Disk {
	device, entries := simulation.NewDisk(1), makeEntries(1, 1, entryCount, 10)
	log := openLog(t, device.Mount(), 0)
	for index := range entries {
		testkit.RequireNoError(t, log.Append(nil, entries[index:index+1], true))
	}
	for range 2 {
		device.Crash()
		if _, err := Open(Config{FileSystem: tornWriteFileSystem{device.Mount()}, Directory: testDirectory}); !errors.Is(err, errPowerLoss) {
			t.Fatalf("Open returns %v, expected errPowerLoss", err)
		}
	}
	device.Crash()
	return device
}

func TestPowerLossDuringOpenKeepsTheLastAppend(t *testing.T) {
	const entryCount = 3
	if lastIndex := openLog(t, tearLogDuringOpen(t, entryCount).Mount(), 0).GetLastIndex(); lastIndex != entryCount {
		t.Errorf("%d of %d synced entries remain", lastIndex, entryCount)
	}
}

// An earlier release leaves the file in place, and appends at the position of the torn record.
func TestObsoleteTailCopyReplacesNoRecord(t *testing.T) {
	device := tearLogDuringOpen(t, 3)
	fileSystem, copyPath := device.Mount(), testDirectory+"/"+tailCopyName
	testkit.RequireNoError(t, fileSystem.Rename(copyPath, copyPath+".hidden"))
	testkit.RequireNoError(t, openLog(t, fileSystem, 0).Append(nil, makeEntries(3, 3, 2, 10), true))
	testkit.RequireNoError(t, fileSystem.Rename(copyPath+".hidden", copyPath))
	device.Crash()
	if lastIndex := openLog(t, device.Mount(), 0).GetLastIndex(); lastIndex != 4 {
		t.Errorf("the last index is %d, expected 4", lastIndex)
	}
}
