package datastore

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

func TestUseOfDamagedCachedValueRestartsTheReplica(t *testing.T) {
	address := getAddress(0)
	for name, useValue := range map[string]func(*Store){
		"Get":        func(s *Store) { s.Get(address) },
		"Put":        func(s *Store) { s.Put(address, []byte{7}) },
		"Pin":        func(s *Store) { s.Pin([][]byte{address}, func() {}) },
		"Replace":    func(s *Store) { s.Replace(memory.HashKey(address), []byte{100}, []byte{7}) },
		"Checkpoint": func(s *Store) { s.Checkpoint("/node/checkpoint", func(error) {}) },
	} {
		f := newFixture(t, 1, false)
		f.store.Put(address, []byte{100})
		f.store.View(address)[0]++
		f.machine.Post(0, func() { useValue(f.store) })
		f.world.RunUntil(func() bool { return f.machine.GetLastError() != nil }, time.Second)
		if cause := f.machine.GetLastError(); !errors.Is(cause, platform.ErrDamagedMemory) {
			t.Errorf("%s: the replica has stopped with %v, expected ErrDamagedMemory", name, cause)
		}
	}
}

func TestDamagedBatchNumberEvictsNoUnwrittenValue(t *testing.T) {
	f := newFixture(t, 1, false)
	f.store.Put(getAddress(0), []byte{100})
	var cached item
	f.store.cache.findItem(memory.HashKey(getAddress(0)), &cached)
	cached.Metadata.batchNumber &= cached.Metadata.batchNumber - 1
	f.machine.Call(func() {
		for number := 1; number < addressCount; number++ {
			f.store.Put(getAddress(number), []byte{1})
		}
		t.Errorf("the value is %v, expected a restart", f.store.Get(getAddress(0)))
	})
	if cause := f.machine.GetLastError(); !errors.Is(cause, platform.ErrDamagedMemory) {
		t.Errorf("the replica has stopped with %v, expected ErrDamagedMemory", cause)
	}
}
