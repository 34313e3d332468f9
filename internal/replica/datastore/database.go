package datastore

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The functions of this file run in jobs.

var errDamagedItem = fmt.Errorf("%w: an unwritten value does not match its checksum", platform.ErrDamagedMemory)

// readItems returns an Item for each distinct address, with a nil Value if it is absent. With ErrTooLarge, it returns those
// within maxBytes.
func readItems(database kv.Database, addresses [][]byte, maxBytes int) ([]Item, error) {
	var buffer []byte
	keys := make([][]byte, len(addresses))
	for index, address := range addresses {
		start := len(buffer)
		buffer = appendKey(buffer, address)
		keys[index] = buffer[start:]
	}
	slices.SortFunc(keys, bytes.Compare)
	items := make([]Item, 0, len(keys))
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		value, err := database.Get(key)
		if err != nil {
			return nil, newReadError(key[keyPrefixBytes:], err)
		}
		maxBytes -= len(value)
		if maxBytes < 0 {
			return items, ErrTooLarge
		}
		items = append(items, Item{key[keyPrefixBytes:], value})
	}
	return items, nil
}

// writeBatch adds the items of a sealed batch to the database. It verifies their checksums, because the database's
// value is taken as valid once the item is evicted.
func writeBatch(database kv.Database, sealed *batch) error {
	handlesByShard, err := groupByShard(sealed)
	if err != nil {
		return err
	}
	writeError := database.WriteSorted(func(yield func(key, value []byte) bool) {
		var items []Item
		var key []byte
		for shard, handles := range handlesByShard {
			items, err = appendSortedItems(items[:0], sealed.slots, handles)
			if err != nil {
				return
			}
			for _, item := range items {
				key = append(appendKeyPrefix(key[:0], shard), item.Address...)
				if !yield(key, item.Value) {
					return
				}
			}
		}
	})
	return cmp.Or(err, writeError)
}

// groupByShard is a counting sort of the batch's items, after which each shard is sorted within the processor's cache.
func groupByShard(sealed *batch) ([][]memory.Handle, error) {
	// The slots that an item has left while the batch was open are collected under an additional shard.
	const obsoleteShard = keyspace.ShardCount
	var counts [obsoleteShard + 1]int32
	shards := make([]uint16, 0, sealed.itemCount)
	for _, page := range sealed.items {
		for handles := range slices.Chunk(page, prefetchBatchSize) {
			sealed.slots.PrefetchSlots(handles)
			for _, handle := range handles {
				state, address, _ := sealed.slots.ReadSlot(handle)
				shard := obsoleteShard
				if address == nil {
					return nil, errDamagedItem
				} else if state.batchNumber != 0 {
					shard = keyspace.GetShard(address)
				}
				shards = append(shards, uint16(shard))
				counts[shard]++
			}
		}
	}
	handlesByShard, storage := make([][]memory.Handle, len(counts)), make([]memory.Handle, len(shards))
	for shard, count := range counts {
		handlesByShard[shard], storage = storage[:0:count], storage[count:]
	}
	for index, shard := range shards {
		handlesByShard[shard] = append(handlesByShard[shard], sealed.items[index/handlesPerPage][index%handlesPerPage])
	}
	return handlesByShard[:obsoleteShard], nil
}

func appendSortedItems(items []Item, slots memory.SlotView[itemState], handles []memory.Handle) ([]Item, error) {
	for part := range slices.Chunk(handles, prefetchBatchSize) {
		slots.PrefetchSlots(part)
		for _, handle := range part {
			_, address, value := slots.ReadSlot(handle)
			if address == nil {
				return nil, errDamagedItem
			}
			items = append(items, Item{address, value})
		}
	}
	slices.SortFunc(items, func(a, b Item) int { return bytes.Compare(a.Address, b.Address) })
	return items, nil
}
