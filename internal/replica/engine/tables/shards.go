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
	buffer  []byte
}

type shardNumber struct {
	shard  int
	number uint64
}

const maxPendingToggles = 64

// numberList has the numbers that occur an odd number of times. A write only appends.
type numberList struct {
	// sorted has the uvarint differences of ascending, distinct numbers.
	sorted  []byte
	changes []uint64
}

// minUnsortedCount changes, plus one for each sortedBytesPerChange of the sorted numbers, cause a merge.
const (
	minUnsortedCount     = 16
	sortedBytesPerChange = 16
)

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
		if numbers := x.lists[toggle.shard].changes; len(numbers) < cap(numbers) {
			memory.PrefetchSlice(numbers[len(numbers) : len(numbers)+1])
		}
	}
	for _, toggle := range x.pending {
		list := &x.lists[toggle.shard]
		list.changes = append(list.changes, toggle.number)
		if len(list.changes) >= len(list.sorted)/sortedBytesPerChange+minUnsortedCount {
			x.mergeChanges(list)
		}
	}
	x.pending = x.pending[:0]
}

// ListNumbers returns those of shard in ascending order.
func (x *ShardIndex) ListNumbers(shard int) (numbers []uint64) {
	x.flushToggles()
	if x.lists == nil {
		return nil
	}
	x.lists[shard].visitNumbers(func(number uint64) { numbers = append(numbers, number) })
	return numbers
}

func (x *ShardIndex) mergeChanges(list *numberList) {
	merged, previous := x.buffer[:0], uint64(0)
	list.visitNumbers(func(number uint64) { merged, previous = binary.AppendUvarint(merged, number-previous), number })
	if cap(list.sorted) < len(merged) || cap(list.sorted) > 2*len(merged) {
		list.sorted = nil
	}
	x.buffer, list.sorted, list.changes = merged, append(list.sorted[:0], merged...), list.changes[:0]
}

// visitNumbers calls visit for each number in ascending order.
func (l *numberList) visitNumbers(visit func(uint64)) {
	slices.Sort(l.changes)
	reader, sortedNumber := CellReader{Content: l.sorted}, uint64(0)
	readSorted := func() (exists bool) {
		exists = reader.Offset < len(reader.Content)
		if exists {
			sortedNumber += reader.ReadNumber()
		}
		return exists
	}
	for changes, hasSorted := l.changes, readSorted(); hasSorted || len(changes) > 0; {
		number, isPresent := sortedNumber, hasSorted && (len(changes) == 0 || sortedNumber <= changes[0])
		if isPresent {
			hasSorted = readSorted()
		} else {
			number = changes[0]
		}
		for ; len(changes) > 0 && changes[0] == number; changes = changes[1:] {
			isPresent = !isPresent
		}
		if isPresent {
			visit(number)
		}
	}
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

// ListAddresses returns those of shard, which may be AllShards, in ascending order.
func (x *AddressIndex) ListAddresses(shard int) (addresses [][]byte) {
	prefix := encodeShardKey(max(0, shard), nil)
	x.keys.Ascend(prefix, func(key string) bool {
		isSelected := shard == AllShards || strings.HasPrefix(key, prefix)
		if isSelected {
			addresses = append(addresses, []byte(key[len(prefix):]))
		}
		return isSelected
	})
	slices.SortFunc(addresses, bytes.Compare)
	return addresses
}
