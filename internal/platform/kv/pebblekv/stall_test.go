package pebblekv

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// A disk hangs during a flush until writes stall, and then reports an error.
func TestStalledWriteReturnsErrorOfFlush(t *testing.T) {
	const valueBytes, maxUnflushedBytes = 256 << 10, 25 << 20
	for name, test := range map[string]struct {
		errno    syscall.Errno
		kind     errorfs.OpKind
		expected error
	}{
		"failed sync": {syscall.EIO, errorfs.OpFileSync, kv.ErrFailed},
		"full disk":   {syscall.ENOSPC, errorfs.OpFileWrite, syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			resumed := make(chan struct{})
			e := newFaultyEngine(test.errno, func(operation errorfs.Op) bool {
				if operation.Kind != test.kind || !strings.Contains(operation.Path, "MANIFEST") {
					return false
				}
				<-resumed
				return true
			})
			database := openDatabase(t, e, t.TempDir())
			e.isFailing.Store(true)

			var writeCount atomic.Int64
			var writeError atomic.Pointer[error]
			go func() {
				value := make([]byte, valueBytes)
				for loadError(&writeError) == nil {
					err := database.Write([]kv.Mutation{{Key: fmt.Append(nil, writeCount.Add(1)), Value: value}})
					writeError.Store(&err)
				}
			}()
			waitUntil(t, "writes stall", func() bool {
				previousCount := writeCount.Load()
				time.Sleep(200 * time.Millisecond)
				return writeCount.Load() == previousCount
			})
			if writtenBytes := writeCount.Load() * valueBytes; writtenBytes > maxUnflushedBytes {
				t.Errorf("writes stalled after %d bytes, expected at most %d", writtenBytes, maxUnflushedBytes)
			}
			close(resumed)
			waitUntil(t, "the stalled write returns", func() bool { return loadError(&writeError) != nil })
			if err := loadError(&writeError); !errors.Is(err, test.expected) {
				t.Errorf("the stalled write returned %v, expected %v", err, test.expected)
			}
			_ = database.Close()
		})
	}
}

func TestFailedSyncOfCheckpointDirectoryGivesError(t *testing.T) {
	checkpointDirectory := filepath.Join(t.TempDir(), "checkpoint")
	e := newFaultyEngine(syscall.EIO, func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileSync && operation.Path == checkpointDirectory
	})
	database := openDatabase(t, e, t.TempDir())
	defer database.Close()
	testkit.RequireNoError(t, writeKey(database, "key"))
	e.isFailing.Store(true)
	if err := database.Checkpoint(checkpointDirectory); !errors.Is(err, kv.ErrFailed) {
		t.Fatalf("Checkpoint returned %v, expected ErrFailed", err)
	}
}

// Pebble flushes while it opens an existing database, and would repeat a failed flush forever.
func TestOpenOnFullDiskGivesError(t *testing.T) {
	e := newFaultyEngine(syscall.ENOSPC, func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWrite })
	directory := t.TempDir()
	database := openDatabase(t, e, directory)
	testkit.RequireNoError(t, errors.Join(writeKey(database, "key"), database.Flush(), database.Close()))

	e.isFailing.Store(true)
	openErrors := make(chan error, 1)
	go func() {
		_, err := e.Open(directory)
		openErrors <- err
	}()
	if err := testkit.Receive(t, openErrors); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Open returned %v, expected ENOSPC", err)
	}
	e.isFailing.Store(false)
	database = openDatabase(t, e, directory)
	checkKeys(t, database, "key")
	testkit.RequireNoError(t, database.Close())
}

// Pebble's Open renames its options file after the flush that makes a compaction due.
func TestFailedOpenLeavesNoCompaction(t *testing.T) {
	var hasCreatedTable atomic.Bool
	e := newFaultyEngine(syscall.EIO, func(operation errorfs.Op) bool {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) {
			hasCreatedTable.Store(true)
		}
		return operation.Kind == errorfs.OpRename
	})
	directory, options := t.TempDir(), newOptions()
	options.DisableAutomaticCompactions = true
	opened, err := e.openDatabase(directory, options)
	testkit.RequireNoError(t, err)
	for range 10 {
		testkit.RequireNoError(t, errors.Join(writeKey(opened, "key"), opened.Flush()))
	}
	testkit.RequireNoError(t, opened.Close())

	e.isFailing.Store(true)
	_, err = e.Open(directory)
	time.Sleep(100 * time.Millisecond)
	if !errors.Is(err, syscall.EIO) || hasCreatedTable.Load() {
		t.Fatalf("Open returned %v and created a table: %t, expected EIO and no table", err, hasCreatedTable.Load())
	}
	e.isFailing.Store(false)
	opened = openDatabase(t, e, directory)
	defer opened.Close()
	waitUntil(t, "level 0 is compacted", func() bool { return opened.(*database).db.Metrics().Levels[0].Sublevels < 4 })
}
