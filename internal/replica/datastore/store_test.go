package datastore

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
)

const (
	addressCount = 100
	// maxExcessBytes is the size of two items, by which the cache may exceed its limit.
	maxExcessBytes = 140
)

type idleProcess struct{}

func (idleProcess) Receive(platform.NodeID, platform.Channel, []byte) {}
func (idleProcess) Flush()                                            {}

// fixture runs a store on a simulated loop, with a cache that holds a fraction of the addresses.
type fixture struct {
	testing.TB
	world   *simulation.World
	machine *simulation.Machine
	root    string
	config  Config
	store   *Store
	model   map[int]string
}

func newFixture(t testing.TB, seed uint64, usesPebble bool) *fixture {
	f := &fixture{TB: t, world: simulation.NewWorld(seed), root: "/node", model: map[int]string{}}
	if usesPebble {
		f.root = t.TempDir()
	}
	f.machine = f.world.GetMachine(platform.NodeID{})
	f.checkError(f.machine.Start(func(loop platform.Loop, _ platform.Network) (simulation.Process, error) {
		f.config = Config{Loop: loop, FileSystem: f.machine.GetFileSystem(), Directory: f.root + "/data"}
		f.config.CacheBytes = 1 << 10
		f.config.Engine = memorykv.NewEngine(f.config.FileSystem)
		if usesPebble {
			f.config.FileSystem, f.config.Engine = disk.OS{}, pebblekv.NewEngine(nil)
		}
		return idleProcess{}, nil
	}))
	f.store = f.loadStore("")
	t.Cleanup(func() { _ = f.store.Shutdown() })
	return f
}

var addressPrefix = keyspace.NewAddress(keyspace.Counter, "accounts", "account-")

func appendAddress(buffer []byte, number int) []byte {
	return strconv.AppendInt(append(buffer, addressPrefix...), int64(number), 10)
}

func getAddress(number int) []byte { return appendAddress(nil, number) }

func (f *fixture) checkError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) loadStore(checkpointDirectory string) *Store {
	f.Helper()
	store, err := Load(f.config, checkpointDirectory)
	f.checkError(err)
	return store
}

// putValues makes random changes while background writes progress, and checks reads between them.
func (f *fixture) putValues(count int) {
	f.Helper()
	random := f.world.Random()
	for range count {
		f.machine.Call(func() {
			number := random.IntN(addressCount)
			previous, expectedPrevious := f.store.Get(getAddress(number)), f.model[number]
			value := []byte(strings.Repeat(fmt.Sprint(random.IntN(1000)), random.IntN(4)))
			f.model[number] = string(value)
			f.store.Put(getAddress(number), value)
			clear(value)
			if string(previous) != expectedPrevious || (previous == nil) != (expectedPrevious == "") {
				f.Fatalf("address %d had value %#v, expected %q", number, previous, expectedPrevious)
			}
		})
		f.world.RunFor(time.Duration(random.IntN(100)) * time.Microsecond)
	}
}

func (f *fixture) checkContents(store *Store, expected map[int]string, expectedHash uint64) {
	f.Helper()
	for number := range addressCount {
		if value := store.Get(getAddress(number)); string(value) != expected[number] {
			f.Fatalf("address %d has value %q, expected %q", number, value, expected[number])
		}
	}
	if store.GetHash() != expectedHash || store.Err() != nil {
		f.Fatalf("hash is %x with error %v, expected %x", store.GetHash(), store.Err(), expectedHash)
	}
}

type checkpoint struct {
	directory string
	model     map[int]string
	hash      uint64
	doneCount int
	err       error
}

func (f *fixture) startCheckpoint(name string) *checkpoint {
	started := &checkpoint{directory: f.root + "/" + name, model: maps.Clone(f.model), hash: f.store.GetHash()}
	f.machine.Call(func() {
		f.store.Checkpoint(started.directory, func(err error) {
			started.doneCount, started.err = started.doneCount+1, err
		})
	})
	return started
}

func (f *fixture) waitForCheckpoint(started *checkpoint) error {
	f.Helper()
	if !f.world.RunUntil(func() bool { return started.doneCount == 1 }, time.Minute) {
		f.Fatalf("the callback of %s ran %d times", started.directory, started.doneCount)
	}
	return started.err
}

func (f *fixture) verifyCheckpoint(started *checkpoint) {
	f.Helper()
	f.checkError(f.waitForCheckpoint(started))
	loaded := f.loadStore(started.directory)
	f.checkContents(loaded, started.model, started.hash)
	f.checkError(loaded.Shutdown())
}

func (f *fixture) checkWorkingCopyCount(expected int) {
	f.Helper()
	entries, err := f.config.FileSystem.List(f.config.Directory)
	if err != nil || len(entries) != expected {
		f.Fatalf("working copies are %v with error %v, expected %d", entries, err, expected)
	}
}

func TestCheckpointHasStateAtCall(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed, seed == 0)
		var checkpoints []*checkpoint
		for index := range 8 {
			checkpoints = append(checkpoints, f.startCheckpoint(fmt.Sprint("checkpoint-", index)))
			f.putValues(f.world.Random().IntN(1 << (index + 2)))
		}
		for _, started := range checkpoints {
			f.verifyCheckpoint(started)
		}
		f.world.RunFor(time.Second)
		f.checkContents(f.store, f.model, f.store.GetHash())
		size := f.store.cache.items.GetSizeBytes()
		if size > f.config.CacheBytes+maxExcessBytes || f.store.GetBacklogBytes() != 0 {
			t.Fatalf("seed %d: cache has %d bytes and backlog %d", seed, size, f.store.GetBacklogBytes())
		}
	}
}

func TestHashDependsOnlyOnContents(t *testing.T) {
	getHash := func(addressesAndValues ...string) uint64 {
		store := newFixture(t, 1, false).store
		for index := 0; index < len(addressesAndValues); index += 2 {
			store.Put([]byte(addressesAndValues[index]), []byte(addressesAndValues[index+1]))
		}
		return store.GetHash()
	}
	hash := getHash("a", "1", "b", "2")
	if hash != getHash("c", "3", "b", "9", "a", "1", "b", "2", "c", "") || getHash("a", "1", "a", "") != 0 {
		t.Error("equal contents have different hashes")
	}
	if hash == getHash("a", "2", "b", "1") || hash == getHash("a", "1") || getHash("ab", "c") == getHash("a", "bc") {
		t.Error("different contents have equal hashes")
	}
}

func TestCheckpointSurvivesPowerLossAndWorkingCopiesAreRemoved(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed, false)
		f.putValues(200)
		started := f.startCheckpoint("snapshots/1/data")
		f.checkError(f.waitForCheckpoint(started))
		f.putValues(int(seed) * 10)
		f.machine.LosePower()
		f.checkError(f.machine.Restart())

		older := f.loadStore(started.directory)
		f.store = f.loadStore(started.directory)
		f.checkWorkingCopyCount(2)
		f.checkContents(older, started.model, started.hash)
		isClosed := false
		f.machine.Call(func() { older.Close(func() { isClosed = true }) })
		f.world.RunUntil(func() bool { return isClosed }, time.Minute)
		f.checkError(older.Shutdown())
		f.checkWorkingCopyCount(1)
		f.checkContents(f.store, started.model, started.hash)
	}
}

func TestFullDiskFailsCheckpointsAndLosesNothing(t *testing.T) {
	f := newFixture(t, 1, false)
	f.machine.GetDisk().SetFull(true)
	f.putValues(2000)
	if f.store.GetBacklogBytes() <= f.config.CacheBytes {
		t.Fatalf("backlog is %d bytes, expected more than the cache", f.store.GetBacklogBytes())
	}
	if err := f.waitForCheckpoint(f.startCheckpoint("checkpoint")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("checkpoint returned %v, expected ENOSPC", err)
	}
	f.machine.GetDisk().SetFull(false)
	f.putValues(100)
	f.verifyCheckpoint(f.startCheckpoint("checkpoint"))
}

func TestCloseFailsCheckpointsThatHaveNotStarted(t *testing.T) {
	f := newFixture(t, 1, false)
	f.putValues(5)
	first, second := f.startCheckpoint("first"), f.startCheckpoint("second")
	f.machine.Call(func() { f.store.Close(nil) })
	if err := f.waitForCheckpoint(second); !errors.Is(err, ErrClosed) {
		t.Fatalf("the second checkpoint returned %v, expected ErrClosed", err)
	}
	f.verifyCheckpoint(first)
}

func TestDamagedCheckpointIsNotLoaded(t *testing.T) {
	f := newFixture(t, 1, false)
	f.putValues(50)
	started := f.startCheckpoint("checkpoint")
	f.checkError(f.waitForCheckpoint(started))
	for _, file := range f.machine.GetDisk().ListFiles() {
		if strings.HasPrefix(file.Path, started.directory) {
			f.checkError(f.machine.GetDisk().FlipByte(file.Path, file.Size/2))
		}
	}
	for _, directory := range []string{started.directory, "/missing"} {
		if _, err := Load(f.config, directory); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("Load(%q) returned %v, expected ErrCorrupt", directory, err)
		}
	}
	f.checkWorkingCopyCount(1)
}

// observedDatabase counts mutations, and fails reads while readError is set.
type observedDatabase struct {
	kv.Database
	readError     error
	mutationCount int
	// beforeRead may be nil.
	beforeRead func()
}

func (d *observedDatabase) Get(key []byte) ([]byte, error) {
	if d.beforeRead != nil {
		d.beforeRead()
	}
	if d.readError != nil {
		return nil, d.readError
	}
	return d.Database.Get(key)
}

func (d *observedDatabase) WriteSorted(mutations iter.Seq2[[]byte, []byte]) error {
	for range mutations {
		d.mutationCount++
	}
	return d.Database.WriteSorted(mutations)
}

func TestFailedReadIsStickyAndPreventsCheckpoints(t *testing.T) {
	f := newFixture(t, 1, false)
	f.store.cache.isComplete = flagClear
	observed := &observedDatabase{Database: f.store.database, readError: syscall.EIO}
	f.store.database = observed
	f.store.Put(getAddress(1), []byte("value"))
	observed.readError = nil
	f.store.Get(getAddress(2))
	for _, err := range []error{f.store.Err(), f.waitForCheckpoint(f.startCheckpoint("checkpoint"))} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("error is %v, expected EIO", err)
		}
	}
}

func TestHotAddressIsWrittenOncePerCheckpoint(t *testing.T) {
	f := newFixture(t, 1, false)
	observed := &observedDatabase{Database: f.store.database}
	f.store.database = observed
	for number := range 10_000 {
		f.store.Put(getAddress(1), fmt.Append(nil, number))
	}
	f.checkError(f.waitForCheckpoint(f.startCheckpoint("checkpoint")))
	if observed.mutationCount != 1 {
		t.Fatalf("the database got %d mutations, expected 1", observed.mutationCount)
	}
}
