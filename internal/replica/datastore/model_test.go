package datastore

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

const modelAddressCount = 12

// changeValueSizes writes values near the boundaries of the varint lengths and the size classes, and checks reads and
// the hash. Pins and background writes overlap with the changes.
func (f *fixture) changeValueSizes(changeCount int) {
	random, boundaries := f.world.Random(), []int{0, 0, 1 << 7, 1 << 7, 1 << 7, 4 << 10, 1 << 14, 1 << 14, 64 << 10}
	var pins []*Pin
	for step := range changeCount {
		f.machine.Call(func() {
			number := random.IntN(modelAddressCount)
			pins = append(pins, f.store.Pin([][]byte{getAddress(random.IntN(modelAddressCount))}, func() {}))
			for len(pins) > min(random.IntN(6), changeCount-1-step) {
				pins[0].Release()
				pins = pins[1:]
			}
			previous := f.store.View(getAddress(number))
			if string(previous) != f.model[number] {
				f.Fatalf("address %d has %d bytes, expected %d", number, len(previous), len(f.model[number]))
			}
			length := max(0, boundaries[random.IntN(len(boundaries))]+2-random.IntN(4<<random.IntN(5)))
			value := bytes.Repeat([]byte{byte(step), byte(number), 7}, length/3+1)[:length]
			if len(previous) > length && random.IntN(4) == 0 {
				value = previous[1:][:length]
			}
			f.model[number] = string(value)
			f.store.Put(getAddress(number), value)
		})
		f.world.RunFor(time.Duration(random.IntN(100)) * time.Microsecond)
	}
	var expectedHash uint64
	for number, value := range f.model {
		expectedHash += hashItem(xxh3.Hash(getAddress(number)), []byte(value))
	}
	f.checkContents(f.store, f.model, expectedHash)
}

func TestStoreMatchesMapWhileValuesGrowAndShrink(t *testing.T) {
	for seed := range uint64(8) {
		f := newFixture(t, seed, seed == 0)
		f.config.CacheBytes = []int{200 << 10, 1 << 10, 40 << 10, DefaultCacheBytes}[seed%4]
		f.config.IsResident = func(_, value []byte) bool { return seed >= 4 && len(value)%4 == 1 }
		directory := ""
		for round := range 4 {
			f.checkError(f.store.Shutdown())
			f.store = f.loadStore(directory)
			f.changeValueSizes(200)
			started := f.startCheckpoint(fmt.Sprint("checkpoint-", round))
			f.changeValueSizes(100)
			f.verifyCheckpoint(started)
			f.world.RunFor(time.Minute)
			directory, f.model = started.directory, maps.Clone(started.model)
		}
	}
}
