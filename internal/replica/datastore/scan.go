package datastore

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// scanRetryDelay is the interval at which a scan checks whether its batch has been written.
	scanRetryDelay = 5 * time.Millisecond
	// minScanWriteInterval keeps frequent scans from adding tables to the database faster than it compacts them.
	minScanWriteInterval = 250 * time.Millisecond
	// scanWriteTimeout ends the wait for the batch on a full or stalled disk.
	scanWriteTimeout = 8 * time.Second
)

// ScanResident visits the resident addresses in one of memory.PartCount parts; see memory.Table.ScanPart. It returns
// the number of cached items in that part.
func (s *Store) ScanResident(part int, visit func(address []byte)) int {
	return s.cache.items.ScanPart(part, func(cached *item) {
		if cached.Metadata.isResident.isSet() {
			visit(cached.Key)
		}
	})
}

// checkReadable returns nil if a job may read the database. Close waits for the job.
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
	// batchNumber is that of the last batch with changes from before BeginScan.
	batchNumber uint32
	startTime   time.Duration
}

// Item is a stored address and its value.
type Item struct{ Address, Value []byte }

// BeginScan returns a Scan. prefix must end where a UTF-8 text begins.
func (s *Store) BeginScan(prefix []byte) *Scan {
	scan := &Scan{store: s, prefix: prefix, batchNumber: s.writeback.open.number, startTime: s.config.Loop.Now()}
	if s.writeback.open.itemCount == 0 {
		scan.batchNumber--
	}
	scan.requestWrite()
	return scan
}

// requestWrite starts to write the changes that the scan waits for, unless another scan has just done that.
func (scan *Scan) requestWrite() {
	w, now := &scan.store.writeback, scan.store.config.Loop.Now()
	if scan.batchNumber == w.open.number && now >= w.nextScanTime {
		w.nextScanTime = now + minScanWriteInterval
		scan.store.sealBatch()
	}
}

// ReadShards reads whole shards, firstShard and every stride-th after it, until it has read maxShardCount shards
// or maxItemCount items. nextShard is the one that would have followed.
func (scan *Scan) ReadShards(
	firstShard, stride, maxShardCount, maxItemCount int, done func(items []Item, nextShard int, err error),
) {
	s := scan.store
	fail := func(err error) { s.config.Loop.After(0, func() { done(nil, 0, err) }) }
	switch isUnwritten := scan.batchNumber > s.cache.writtenBatchNumber; {
	case s.checkReadable() != nil:
		fail(s.checkReadable())
		return
	case isUnwritten && s.config.Loop.Now()-scan.startTime >= scanWriteTimeout:
		fail(fmt.Errorf("the disk has not taken the cached changes within %v", scanWriteTimeout))
		return
	case isUnwritten:
		scan.requestWrite()
		s.config.Loop.After(scanRetryDelay, func() {
			scan.ReadShards(firstShard, stride, maxShardCount, maxItemCount, done)
		})
		return
	}
	s.config.Loop.Submit(platform.QueueData, func() func() {
		var items []Item
		var buffer []byte
		var err error
		shard, endShard := firstShard, min(keyspace.ShardCount, firstShard+stride*maxShardCount)
		for ; shard < endShard && len(items) < maxItemCount && err == nil; shard += stride {
			start := append(appendKeyPrefix(nil, shard), scan.prefix...)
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
