package pebblekv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Pebble expects Fatalf to end the process. Here it continues after an error at each file operation in turn,
// and then loses power.
func TestErrorAtEachFileOperation(t *testing.T) {
	for name, isPersistent := range map[string]bool{"once": false, "persistent": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			parentDirectory := t.TempDir() // It holds only the lock files.
			directory := filepath.Join(parentDirectory, "database")
			for firstNumber, hasFailed := int64(1), true; hasFailed; firstNumber++ {
				var operationCount atomic.Int64
				fileSystem := newMemoryFileSystem(t, parentDirectory)
				e := newFaultyEngineOn(fileSystem, syscall.EIO, func(errorfs.Op) bool {
					number := operationCount.Add(1)
					return number == firstNumber || isPersistent && number > firstNumber
				})
				e.isFailing.Store(true)
				durableKeys, err := runEachMethod(e, directory)
				e.isFailing.Store(false)
				hasFailed = operationCount.Load() >= firstNumber
				if errors.Is(err, platform.ErrCorrupt) || err != nil && !hasFailed {
					t.Fatalf("an error at operation %d of %d gave %v", firstNumber, operationCount.Load(), err)
				}
				e.fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
				for path, keys := range durableKeys {
					reopened := openDatabase(t, e, path)
					checkKeys(t, reopened, keys...)
					testkit.RequireNoError(t, reopened.Close())
				}
			}
		})
	}
}

// newMemoryFileSystem returns a file system in which directory is durable.
func newMemoryFileSystem(t *testing.T, directory string) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	testkit.RequireNoError(t, fileSystem.MkdirAll(directory, directoryMode))
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// runEachMethod continues after errors, and returns all of them with the keys that must be durable, by directory.
func runEachMethod(e *faultyEngine, directory string) (durableKeys map[string][]string, err error) {
	durableKeys = map[string][]string{directory: nil}
	for round := range 2 {
		options := newOptions()
		options.L0CompactionThreshold = 2 // The errors then also reach compactions.
		database, openError := e.openDatabase(directory, options)
		if openError != nil {
			err = errors.Join(err, openError)
			continue
		}
		key := fmt.Sprint("key", round)
		writeError := errors.Join(writeKey(database, "dropped"), writeKey(database, key), database.Flush())
		if writeError == nil {
			durableKeys[directory] = append(durableKeys[directory], key)
		}
		sortedError := writeSortedKey(database, key+"-sorted")
		if sortedError == nil {
			durableKeys[directory] = append(durableKeys[directory], key+"-sorted")
		}
		value, getError := database.Get([]byte(key))
		if writeError == nil && getError == nil && value == nil {
			getError = fmt.Errorf("%w: Get omits %q", platform.ErrCorrupt, key)
		}
		checkpointDirectory := fmt.Sprint(directory, "-checkpoint", round)
		checkpointError := database.Checkpoint(checkpointDirectory)
		if checkpointError == nil {
			durableKeys[checkpointDirectory] = durableKeys[directory]
		}
		err = errors.Join(err, writeError, sortedError, getError, checkpointError,
			database.DropRange([]byte("d"), []byte("e")),
			database.Scan(nil, nil, func(_, _ []byte) bool { return true }),
			database.Close())
	}
	return durableKeys, err
}

// Pebble takes a failed read for the end of the table that it excises, and would drop the keys after the range.
func TestDropRangeKeepsOtherKeysAfterFailedRead(t *testing.T) {
	for failingNumber, hasFailed := int64(1), true; hasFailed; failingNumber++ {
		var readCount atomic.Int64
		e := newFaultyEngine(syscall.EIO, func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileReadAt && readCount.Add(1) == failingNumber
		})
		directory, options := t.TempDir(), newOptions()
		options.L0CompactionThreshold = 2
		options.DisableTableStats = true // They would read the table concurrently.
		database, err := e.openDatabase(directory, options)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, errors.Join(writeKey(database, "dropped"), writeKey(database, "kept"), database.Flush()))
		e.isFailing.Store(true)
		err = database.DropRange([]byte("d"), []byte("e"))
		e.isFailing.Store(false)
		hasFailed = readCount.Load() >= failingNumber
		if hasFailed != (err != nil) {
			t.Errorf("DropRange returned %v with an error at read %d of %d", err, failingNumber, readCount.Load())
		}
		_ = database.Close()
		database = openDatabase(t, e, directory)
		checkKeys(t, database, "kept")
		testkit.RequireNoError(t, database.Close())
	}
}

func TestDropRangeReportsDamagedBlock(t *testing.T) {
	directory := t.TempDir()
	database := openDatabase(t, NewEngine(nil), directory)
	defer database.Close()
	testkit.RequireNoError(t, errors.Join(writeKey(database, "dropped"), writeKey(database, "kept"), database.Flush()))
	paths, err := filepath.Glob(filepath.Join(directory, "*"+tableSuffix))
	testkit.RequireNoError(t, err)
	table, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	testkit.RequireNoError(t, err)
	_, err = table.WriteAt([]byte("damage"), 0)
	testkit.RequireNoError(t, errors.Join(err, table.Close()))
	if err := database.DropRange([]byte("d"), []byte("e")); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("DropRange returned %v, expected ErrCorrupt", err)
	}
}
