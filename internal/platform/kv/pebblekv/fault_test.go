package pebblekv

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// faultyEngine fails the operations that isAffected selects while isFailing is set.
type faultyEngine struct {
	engine
	isFailing atomic.Bool
}

func newFaultyEngine(errno syscall.Errno, isAffected func(errorfs.Op) bool) *faultyEngine {
	return newFaultyEngineOn(vfs.Default, errno, isAffected)
}

func newFaultyEngineOn(fileSystem vfs.FS, errno syscall.Errno, isAffected func(errorfs.Op) bool) *faultyEngine {
	e := &faultyEngine{}
	e.logger = slog.New(slog.DiscardHandler)
	e.fileSystem = errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if e.isFailing.Load() && isAffected(operation) {
			return errno
		}
		return nil
	}))
	return e
}

func openDatabase(t *testing.T, e kv.Engine, directory string) kv.Database {
	t.Helper()
	opened, err := e.Open(directory)
	testkit.RequireNoError(t, err)
	return opened
}

func writeKey(database kv.Database, key string) error {
	return database.Write([]kv.Mutation{{Key: []byte(key), Value: []byte(key)}})
}

func writeSortedKey(database kv.Database, key string) error {
	return database.WriteSorted(func(yield func(key, value []byte) bool) { yield([]byte(key), []byte(key)) })
}

func checkKeys(t *testing.T, database kv.Database, keys ...string) {
	t.Helper()
	for _, key := range keys {
		if value, err := database.Get([]byte(key)); err != nil || string(value) != key {
			t.Fatalf("Get(%q) = %q, %v", key, value, err)
		}
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestCompactionsRunWithoutPeriodicScheduler(t *testing.T) {
	opened := openDatabase(t, NewEngine(nil), t.TempDir())
	defer opened.Close()
	for range 40 {
		testkit.RequireNoError(t, writeKey(opened, "key"))
		testkit.RequireNoError(t, opened.Flush())
	}
	waitUntil(t, "level 0 is compacted", func() bool {
		return opened.(*database).db.Metrics().Levels[0].Sublevels < writesPerCompaction
	})
}

func TestWriteSortedSurvivesAFullDisk(t *testing.T) {
	for _, pathPart := range []string{tableSuffix, "MANIFEST"} {
		e := newFaultyEngine(syscall.ENOSPC, func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, pathPart)
		})
		database := openDatabase(t, e, t.TempDir())
		testkit.RequireNoError(t, writeSortedKey(database, "before"))
		e.isFailing.Store(true)
		result := make(chan error, 1)
		go func() { result <- writeSortedKey(database, "during") }()
		if pathPart == tableSuffix {
			if err := <-result; !errors.Is(err, syscall.ENOSPC) || kv.IsPermanent(err) {
				t.Fatalf("WriteSorted returned %v, expected a transient ENOSPC", err)
			}
			close(result)
		} else {
			time.Sleep(2 * fullDiskRetryDelay) // A write of the manifest waits for space.
		}
		checkKeys(t, database, "before")
		e.isFailing.Store(false)
		testkit.RequireNoError(t, errors.Join(<-result, writeSortedKey(database, "after")))
		checkKeys(t, database, "before", "after")
		testkit.RequireNoError(t, database.Close())
	}
}

func TestFullDiskGivesErrorsAndRecovers(t *testing.T) {
	for _, pathPart := range []string{"", tableSuffix, "MANIFEST"} {
		t.Run(fmt.Sprintf("paths containing %q", pathPart), func(t *testing.T) {
			t.Parallel()
			e := newFaultyEngine(syscall.ENOSPC, func(operation errorfs.Op) bool {
				return (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite) && strings.Contains(operation.Path, pathPart)
			})
			directory := filepath.Join(t.TempDir(), "database")
			database := openDatabase(t, e, directory)
			testkit.RequireNoError(t, writeKey(database, "before"))

			e.isFailing.Store(true)
			for index, err := range []error{database.Flush(), writeKey(database, "during"), database.Checkpoint(directory + "-checkpoint")} {
				if !errors.Is(err, syscall.ENOSPC) || kv.IsPermanent(err) {
					t.Fatalf("operation %d returned %v, expected a transient ENOSPC", index, err)
				}
			}
			checkKeys(t, database, "before")

			e.isFailing.Store(false)
			waitUntil(t, "a write succeeds", func() bool { return writeKey(database, "after") == nil })
			testkit.RequireNoError(t, database.Flush())

			e.isFailing.Store(true)
			testkit.RequireNoError(t, writeKey(database, "unflushed"))
			if database.Flush() == nil {
				t.Fatal("Flush succeeded on a full disk")
			}
			_ = database.Close() // It must not wait for space.
			e.isFailing.Store(false)

			database = openDatabase(t, e, directory)
			checkKeys(t, database, "before", "after")
			testkit.RequireNoError(t, database.Close())
		})
	}
}

func TestFailedSyncRequiresReopening(t *testing.T) {
	for _, pathPart := range []string{"MANIFEST", "database"} {
		t.Run(pathPart, func(t *testing.T) {
			e := newFaultyEngine(syscall.EIO, func(operation errorfs.Op) bool {
				isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
				return isSync && strings.HasPrefix(filepath.Base(operation.Path), pathPart)
			})
			directory := filepath.Join(t.TempDir(), "database")
			database := openDatabase(t, e, directory)
			testkit.RequireNoError(t, writeKey(database, "flushed"))
			testkit.RequireNoError(t, database.Flush())
			testkit.RequireNoError(t, writeKey(database, "unflushed"))

			e.isFailing.Store(true)
			firstError := database.Flush()
			e.isFailing.Store(false)
			for index, err := range []error{firstError, database.Flush(), writeKey(database, "refused")} {
				if !errors.Is(err, kv.ErrFailed) {
					t.Fatalf("operation %d returned %v, expected ErrFailed", index, err)
				}
			}
			_ = database.Close()

			database = openDatabase(t, e, directory)
			checkKeys(t, database, "flushed")
			testkit.RequireNoError(t, database.Close())
		})
	}
}
