package datastore

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

func listAddresses(count int) (addresses [][]byte) {
	for number := range count {
		addresses = append(addresses, getAddress(number))
	}
	return addresses
}

// checkCached fails unless the store returns the model's values of the first count addresses without a read.
func (f *fixture) checkCached(store *Store, count int) {
	f.Helper()
	database := store.database
	store.database = &observedDatabase{Database: database, beforeRead: func() { f.Fatal("the database is read") }}
	for number := range count {
		if value := store.View(getAddress(number)); string(value) != f.model[number] {
			f.Fatalf("address %d has value %q, expected %q", number, value, f.model[number])
		}
	}
	store.database = database
}

func TestLoadedValuesAreThoseAtTheCompletion(t *testing.T) {
	const roundCount = 300
	f := newFixture(t, 1, false)
	addresses, completedCount := listAddresses(addressCount), 0
	for range roundCount {
		count := f.world.Random().IntN(addressCount + 1)
		f.machine.Call(func() {
			f.store.RunWhenCached(addresses[:count], math.MaxInt, func(err error) {
				f.checkError(err)
				f.checkCached(f.store, count)
				completedCount++
			})
			var pin *Pin
			useLater := func() {
				f.config.Loop.After(time.Duration(count)*time.Microsecond, func() {
					f.checkCached(f.store, count)
					pin.Release()
					completedCount++
				})
			}
			pin = f.store.Pin(addresses[:count], useLater)
			if pin.IsLoaded() {
				useLater()
			}
			f.store.Pin(addresses[count:], func() { t.Fatal("a released pin calls onLoaded") }).Release()
		})
		f.putValues(f.world.Random().IntN(60))
	}
	f.world.RunFor(time.Minute)
	if completedCount != 2*roundCount {
		t.Fatalf("%d loads have completed, expected %d", completedCount, 2*roundCount)
	}
	f.verifyCheckpoint(f.startCheckpoint("checkpoint"))
	if size := f.store.cache.items.GetSizeBytes(); size > f.config.CacheBytes+maxExcessBytes {
		t.Fatalf("the cache has %d bytes after all releases, expected at most %d", size, f.config.CacheBytes)
	}
}

func TestFailedLoadIsStickyOnlyForAnEntry(t *testing.T) {
	f := newFixture(t, 1, false)
	f.putValues(500)
	f.store.database = &observedDatabase{Database: f.store.database, readError: syscall.EIO}
	var readError error
	f.machine.Call(func() {
		f.store.RunWhenCached(listAddresses(addressCount), math.MaxInt, func(err error) { readError = err })
	})
	f.world.RunFor(time.Second)
	if !errors.Is(readError, syscall.EIO) || f.store.Err() != nil {
		t.Fatalf("RunWhenCached ends with %v and Err is %v, expected EIO and nil", readError, f.store.Err())
	}
	f.machine.Call(func() { f.store.Pin(listAddresses(addressCount), func() {}) })
	f.world.RunFor(time.Second)
	if !errors.Is(f.store.Err(), syscall.EIO) {
		t.Fatalf("Err is %v after Pin, expected EIO", f.store.Err())
	}
}

func TestRunWhenCachedStopsAtItsLimit(t *testing.T) {
	f := newFixture(t, 1, false)
	f.putValues(500)
	var readError error
	f.machine.Call(func() {
		f.store.RunWhenCached(listAddresses(addressCount), 20, func(err error) { readError = err })
	})
	f.world.RunFor(time.Second)
	if !errors.Is(readError, ErrTooLarge) {
		t.Fatalf("RunWhenCached ends with %v, expected ErrTooLarge", readError)
	}
	f.checkContents(f.store, f.model, f.store.GetHash())
}

func TestCloseWaitsForLoads(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed, false)
		f.putValues(500)
		isClosed := false
		f.store.database = &observedDatabase{Database: f.store.database, beforeRead: func() {
			f.checkWorkingCopyCount(1)
		}}
		f.machine.Call(func() {
			f.store.Pin(listAddresses(addressCount), func() {})
			f.store.Close(func() { isClosed = true })
		})
		if !f.world.RunUntil(func() bool { return isClosed }, time.Minute) {
			t.Fatalf("seed %d: Close has not completed", seed)
		}
		f.world.RunFor(time.Second)
	}
}

func TestResidentValuesStayCachedAndAreLoaded(t *testing.T) {
	const residentCount = 60
	f := newFixture(t, 1, false)
	f.config.IsResident = func(_, value []byte) bool { return bytes.HasPrefix(value, []byte("resident")) }
	f.checkError(f.store.Shutdown())
	f.store = f.loadStore("")
	for number := range 10 * residentCount {
		f.model[number] = "evictable"
		if number < residentCount {
			f.model[number] = "resident"
		}
		f.machine.Call(func() { f.store.Put(getAddress(number), []byte(f.model[number])) })
		f.world.RunFor(time.Millisecond)
	}
	started := f.startCheckpoint("checkpoint")
	f.checkError(f.waitForCheckpoint(started))
	for _, store := range []*Store{f.store, f.loadStore(started.directory)} {
		f.checkCached(store, residentCount)
		visitedCount := 0
		for part := range memory.PartCount {
			store.ScanResident(part, func(address []byte) {
				if memory.GetPart(address) == part {
					visitedCount++
				}
			})
		}
		if store.IsComplete() || visitedCount != residentCount {
			t.Errorf("IsComplete is %t and %d addresses are resident, expected false and %d",
				store.IsComplete(), visitedCount, residentCount)
		}
	}
}

func TestCompleteCacheNeitherReadsNorAllocates(t *testing.T) {
	f := newFixture(t, 1, false)
	f.putValues(500)
	started := f.startCheckpoint("checkpoint")
	f.checkError(f.waitForCheckpoint(started))
	f.config.CacheBytes = DefaultCacheBytes
	store := f.loadStore(started.directory)
	f.checkCached(store, 2*addressCount)
	address, value := getAddress(0), []byte{0}
	allocationCount := testing.AllocsPerRun(100, func() {
		value[0]++
		store.Put(address, value)
	})
	if allocationCount != 0 {
		t.Errorf("Put allocates %v times, expected 0", allocationCount)
	}
}

func TestStoreWithoutLoopWritesACheckpoint(t *testing.T) {
	f := newFixture(t, 1, true)
	f.config.Loop = nil
	store := f.loadStore("")
	for step := range 5 * addressCount {
		f.model[step%addressCount] = string(getAddress(step))
		store.Put(getAddress(step%addressCount), getAddress(step))
	}
	f.checkError(store.WriteCheckpoint(f.root + "/checkpoint"))
	loaded := f.loadStore(f.root + "/checkpoint")
	f.checkContents(loaded, f.model, store.GetHash())
	f.checkError(errors.Join(store.Shutdown(), loaded.Shutdown()))
}

func TestPinnedShardsNeedNoRead(t *testing.T) {
	const roundCount = 100
	f := newFixture(t, 1, false)
	for range roundCount {
		count, shards, isLoaded := 1+f.world.Random().IntN(addressCount), &keyspace.ShardSet{}, false
		for _, address := range listAddresses(count) {
			shards.Add(keyspace.GetShard(address))
		}
		f.machine.Call(func() { isLoaded = f.store.PinShards(shards, func() { isLoaded = true }) })
		f.putValues(f.world.Random().IntN(60))
		f.world.RunFor(time.Second)
		f.putValues(f.world.Random().IntN(200))
		f.machine.Call(func() {
			var expected [][]byte
			for number, address := range listAddresses(addressCount) {
				if f.model[number] != "" && shards.Contains(keyspace.GetShard(address)) {
					expected = append(expected, address)
				}
			}
			slices.SortFunc(expected, bytes.Compare)
			f.checkCached(f.store, count)
			if actual := f.store.ListAddresses(shards); !isLoaded || !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Fatalf("the shards have isLoaded=%t and the addresses %q, expected %q", isLoaded, actual, expected)
			}
			f.store.PinShards(nil, nil)
			f.store.PinShards(shards, func() { t.Fatal("a released pin calls onLoaded") })
			f.store.PinShards(nil, nil)
		})
		f.putValues(f.world.Random().IntN(200))
	}
	f.verifyCheckpoint(f.startCheckpoint("checkpoint"))
	if size := f.store.cache.items.GetSizeBytes(); size > f.config.CacheBytes+maxExcessBytes {
		t.Fatalf("the cache has %d bytes after all releases, expected at most %d", size, f.config.CacheBytes)
	}
}

// storeLargeValues writes values of 64 KiB that are no longer cached.
func (f *fixture) storeLargeValues(count int) (addresses [][]byte, value []byte) {
	addresses, value = listAddresses(count), make([]byte, 64<<10)
	for _, address := range addresses {
		f.machine.Call(func() { f.store.Put(address, value) })
		f.world.RunFor(time.Second)
	}
	return addresses, value
}

func TestPinOfAnEntryIsBoundedInBytes(t *testing.T) {
	f := newFixture(t, 1, false)
	addresses, value := f.storeLargeValues(4 * maxPinnedBytes / (64 << 10))
	requireSmallCache := func() {
		if size := f.store.cache.items.GetSizeBytes(); size > 2*maxPinnedBytes {
			t.Fatalf("the cache has %d bytes, expected at most %d", size, 2*maxPinnedBytes)
		}
	}
	isLoaded, shards := false, &keyspace.ShardSet{}
	f.machine.Call(func() { f.store.Pin(addresses, func() { isLoaded = true }) })
	f.world.RunFor(time.Minute)
	for _, address := range addresses {
		requireSmallCache()
		if !isLoaded || !bytes.Equal(f.store.View(address), value) {
			t.Fatalf("after a Pin with isLoaded=%t, the value of %q differs", isLoaded, address)
		}
		shards.Add(keyspace.GetShard(address))
	}

	// A move takes a value that its pin lacks for an absent one.
	f.machine.Call(func() { f.store.PinShards(shards, func() {}) })
	f.world.RunFor(time.Minute)
	if count := len(f.store.ListAddresses(shards)); count != len(addresses) {
		t.Errorf("the pinned shards have %d values, expected %d", count, len(addresses))
	}
}

func TestLargeValuesEvictEnoughSmallOnes(t *testing.T) {
	f := newFixture(t, 1, false)
	addresses, _ := f.storeLargeValues(200)
	f.store.cache.maxBytes = 2 << 20
	for number := 0; !f.store.cache.isFull(); number++ {
		f.store.View(getAddress(len(addresses) + number))
	}
	for _, address := range addresses {
		f.store.View(address)
		if size := f.store.cache.items.GetSizeBytes(); size > 2*f.store.cache.maxBytes {
			t.Fatalf("the cache has %d bytes, expected about %d", size, f.store.cache.maxBytes)
		}
	}
}
