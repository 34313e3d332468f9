package tables

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// AllShards selects every row, including those that belong to no shard.
const AllShards = -1

// ShardIndex lists the numbers of the rows of each shard. It is derived, and has no dump. The zero value is empty.
type ShardIndex struct {
	lists *[keyspace.ShardCount]numberList
	// pending has the calls of Toggle that lists lacks. The cache misses of a batch overlap.
	pending []shardNumber
}

type shardNumber struct {
	shard  int
	number uint64
}

const maxPendingToggles = 64

// numberList has the numbers that occur an odd number of times. A write only appends.
type numberList struct {
	numbers []uint64
	// The first sortedCount numbers are ascending and distinct.
	sortedCount int
}

// minUnsortedCount changes, plus half the sorted numbers, cause a merge.
const minUnsortedCount = 16

// Toggle adds number to shard if it is absent, and otherwise removes it.
func (x *ShardIndex) Toggle(shard int, number uint64) {
	x.pending = append(x.pending, shardNumber{shard, number})
	if len(x.pending) == maxPendingToggles {
		x.flushToggles()
	}
}

func (x *ShardIndex) flushToggles() {
	if x.lists == nil && len(x.pending) > 0 {
		x.lists = new([keyspace.ShardCount]numberList)
	}
	for _, toggle := range x.pending {
		memory.Prefetch(&x.lists[toggle.shard])
	}
	for _, toggle := range x.pending {
		if numbers := x.lists[toggle.shard].numbers; len(numbers) < cap(numbers) {
			memory.PrefetchSlice(numbers[len(numbers) : len(numbers)+1])
		}
	}
	for _, toggle := range x.pending {
		list := &x.lists[toggle.shard]
		list.numbers = append(list.numbers, toggle.number)
		if len(list.numbers) >= list.sortedCount*3/2+minUnsortedCount {
			list.mergeChanges()
		}
	}
	x.pending = x.pending[:0]
}

// ListNumbers returns those of shard in ascending order.
func (x *ShardIndex) ListNumbers(shard int) []uint64 {
	x.flushToggles()
	if x.lists == nil {
		return nil
	}
	x.lists[shard].mergeChanges()
	return slices.Clone(x.lists[shard].numbers)
}

// mergeChanges works from the end, so that it overwrites no sorted number before it has read it.
func (l *numberList) mergeChanges() {
	var storage [512]uint64
	changes, sortedCount, start := append(storage[:0], l.numbers[l.sortedCount:]...), l.sortedCount, len(l.numbers)
	slices.Sort(changes)
	for _, change := range slices.Backward(changes) {
		for ; sortedCount > 0 && l.numbers[sortedCount-1] >= change; sortedCount, start = sortedCount-1, start-1 {
			l.numbers[start-1] = l.numbers[sortedCount-1]
		}
		if start < len(l.numbers) && l.numbers[start] == change {
			start++
		} else {
			start--
			l.numbers[start] = change
		}
	}
	l.numbers = append(l.numbers[:sortedCount], l.numbers[start:]...)
	l.sortedCount = len(l.numbers)
}

// AddressIndex is a ShardIndex for a small table that is keyed by address.
type AddressIndex struct{ keys btree.Set[string] }

func encodeShardKey(shard int, address []byte) string {
	return string(binary.BigEndian.AppendUint16(nil, uint16(shard))) + string(address)
}

// Update inserts or deletes address.
func (x *AddressIndex) Update(action Action, address []byte) {
	if key := encodeShardKey(keyspace.GetShard(address), address); action == Insert {
		x.keys.Insert(key)
	} else {
		x.keys.Delete(key)
	}
}

// ListAddresses returns those of shards, which may be only AllShards, in ascending order.
func (x *AddressIndex) ListAddresses(shards []int) (addresses [][]byte) {
	for _, shard := range shards {
		prefix := encodeShardKey(max(0, shard), nil)
		x.keys.Ascend(prefix, func(key string) bool {
			isSelected := shard == AllShards || strings.HasPrefix(key, prefix)
			if isSelected {
				addresses = append(addresses, []byte(key[len(prefix):]))
			}
			return isSelected
		})
	}
	slices.SortFunc(addresses, bytes.Compare)
	return addresses
}

// ListShardNumbers is ListNumbers for the union of shards.
func (t *RecordTable[T, P]) ListShardNumbers(shards []int) (numbers []uint64) {
	for _, shard := range shards {
		numbers = append(numbers, t.ListNumbers(shard)...)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// ScanShards calls ScanShard for each of shards, but visits each record once.
func (t *RecordTable[T, P]) ScanShards(shards []int, visit func(P)) {
	if len(shards) == 1 {
		t.ScanShard(shards[0], visit)
		return
	}
	isVisited := map[uint64]bool{}
	for _, shard := range shards {
		t.ScanShard(shard, func(record P) {
			if number := castToHeader(record).Number; !isVisited[number] {
				isVisited[number] = true
				visit(record)
			}
		})
	}
}
