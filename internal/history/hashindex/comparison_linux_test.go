package hashindex

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/gendry-freight/reprise/internal/disk"
)

func checkBenchmarkError(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureIndex adds two random hashes per contract, and then looks up two absent ones per contract.
func measureIndex(b *testing.B, batchSize int, addHashes, findHashes func([]uint64), waitUntilIdle func()) {
	ballast := make([]byte, 1<<30)
	defer runtime.KeepAlive(ballast)
	runBatches := func(hashCount, batchSize int, process func([]uint64)) float64 {
		start, hashes := getCPUTime(), make([]uint64, batchSize)
		for count := 0; count < hashCount; count += batchSize {
			for index := range hashes {
				hashes[index] = rand.Uint64()
			}
			process(hashes)
		}
		waitUntilIdle()
		return 2 * float64((getCPUTime() - start).Microseconds()) / float64(hashCount)
	}
	b.ReportMetric(runBatches(2*b.N, batchSize, addHashes), "write-us/contract")
	b.ReportMetric(runBatches(min(2*b.N, 200_000), 200, findHashes), "lookup-us/contract")
}

func BenchmarkComparison(b *testing.B) {
	b.Run("hashindex", func(b *testing.B) {
		index, err := Open(disk.OS{}, b.TempDir(), nil)
		checkBenchmarkError(b, err)
		defer index.Close()
		var entries []Entry
		measureIndex(b, 2000, func(hashes []uint64) {
			entries = entries[:0]
			for _, hash := range hashes {
				entries = append(entries, NewEntry(hash, 1, math.MaxInt64))
			}
			if index.Add(entries); index.GetUnflushedCount() >= 512<<10 {
				checkBenchmarkError(b, index.Commit(func([]RunInfo) error { return nil }))
				for hasWorked := true; hasWorked; checkBenchmarkError(b, err) {
					hasWorked, err = index.Merge(0, 128<<10)
				}
			}
		}, func(hashes []uint64) {
			_, err := index.Find(hashes, nil)
			checkBenchmarkError(b, err)
		}, func() {})
	})
	b.Run("pebble-small", func(b *testing.B) { measurePebble(b, 16<<20, 4, 96<<20, false) })
	b.Run("pebble-large", func(b *testing.B) { measurePebble(b, 64<<20, 16, 512<<20, false) })
	b.Run("pebble-ingest", func(b *testing.B) { measurePebble(b, 1<<20, 16, 512<<20, true) })
}

func measurePebble(b *testing.B, memtableBytes uint64, l0Threshold int, cacheBytes int64, usesIngestion bool) {
	options := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, MemTableSize: memtableBytes, CacheSize: cacheBytes,
		L0CompactionThreshold: l0Threshold, L0StopWritesThreshold: l0Threshold + 4, LBaseMaxBytes: 4 * int64(memtableBytes+15<<20),
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].BlockSize = 16 << 10
	options.Experimental.ReadSamplingMultiplier = -1
	options.EnsureDefaults()
	db, err := pebble.Open(b.TempDir(), options)
	checkBenchmarkError(b, err)
	defer db.Close()
	key, value := make([]byte, 8), make([]byte, 5)
	batchSize, addHashes := 2000, func(hashes []uint64) {
		slices.Sort(hashes)
		batch := db.NewBatch()
		for _, hash := range hashes {
			checkBenchmarkError(b, batch.Set(binary.BigEndian.AppendUint64(key[:0], hash), value, nil))
		}
		checkBenchmarkError(b, batch.Commit(pebble.NoSync))
		checkBenchmarkError(b, batch.Close())
	}
	if path := filepath.Join(b.TempDir(), "ingested.sst"); usesIngestion {
		batchSize, addHashes = 512<<10, func(hashes []uint64) {
			slices.Sort(hashes)
			file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
			checkBenchmarkError(b, err)
			writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, db.TableFormat()))
			for _, hash := range hashes {
				checkBenchmarkError(b, writer.Set(binary.BigEndian.AppendUint64(key[:0], hash), value))
			}
			checkBenchmarkError(b, writer.Close())
			checkBenchmarkError(b, db.Ingest(context.Background(), []string{path}))
		}
	}
	measureIndex(b, batchSize, addHashes, func(hashes []uint64) {
		slices.Sort(hashes)
		iterator, err := db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		checkBenchmarkError(b, err)
		for _, hash := range hashes {
			iterator.SeekPrefixGE(binary.BigEndian.AppendUint64(key[:0], hash))
		}
		checkBenchmarkError(b, iterator.Close())
	}, func() {
		for db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(50 * time.Millisecond)
		}
	})
}
