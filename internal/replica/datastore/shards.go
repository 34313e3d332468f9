package datastore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// ListAddresses returns those with a value in shards, in ascending order. It reads the database at once. After a failure, Err is set.
func (s *Store) ListAddresses(shards *keyspace.ShardSet) (addresses [][]byte) {
	for _, shard := range shards.ListShards() {
		if s.err != nil {
			return nil
		}
		err := s.database.Scan(appendKeyPrefix(nil, shard), appendKeyPrefix(nil, shard+1), func(key, _ []byte) bool {
			addresses = append(addresses, bytes.Clone(key[keyPrefixBytes:]))
			return true
		})
		if err != nil {
			s.err = fmt.Errorf("list the committed data of shard %d: %w", shard, err)
		}
	}
	// A batch stays in the list until the loop has learned of its write, so each address is there or was in the database.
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
	slices.SortFunc(addresses, bytes.Compare)
	return slices.DeleteFunc(slices.CompactFunc(addresses, bytes.Equal), func(address []byte) bool { return s.View(address) == nil })
}
