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

	"github.com/gendry-freight/reprise/internal/kv"
)

// A disk hangs during a flush until writes stall, and then reports an error.
func TestStalledWriteReturnsErrorOfFlush(t *testing.T) {
	const valueBytes, maxUnflushedBytes = 256 << 10, 32 << 20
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
	checkError(t, writeKey(database, "key"))
	e.isFailing.Store(true)
	if err := database.Checkpoint(checkpointDirectory); !errors.Is(err, kv.ErrFailed) {
		t.Fatalf("Checkpoint returned %v, expected ErrFailed", err)
	}
}
