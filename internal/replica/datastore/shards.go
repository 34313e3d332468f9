package datastore

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// shardPin keeps every value of some shards in the cache, including those that are written later.
type shardPin struct {
	shards keyspace.ShardSet
	// written pins the addresses that the database may lack, and stored those that a scan of it has found. stored is nil
	// until that scan has ended. An address may occur in both.
	written, stored *Pin
	isWritten       map[string]bool
	onLoaded        func()
}

func (p *shardPin) isLoaded() bool { return p.stored != nil && p.stored.IsLoaded() }

// PinShards loads all values of shards off the loop, in place of those of the previous call. shards may be nil. It reports whether
// they are loaded, and otherwise calls onLoaded then, unless another call precedes that. No use of these shards reads the
// database from then on. A failed read sets Err.
func (s *Store) PinShards(shards *keyspace.ShardSet, onLoaded func()) (isLoaded bool) {
	if p := s.shardPin; p != nil && (shards == nil || !p.shards.ContainsAll(shards)) {
		s.shardPin = nil
		p.written.Release()
		if p.stored != nil {
			p.stored.Release()
		}
	}
	if shards == nil || s.checkReadable() != nil {
		return true
	}
	if s.shardPin == nil {
		s.startShardPin(shards)
	}
	s.shardPin.onLoaded = onLoaded
	return s.shardPin.isLoaded()
}

func (s *Store) startShardPin(shards *keyspace.ShardSet) {
	p := &shardPin{shards: *shards, written: &Pin{store: s}, isWritten: map[string]bool{}}
	s.shardPin = p
	for _, address := range s.listUnwrittenAddresses(shards) {
		s.pinWrittenAddress(address)
	}
	s.loadJobCount++
	s.config.Loop.Submit(platform.QueueLoad, func() func() {
		addresses, err := scanAddresses(s.database, &p.shards)
		return func() {
			s.err = cmp.Or(s.err, err)
			s.endLoadJob()
			if s.shardPin != p {
				return
			}
			p.stored = s.pinWithinLimit(addresses, math.MaxInt, func() { p.onLoaded() })
			if p.isLoaded() {
				p.onLoaded()
			}
		}
	})
}

// pinWrittenAddress is called for a cached address, which is therefore not loading.
func (s *Store) pinWrittenAddress(address []byte) {
	if p := s.shardPin; p.shards.Contains(keyspace.GetShard(address)) && !p.isWritten[string(address)] {
		key := memory.HashKey(bytes.Clone(address))
		p.isWritten[string(address)], p.written.addresses = true, append(p.written.addresses, key)
		s.cache.pinItem(key)
	}
}

// isShardCached reports whether the cache has every stored value of the shard of address.
func (s *Store) isShardCached(address []byte) bool {
	return s.shardPin != nil && s.shardPin.isLoaded() && s.shardPin.shards.Contains(keyspace.GetShard(address))
}

// ListAddresses returns those with a value in shards, in ascending order. It reads the database at once, unless PinShards has
// loaded them. After a failure, Err is set.
func (s *Store) ListAddresses(shards *keyspace.ShardSet) (addresses [][]byte) {
	if p := s.shardPin; p != nil && p.isLoaded() && p.shards.ContainsAll(shards) {
		for _, address := range slices.Concat(p.stored.addresses, p.written.addresses) {
			if shards.Contains(keyspace.GetShard(address.Bytes)) {
				addresses = append(addresses, address.Bytes)
			}
		}
	} else if s.err == nil {
		addresses, s.err = scanAddresses(s.database, shards)
		addresses = append(addresses, s.listUnwrittenAddresses(shards)...)
	}
	slices.SortFunc(addresses, bytes.Compare)
	return slices.DeleteFunc(slices.CompactFunc(addresses, bytes.Equal), func(address []byte) bool { return s.View(address) == nil })
}

func scanAddresses(database kv.Database, shards *keyspace.ShardSet) (addresses [][]byte, _ error) {
	for _, shard := range shards.ListShards() {
		err := database.Scan(appendKeyPrefix(nil, shard), appendKeyPrefix(nil, shard+1), func(key, _ []byte) bool {
			addresses = append(addresses, bytes.Clone(key[keyPrefixBytes:]))
			return true
		})
		if err != nil {
			return nil, fmt.Errorf("list the committed data of shard %d: %w", shard, err)
		}
	}
	return addresses, nil
}

// listUnwrittenAddresses returns those of shards that the database may lack. A batch stays in the list until the loop has learned
// of its write.
func (s *Store) listUnwrittenAddresses(shards *keyspace.ShardSet) (addresses [][]byte) {
	slots := s.cache.items.ViewSlots()
	for _, unwritten := range append(slices.Clip(s.writeback.sealed), s.writeback.open) {
		for _, page := range unwritten.items {
			for handles := range slices.Chunk(page, prefetchBatchSize) {
				slots.PrefetchSlots(handles)
				for _, handle := range handles {
					if _, address, _ := slots.ReadSlot(handle); address == nil {
						panic(errDamagedItem)
					} else if shards.Contains(keyspace.GetShard(address)) {
						addresses = append(addresses, bytes.Clone(address))
					}
				}
			}
		}
	}
	return addresses
}
