package tables

import (
	"bytes"
	"encoding/binary"
	"iter"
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
	// pending has the calls of Toggle that lists lacks. byShard is the buffer of sortToggles.
	pending, byShard []shardNumber
	// isLoading defers the merges until finishLoading.
	isLoading bool
	buffer    []byte
}

type shardNumber struct {
	shard  int
	number uint64
}

const (
	// maxPendingToggles gives a list several toggles for its cache misses. A flush then takes about 0.5 ms.
	maxPendingToggles = 4 * keyspace.ShardCount
	// The cache misses of toggleBatchSize toggles overlap.
	toggleBatchSize = 64
)

// numberList has the numbers that occur an odd number of times. A write only appends.
type numberList struct {
	// sorted has the uvarint differences of ascending, distinct numbers.
	sorted []byte
	// lastNumber is the greatest number in sorted, or zero.
	lastNumber uint64
	changes    []uint64
}

// reserveBytes makes the capacity of l.sorted at least byteCount. It leaves less spare capacity than append.
func (l *numberList) reserveBytes(byteCount int) {
	if cap(l.sorted) < byteCount {
		l.sorted = append(slices.Grow([]byte(nil), byteCount+byteCount/8), l.sorted...)
	}
}

// appendSorted requires that number is greater than those in l.sorted.
func (l *numberList) appendSorted(number uint64) {
	l.sorted, l.lastNumber = binary.AppendUvarint(l.sorted, number-l.lastNumber), number
}

// minUnsortedCount changes, plus one for each sortedBytesPerChange of the sorted numbers, cause a merge instead of a larger capacity.
const (
	minUnsortedCount     = 12
	sortedBytesPerChange = 24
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
	for batch := range slices.Chunk(x.sortToggles(), toggleBatchSize) {
		x.applyToggles(batch)
	}
	x.pending = x.pending[:0]
}

// sortToggles returns x.pending, and orders it by shard if it is full. The sort is stable, which keeps new numbers ascending.
func (x *ShardIndex) sortToggles() []shardNumber {
	if len(x.pending) < maxPendingToggles {
		return x.pending
	}
	var starts [keyspace.ShardCount + 1]uint16
	for _, toggle := range x.pending {
		starts[toggle.shard+1]++
	}
	for shard := range keyspace.ShardCount {
		starts[shard+1] += starts[shard]
	}
	x.byShard = slices.Grow(x.byShard[:0], maxPendingToggles)[:maxPendingToggles]
	for _, toggle := range x.pending {
		x.byShard[starts[toggle.shard]] = toggle
		starts[toggle.shard]++
	}
	return x.byShard
}

func (x *ShardIndex) applyToggles(batch []shardNumber) {
	for _, toggle := range batch {
		if list := &x.lists[toggle.shard]; toggle.number > list.lastNumber {
			prefetchEnd(list.sorted)
		} else {
			prefetchEnd(list.changes)
		}
	}
	for _, toggle := range batch {
		list := &x.lists[toggle.shard]
		// A new record usually has the greatest number, and then needs no merge.
		if toggle.number > list.lastNumber {
			list.reserveBytes(len(list.sorted) + binary.MaxVarintLen64)
			list.appendSorted(toggle.number)
			continue
		}
		list.changes = append(list.changes, toggle.number)
		if !x.isLoading && len(list.changes) == cap(list.changes) && len(list.changes) >= len(list.sorted)/sortedBytesPerChange+minUnsortedCount {
			x.mergeChanges(list)
		}
	}
}

// prefetchEnd prepares for an append.
func prefetchEnd[T any](elements []T) {
	memory.PrefetchSlice(elements[len(elements):min(len(elements)+1, cap(elements))])
}

// finishLoading merges each list once. Merging while it grows would decode each number about seven times.
func (x *ShardIndex) finishLoading() {
	x.flushToggles()
	x.isLoading = false
	for shard := 0; x.lists != nil && shard < len(x.lists); shard++ {
		x.mergeChanges(&x.lists[shard])
		x.lists[shard].changes = nil
	}
}

// ListNumbers returns those of shard in ascending order.
func (x *ShardIndex) ListNumbers(shard int) []uint64 {
	x.flushToggles()
	if x.lists == nil {
		return nil
	}
	return slices.Collect(x.lists[shard].visitNumbers)
}

// VisitShardNumbers iterates over the results of ListNumbers. The loop must not write to the table.
func (t *RecordTable[T, P]) VisitShardNumbers(shard int) iter.Seq[uint64] {
	t.byShard.flushToggles()
	if t.byShard.lists == nil {
		return new(numberList).visitNumbers
	}
	return t.byShard.lists[shard].visitNumbers
}

// ToggleHidden hides a record that has a part in shard from the lists and scans of that shard, or shows it again. The record
// must keep that part while it is hidden. Load shows all records.
func (t *RecordTable[T, P]) ToggleHidden(shard int, number uint64) { t.byShard.Toggle(shard, number) }

// EstimateShardSize returns the number of records of shard, but counts recent deletions as insertions. It reads no record.
func (t *RecordTable[T, P]) EstimateShardSize(shard int) (recordCount int) {
	t.byShard.flushToggles()
	if t.byShard.lists == nil {
		return 0
	}
	list := &t.byShard.lists[shard]
	for _, value := range list.sorted {
		recordCount += 1 - int(value>>7) // It is the last byte of a uvarint.
	}
	return recordCount + len(list.changes)
}

// mergeChanges encodes only the numbers next to a change again, and copies the runs between them.
func (x *ShardIndex) mergeChanges(list *numberList) {
	if len(list.changes) == 0 {
		return
	}
	slices.Sort(list.changes)
	merged, rest := numberList{sorted: x.buffer[:0]}, list.sorted
	// The differences in rest begin at previous.
	var previous uint64
	for changes := list.changes; len(changes) > 0; {
		number, isPresent := changes[0], false
		for ; len(changes) > 0 && changes[0] == number; changes = changes[1:] {
			isPresent = !isPresent
		}
		byteCount, lastNumber := measureRun(rest, previous, number)
		merged.appendRun(rest[:byteCount], previous, lastNumber)
		rest, previous = rest[byteCount:], lastNumber
		if difference, length := binary.Uvarint(rest); length > 0 && previous+difference == number {
			rest, previous, isPresent = rest[length:], number, !isPresent
		}
		if isPresent {
			merged.appendSorted(number)
		}
	}
	merged.appendRun(rest, previous, list.lastNumber)
	x.buffer, list.sorted = merged.sorted, list.sorted[:0]
	if cap(list.sorted) > 2*(len(merged.sorted)+binary.MaxVarintLen64) {
		list.sorted = nil
	}
	list.reserveBytes(len(merged.sorted))
	list.sorted, list.lastNumber, list.changes = append(list.sorted, merged.sorted...), merged.lastNumber, list.changes[:0]
}

// measureRun returns the size of the numbers below limit, and the last of them or else previous. The differences begin
// at previous.
func measureRun(differences []byte, previous, limit uint64) (byteCount int, lastNumber uint64) {
	number, shift := previous, uint(0)
	for index, value := range differences {
		number += uint64(value&0x7f) << (shift % 64)
		if number >= limit {
			break
		}
		shift += 7
		if value < 0x80 {
			byteCount, previous, shift = index+1, number, 0
		}
	}
	return byteCount, previous
}

// appendRun appends differences that lead from previous to lastNumber.
func (l *numberList) appendRun(differences []byte, previous, lastNumber uint64) {
	if difference, length := binary.Uvarint(differences); length > 0 {
		l.appendSorted(previous + difference)
		l.sorted, l.lastNumber = append(l.sorted, differences[length:]...), lastNumber
	}
}

// visitNumbers iterates over the numbers in ascending order.
func (l *numberList) visitNumbers(yield func(uint64) bool) {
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
		if isPresent && !yield(number) {
			return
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

// ScanShards is ScanShard for the union of shards.
func (t *RecordTable[T, P]) ScanShards(shards []int, visit func(P)) {
	t.scanNumbers(t.ListShardNumbers(shards), visit)
}
