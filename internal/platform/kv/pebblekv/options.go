package pebblekv

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	memtableBytes = 8 << 20
	// writesPerCompaction is the number of overlapping tables in level 0 that starts a compaction.
	writesPerCompaction = 8
	// unreachableThreshold disables one of Pebble's write stalls, from which a write cannot return an error.
	unreachableThreshold = 1000
)

// newOptions returns the tuning for small values that are read and overwritten in any order. Memtables start at
// 256 KiB and the cache fills on demand, so an idle database is small. Pebble subtracts the memtables from CacheSize.
func newOptions() *pebble.Options {
	options := &pebble.Options{
		DisableWAL: true,
		// The version is fixed so that an upgrade of the library does not change the stored format.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize:       memtableBytes,
		// tracker.admitWrite bounds the memtables instead.
		MemTableStopWritesThreshold: unreachableThreshold,
		L0StopWritesThreshold:       unreachableThreshold,
		MaxManifestFileSize:         4 << 20,
		MaxOpenFiles:                512,
		// Starting writeback early is left to the Sync that ends each table.
		BytesPerSync: 16 << 20,
	}
	options.Experimental.FileCacheShards = 1
	options.CacheSize = 64 << 20
	// Each write spans all keys, so a compaction rewrites the whole next level. It therefore waits for several
	// writes, and up to a gigabyte has only one further level (journal/committed-data-cache.md).
	options.L0CompactionThreshold = 2 * writesPerCompaction // Pebble counts each sublevel twice.
	options.LBaseMaxBytes = 1 << 30
	options.Experimental.ReadSamplingMultiplier = -1
	// The table format removes common prefixes of keys, and counters are incompressible.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return options
}
