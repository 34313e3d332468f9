package datastore

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkCounter measures counters on Pebble with the default cache. Background writes run in the same
// goroutine and are included. An update is a Get and a Put.
func BenchmarkCounter(b *testing.B) {
	for _, accountCount := range []int{1000, 100_000, 1_000_000} {
		f := newFixture(b, 1, true)
		f.store.config.CacheBytes = DefaultCacheBytes
		var value [8]byte
		for number := range accountCount {
			f.store.Put(getAddress(number), value[:])
			f.world.RunFor(time.Microsecond)
		}
		zipf := rand.NewZipf(f.world.Random(), 1.1, 1, uint64(accountCount-1))
		addresses := make([][]byte, 1<<22)
		for index := range addresses {
			addresses[index] = getAddress(int(zipf.Uint64()))
		}
		b.Run(fmt.Sprint("get-", accountCount), func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				f.store.Get(addresses[index%len(addresses)])
			}
		})
		b.Run(fmt.Sprint("update-", accountCount), func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				address := addresses[index%len(addresses)]
				binary.LittleEndian.PutUint64(value[:], binary.LittleEndian.Uint64(f.store.Get(address))+1)
				f.store.Put(address, value[:])
				if index%1024 == 0 {
					f.world.RunFor(time.Millisecond)
				}
			}
		})
	}
}
