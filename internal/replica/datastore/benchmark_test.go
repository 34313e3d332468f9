package datastore

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	benchmarkAccountCount = 10_000_000
	// An entry of 300 contracts changes about addressesPerEntry accounts, and a snapshot follows entriesPerCheckpoint.
	addressesPerEntry    = 900
	entriesPerCheckpoint = 2000
)

// newBenchmarkFixture returns a store on Pebble with benchmarkAccountCount counters.
func newBenchmarkFixture(b *testing.B, cacheBytes int) *fixture {
	f := newFixture(b, 1, true)
	f.checkError(f.store.Shutdown())
	f.config.CacheBytes = cacheBytes
	f.store = f.loadStore("")
	for number := range benchmarkAccountCount {
		value := binary.AppendUvarint(nil, 1<<30+f.world.Random().Uint64N(1<<30))
		f.store.Replace(memory.HashKey(getAddress(number)), nil, value)
		if number%1024 == 0 {
			f.world.RunFor(time.Millisecond)
		}
	}
	f.writeCheckpoint()
	return f
}

func (f *fixture) writeCheckpoint() {
	started := f.startCheckpoint("checkpoint")
	f.checkError(f.waitForCheckpoint(started))
	f.checkError(os.RemoveAll(started.directory))
}

func getProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkUniformCounters changes uniformly drawn counters. One operation is the period between two checkpoints; use
// -benchtime 12x to include compactions. "loop-ns" is the time per change of pinning, reading and writing on the loop,
// and "cpu-ns" that of the whole process, with loads, checkpoints and compactions.
func BenchmarkUniformCounters(b *testing.B) {
	for _, cacheMebibytes := range []int{2048, 512} {
		b.Run(fmt.Sprint(cacheMebibytes, "MiB"), func(b *testing.B) {
			f := newBenchmarkFixture(b, cacheMebibytes<<20)
			addresses, buffer := make([][]byte, addressesPerEntry*entriesPerCheckpoint), []byte(nil)
			var loopTime, processTime time.Duration
			for b.Loop() {
				buffer = slices.Grow(buffer[:0], 32*len(addresses))
				generationStart, processStart := time.Now(), getProcessTime()
				for index := range addresses {
					start := len(buffer)
					buffer = appendAddress(buffer, f.world.Random().IntN(benchmarkAccountCount))
					addresses[index] = buffer[start:]
				}
				processStart += time.Since(generationStart)
				for entry := range slices.Chunk(addresses, addressesPerEntry) {
					loopTime += f.applyEntry(entry)
				}
				f.writeCheckpoint()
				processTime += getProcessTime() - processStart
			}
			changeCount := float64(b.N * len(addresses))
			b.ReportMetric(float64(loopTime)/changeCount, "loop-ns")
			b.ReportMetric(float64(processTime)/changeCount, "cpu-ns")
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			b.ReportMetric(float64(statistics.HeapAlloc>>20), "heap-MiB")
		})
	}
}

// applyEntry increments the counters at addresses as a replica does, and returns the time without the jobs.
func (f *fixture) applyEntry(addresses [][]byte) time.Duration {
	start, pin := time.Now(), (*Pin)(nil)
	if !f.store.IsComplete() {
		pin = f.store.Pin(addresses, func() {})
	}
	pinTime := time.Since(start)
	f.world.RunFor(time.Second)
	start = time.Now()
	var buffer [binary.MaxVarintLen64]byte
	for batch := range slices.Chunk(addresses, prefetchBatchSize) {
		hashed := make([]memory.HashedKey, 0, prefetchBatchSize)
		for _, address := range batch {
			hashed = append(hashed, memory.HashKey(address))
		}
		f.store.Prefetch(hashed)
		for _, address := range hashed {
			previous := f.store.ViewHashed(address)
			amount, _ := binary.Uvarint(previous)
			f.store.Replace(address, previous, binary.AppendUvarint(buffer[:0], amount+1))
		}
	}
	if pin != nil {
		pin.Release()
	}
	return pinTime + time.Since(start)
}
