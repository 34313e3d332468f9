package datastore

import (
	"bytes"
	"errors"
	"testing"
	"unsafe"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

func flipLowestBit[T any](value *T) { *(*byte)(unsafe.Pointer(value)) ^= 1 }

func TestDamagedFlagHidesNoValue(t *testing.T) {
	address, value := getAddress(0), []byte{100}
	// evictValue leaves the value only in the database.
	evictValue := func(s *Store, cached *item) {
		s.sealBatch()
		if err := writeBatch(s.database, s.writeback.sealed[0]); err != nil {
			t.Fatal(err)
		}
		s.cache.items.Delete(cached)
		s.cache.isComplete = cache{}.isComplete
	}
	for name, injectDamage := range map[string]func(*Store, *item){
		"isLoading is set": func(s *Store, cached *item) {
			flipLowestBit(&cached.Metadata.isLoading)
			s.Pin([][]byte{address}, func() {}).Release()
		},
		"isLoading is cleared": func(s *Store, cached *item) {
			evictValue(s, cached)
			s.Pin([][]byte{address}, func() {})
			s.cache.findItem(memory.HashKey(address), cached)
			flipLowestBit(&cached.Metadata.isLoading)
		},
		"isComplete is set": func(s *Store, cached *item) {
			evictValue(s, cached)
			flipLowestBit(&s.cache.isComplete)
		},
	} {
		f := newFixture(t, 1, false)
		f.machine.Call(func() {
			f.store.Put(address, value)
			var cached item
			f.store.cache.findItem(memory.HashKey(address), &cached)
			injectDamage(f.store, &cached)
			if actual := f.store.Get(address); !bytes.Equal(actual, value) {
				t.Errorf("%s: the value is %v, expected %v or a restart", name, actual, value)
			}
		})
		if cause := f.machine.GetLastError(); !errors.Is(cause, platform.ErrDamagedMemory) {
			t.Errorf("%s: the replica has stopped with %v, expected ErrDamagedMemory", name, cause)
		}
	}
}
