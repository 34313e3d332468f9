package wal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// BenchmarkAppend measures synced appends on the disk of the temporary directory, with compaction.
func BenchmarkAppend(b *testing.B) {
	for _, dataBytes := range []int{200, 16 << 10, 256 << 10} {
		b.Run(fmt.Sprint(dataBytes), func(b *testing.B) {
			log, err := Open(Config{FileSystem: disk.OS{}, Directory: b.TempDir()})
			testkit.RequireNoError(b, err)
			defer log.Close()
			data := make([]byte, dataBytes)
			var latencies []time.Duration
			b.SetBytes(int64(dataBytes))
			for index := uint64(1); b.Loop(); index++ {
				entries := makeEntries(index, 1, 1, 0)
				entries[0].Data = data
				start := time.Now()
				testkit.RequireNoError(b, log.Append(nil, entries, true))
				latencies = append(latencies, time.Since(start))
				if log.GetBytesAfter(0) > 2*DefaultSegmentBytes {
					testkit.RequireNoError(b, log.Compact(index))
				}
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
			b.ReportMetric(float64(latencies[len(latencies)-1].Microseconds()), "max-us")
		})
	}
}

// BenchmarkOpen measures the recovery of 256 MiB from the page cache.
func BenchmarkOpen(b *testing.B) {
	config := Config{FileSystem: disk.OS{}, Directory: b.TempDir()}
	log, err := Open(config)
	testkit.RequireNoError(b, err)
	for index := uint64(1); log.GetBytesAfter(0) < 256<<20; index += 16 {
		testkit.RequireNoError(b, log.Append(nil, makeEntries(index, 1, 16, 64<<10), false))
	}
	b.SetBytes(log.GetBytesAfter(0))
	testkit.RequireNoError(b, log.Close())
	for b.Loop() {
		log, err := Open(config)
		testkit.RequireNoError(b, err)
		testkit.RequireNoError(b, log.Close())
	}
}
