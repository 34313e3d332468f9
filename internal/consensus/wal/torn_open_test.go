package wal

import (
	"errors"
	"fmt"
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

func TestKnownIssuePowerLossDuringOpenTearsTheLastAppend(t *testing.T) {
	const entryCount = 3
	checkSyncedEntries := func(isWriteTorn bool) error {
		device, entries := simulation.NewDisk(1), makeEntries(1, 1, entryCount, 10)
		log := openLog(t, device.Mount(), 0)
		for index := range entries {
			testkit.RequireNoError(t, log.Append(nil, entries[index:index+1], true))
		}
		device.Crash()
		config := Config{FileSystem: device.Mount(), Directory: testDirectory}
		if isWriteTorn {
			config.FileSystem = tornWriteFileSystem{config.FileSystem}
		}
		if _, err := Open(config); !errors.Is(err, errPowerLoss) {
			testkit.RequireNoError(t, err)
		}
		device.Crash()
		if lastIndex := openLog(t, device.Mount(), 0).GetLastIndex(); lastIndex != entryCount {
			return fmt.Errorf("%d of %d synced entries remain", lastIndex, entryCount)
		}
		return nil
	}
	testkit.RequireNoError(t, checkSyncedEntries(false))
	testkit.ExpectFailure(t, checkSyncedEntries(true))
}
