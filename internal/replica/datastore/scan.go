package datastore

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// scanRetryDelay is the interval at which a scan checks whether its batch has been written.
	scanRetryDelay = 5 * time.Millisecond
	// scanWriteTimeout ends that wait on a full or stalled disk.
	scanWriteTimeout = 8 * time.Second
)

// Peek is like Get for many addresses, but reads the database off the loop and leaves the cache as it is. The values
// are those at the time of done: a write that follows the job in its queue has not left the cache by then.
func (s *Store) Peek(addresses [][]byte, done func(values [][]byte, err error)) {
	if err := s.checkReadable(); err != nil {
		s.config.Loop.After(0, func() { done(nil, err) })
		return
	}
	values := make([][]byte, len(addresses))
	copyCached := func() (uncachedIndexes []int) {
		for index, address := range addresses {
			if cached := s.cache.items[string(address)]; cached != nil {
				cached.verifyValue(xxh3.Hash(address))
				values[index] = cached.value
			} else {
				uncachedIndexes = append(uncachedIndexes, index)
			}
		}
		return uncachedIndexes
	}
	uncachedIndexes := copyCached()
	s.config.Loop.Submit(platform.QueueData, func() func() {
		for _, index := range uncachedIndexes {
			var err error
			values[index], err = s.database.Get(appendKey(nil, addresses[index]))
			if err != nil {
				return func() { done(nil, err) }
			}
		}
		return func() {
			copyCached()
			done(values, nil)
		}
	})
}

// checkReadable returns nil if a job may read the database. Close uses the same queue, so it waits for the job.
func (s *Store) checkReadable() error {
	if s.err == nil && s.writeback.isClosed {
		return ErrClosed
	}
	return s.err
}

// Scan reads the addresses with one prefix off the loop, past the cache. It is exact for each address that has
// not been written since BeginScan. Any other address has one of its values since then, or is absent.
type Scan struct {
	store  *Store
	prefix []byte
	// unwritten is the last batch with changes from before BeginScan, until the database has it.
	unwritten *batch
	startTime time.Duration
}

// Item is a stored address and its value.
type Item struct{ Address, Value []byte }

// BeginScan starts to write the cached changes to the database. prefix must end where a UTF-8 text begins.
func (s *Store) BeginScan(prefix []byte) *Scan {
	scan := &Scan{store: s, prefix: prefix, unwritten: s.writeback.open, startTime: s.config.Loop.Now()}
	s.sealBatch()
	return scan
}

// ReadShards reads whole shards, firstShard and every stride-th after it, until it has read maxShardCount shards
// or maxItemCount items. nextShard is the one that would have followed.
func (scan *Scan) ReadShards(firstShard, stride, maxShardCount, maxItemCount int, done func(items []Item, nextShard int, err error)) {
	s := scan.store
	fail := func(err error) { s.config.Loop.After(0, func() { done(nil, 0, err) }) }
	switch isUnwritten := slices.Contains(s.writeback.sealed, scan.unwritten); {
	case s.checkReadable() != nil:
		fail(s.checkReadable())
		return
	case isUnwritten && s.config.Loop.Now()-scan.startTime >= scanWriteTimeout:
		fail(fmt.Errorf("the disk has not taken the cached changes within %v", scanWriteTimeout))
		return
	case isUnwritten:
		s.config.Loop.After(scanRetryDelay, func() { scan.ReadShards(firstShard, stride, maxShardCount, maxItemCount, done) })
		return
	}
	scan.unwritten = nil
	s.config.Loop.Submit(platform.QueueData, func() func() {
		var items []Item
		var buffer []byte
		var err error
		shard, endShard := firstShard, min(keyspace.ShardCount, firstShard+stride*maxShardCount)
		for ; shard < endShard && len(items) < maxItemCount && err == nil; shard += stride {
			start := append(binary.BigEndian.AppendUint16([]byte{formatVersion}, uint16(shard)), scan.prefix...)
			err = s.database.Scan(start, slices.Concat(start, []byte{0xff}), func(key, value []byte) bool {
				addressStart := len(buffer)
				buffer = append(append(buffer, key[keyPrefixBytes:]...), value...)
				valueStart := len(buffer) - len(value)
				items = append(items, Item{buffer[addressStart:valueStart], buffer[valueStart:]})
				return true
			})
		}
		return func() { done(items, shard, err) }
	})
}
