// Package datastore holds a replica's committed counters and map entries.
//
// A Store is a write-back cache over a working copy of a database. The working copy is disposable:
// only checkpoints are durable, and a restart loads the checkpoint of its snapshot.
package datastore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

// DefaultCacheBytes holds about 300,000 counters.
const DefaultCacheBytes = 48 << 20

// A stored key is the format version (1 byte), the shard (2 bytes, big-endian) and the address.
const (
	formatVersion  = 1
	keyPrefixBytes = 3
)

// Config is the environment of a Store.
type Config struct {
	Loop       platform.Loop
	FileSystem platform.FileSystem
	Engine     kv.Engine
	// Directory is the parent of the working copies. It must contain nothing else.
	Directory string
	// CacheBytes bounds the cache, including unwritten values, and has no effect on results.
	// Zero means DefaultCacheBytes.
	CacheBytes int
}

// Store maps keyspace addresses to values. All methods except Shutdown are called on the loop, and every
// done callback runs on the loop after the method has returned.
type Store struct {
	config    Config
	directory string
	database  kv.Database

	hash      uint64
	err       error
	cache     cache
	keyBuffer []byte
	writeback writeback

	shutdownOnce  sync.Once
	shutdownError error
}

// Get returns the value at address, or nil if there is none or the read failed (see Err). The result
// stays valid and must not be modified.
func (s *Store) Get(address []byte) []byte {
	if cached := s.getItem(address); cached != nil {
		return cached.value
	}
	return nil
}

// Put stores a copy of value at address. An empty value deletes.
func (s *Store) Put(address, value []byte) {
	cached := s.getItem(address)
	if cached == nil || bytes.Equal(cached.value, value) {
		return
	}
	hash := hashItem(xxh3.Hash(address), value)
	s.hash += hash - cached.hash
	growthBytes := len(value) - len(cached.value)
	s.cache.setValue(cached, value, hash)
	s.markDirty(cached, growthBytes)
}

// GetHash returns the sum of the hashes of all items. It depends only on the contents.
func (s *Store) GetHash() uint64 { return s.hash }

// Err returns the error of the first failed read, or of a write that cannot be retried. Once it is set,
// the results of Get and GetHash are meaningless and the store must be replaced.
func (s *Store) Err() error { return s.err }

// getItem returns the cached item of address, reading it if necessary. It returns nil after an error.
func (s *Store) getItem(address []byte) *cacheItem {
	addressHash := xxh3.Hash(address)
	if cached := s.cache.getItem(address, addressHash); cached != nil {
		cached.verifyValue(addressHash)
		return cached
	}
	if s.err != nil {
		return nil
	}
	s.keyBuffer = appendKey(s.keyBuffer[:0], address)
	value, err := s.database.Get(s.keyBuffer)
	if err != nil {
		s.err = fmt.Errorf("read committed data at address %q: %w", address, err)
		return nil
	}
	s.cache.evictItems(s.config.CacheBytes)
	return s.cache.addItem(string(address), value)
}

// verifyValue panics with platform.ErrDamagedMemory if the value has changed in place.
func (i *cacheItem) verifyValue(addressHash uint64) {
	if hashItem(addressHash, i.value) != i.hash {
		panic(newDamageError(i.address))
	}
}

func newDamageError(address string) error {
	return fmt.Errorf("%w: the cached value at address %q does not match its checksum", platform.ErrDamagedMemory, address)
}

func appendKey(key, address []byte) []byte {
	key = binary.BigEndian.AppendUint16(append(key, formatVersion), uint16(keyspace.GetShard(address)))
	return append(key, address...)
}

// hashItem returns 0 for an absent value. The state hash of a group depends on it.
func hashItem(addressHash uint64, value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	return xxh3.HashSeed(value, addressHash)
}
