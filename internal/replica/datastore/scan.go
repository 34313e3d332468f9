package datastore

import (
	"bytes"
	"cmp"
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

// ScanPosition is where a page of a Scan begins. An empty Address is the beginning of the shard.
type ScanPosition struct {
	Shard   int
	Address []byte
}

// Compare returns the order in which a Scan visits p and other.
func (p ScanPosition) Compare(other ScanPosition) int {
	return cmp.Or(cmp.Compare(p.Shard, other.Shard), bytes.Compare(p.Address, other.Address))
}

// PageLimits end a page of a Scan as soon as it has reached one of them.
type PageLimits struct{ ShardCount, ItemCount, ByteCount int }

// ReadPage reads from first on, in its shard and in every stride-th after it. The following page begins at next.
func (scan *Scan) ReadPage(
	first ScanPosition, stride int, limits PageLimits, done func(items []Item, next ScanPosition, err error),
) {
	s := scan.store
	fail := func(err error) { s.config.Loop.After(0, func() { done(nil, first, err) }) }
	switch isUnwritten := scan.batchNumber > s.cache.writtenBatchNumber; {
	case s.checkReadable() != nil:
		fail(s.checkReadable())
		return
	case isUnwritten && s.config.Loop.Now()-scan.startTime >= scanWriteTimeout:
		fail(fmt.Errorf("the disk has not taken the cached changes within %v", scanWriteTimeout))
		return
	case isUnwritten:
		scan.requestWrite()
		s.config.Loop.After(scanRetryDelay, func() { scan.ReadPage(first, stride, limits, done) })
		return
	}
	s.config.Loop.Submit(platform.QueueData, func() func() {
		items, next, err := scan.readItems(first, stride, limits)
		return func() { done(items, next, err) }
	})
}

// readItems runs in a job.
func (scan *Scan) readItems(first ScanPosition, stride int, limits PageLimits) (items []Item, next ScanPosition, err error) {
	var buffer []byte
	endShard := min(keyspace.ShardCount, first.Shard+stride*limits.ShardCount)
	for next = first; next.Shard < endShard; next.Shard += stride {
		keyPrefix := appendKeyPrefix(nil, next.Shard)
		start := slices.Concat(keyPrefix, slices.MaxFunc([][]byte{scan.prefix, next.Address}, bytes.Compare))
		next.Address = nil
		err = scan.store.database.Scan(start, slices.Concat(keyPrefix, scan.prefix, []byte{0xff}), func(key, value []byte) bool {
			if len(items) >= limits.ItemCount || len(buffer) >= limits.ByteCount {
				next.Address = slices.Clone(key[keyPrefixBytes:])
				return false
			}
			addressStart := len(buffer)
			buffer = append(append(buffer, key[keyPrefixBytes:]...), value...)
			valueStart := len(buffer) - len(value)
			items = append(items, Item{buffer[addressStart:valueStart], buffer[valueStart:]})
			return true
		})
		if err != nil || next.Address != nil {
			break
		}
	}
	return items, next, err
}
