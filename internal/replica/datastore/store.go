// Package datastore holds a replica's committed counters and map entries.
//
// A Store is a write-back cache over a working copy of a database. The working copy is disposable:
// only checkpoints are durable, and a restart loads the checkpoint of its snapshot.
//
// The loop must not wait for the disk, so its users load the values that they need beforehand, with Pin or
// RunWhenCached. A use of any other address reads the database at once. Results thus never depend on the cache.
package datastore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// DefaultCacheBytes holds about 700,000 counters.
const DefaultCacheBytes = 48 << 20

// prefetchBatchSize is the number of look-ups whose cache misses overlap.
const prefetchBatchSize = 64

// A stored key is the format version (1 byte), the shard (2 bytes, big-endian) and the address.
const (
	formatVersion  = 1
	keyPrefixBytes = 3
)

// Config is the environment of a Store.
type Config struct {
	// Loop may be nil for a store that is used only through Get, View, Put, Replace and WriteCheckpoint.
	Loop       platform.Loop
	FileSystem platform.FileSystem
	Engine     kv.Engine
	// Directory is the parent of the working copies. It must contain nothing else.
	Directory string
	// CacheBytes bounds the cache, including unwritten values, and has no effect on results. The memory is allocated on
	// demand. Zero means DefaultCacheBytes.
	CacheBytes int
	// IsResident, unless nil, selects the values that are always cached. They do not count towards CacheBytes.
	IsResident func(address, value []byte) bool
}

// Store maps keyspace addresses to values. All methods except Shutdown are called on the loop, and every
// done callback runs on the loop.
type Store struct {
	config    Config
	directory string
	database  kv.Database

	hash      uint64
	err       error
	cache     cache
	writeback writeback
	// loadJobCount is the number of unfinished jobs of Pins. onLoadsFinished is set if Close waits for them.
	loadJobCount    int
	onLoadsFinished func()
	// shardPin may be nil.
	shardPin *shardPin

	shutdownOnce  sync.Once
	shutdownError error
}

// Get returns a copy of the value at address, or nil if there is none or the read failed (see Err).
func (s *Store) Get(address []byte) []byte { return bytes.Clone(s.View(address)) }

// View is Get without the copy. The result must not be modified, and is valid until the next call of a method.
func (s *Store) View(address []byte) []byte { return s.ViewHashed(memory.HashKey(address)) }

// ViewHashed is View for a caller that has hashed the address.
func (s *Store) ViewHashed(address memory.HashedKey) []byte {
	var cached item
	exists := s.cache.findItem(address, &cached)
	switch {
	case exists && len(cached.Value) > 0:
		return cached.Value
	case exists && !cached.Metadata.isLoading.isSet(), s.cache.isComplete.isSet(), s.err != nil, s.isShardCached(address.Bytes):
		return nil
	}
	value, err := s.database.Get(appendKey(nil, address.Bytes))
	switch {
	case err != nil:
		s.err = newReadError(address.Bytes, err)
		return nil
	case exists:
		s.cache.finishLoading(&cached, value)
	default:
		s.cache.addItem(address, value, &cached)
	}
	return s.ViewHashed(address)
}

// Put stores a copy of value at address. An empty value deletes.
func (s *Store) Put(address, value []byte) {
	if previous := s.View(address); !bytes.Equal(previous, value) {
		s.Replace(memory.HashKey(address), previous, value)
	}
}

// Replace is Put for a caller that knows the previous value. It never reads the database.
func (s *Store) Replace(address memory.HashedKey, previous, value []byte) {
	if s.err != nil {
		return
	}
	addressHash := xxh3.Hash(address.Bytes)
	s.hash += hashItem(addressHash, value) - hashItem(addressHash, previous)
	var cached item
	if s.cache.findItem(address, &cached) {
		if !cached.Metadata.isLoading.isSet() && !bytes.Equal(cached.Value, previous) {
			panic(fmt.Errorf("%w: the cached value at address %q differs from the writer's copy",
				platform.ErrDamagedMemory, address.Bytes))
		}
		s.setValue(&cached, value)
	} else {
		s.cache.addItem(address, value, &cached)
	}
	s.markDirty(&cached)
	if s.shardPin != nil {
		s.pinWrittenAddress(address.Bytes)
	}
}

// Prefetch loads the cached values of addresses into the processor's cache. It affects no result.
func (s *Store) Prefetch(addresses []memory.HashedKey) {
	for batch := range slices.Chunk(addresses, prefetchBatchSize) {
		s.cache.items.Prefetch(batch)
	}
}

// GetHash returns the sum of the hashes of all items. Without SetHash, it depends only on the contents.
func (s *Store) GetHash() uint64 { return s.hash }

// Err returns the error of the first failed read, or of a write that cannot be retried. Once it is set,
// the results of Get and GetHash are meaningless and the store must be replaced.
func (s *Store) Err() error { return s.err }

func newReadError(address []byte, err error) error {
	return fmt.Errorf("read committed data at address %q: %w", address, err)
}

func appendKey(key, address []byte) []byte {
	return append(appendKeyPrefix(key, keyspace.GetShard(address)), address...)
}

func appendKeyPrefix(key []byte, shard int) []byte {
	return binary.BigEndian.AppendUint16(append(key, formatVersion), uint16(shard))
}

// hashItem returns 0 for an absent value. The state hash of a group depends on it.
func hashItem(addressHash uint64, value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	return xxh3.HashSeed(value, addressHash)
}
