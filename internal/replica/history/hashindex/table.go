package hashindex

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

const (
	expiryDayBits      = 20
	maxExpiryDay       = 1<<expiryDayBits - 1
	microsecondsPerDay = int64(24 * time.Hour / time.Microsecond)
	minChainCount      = 256
	radixBits          = 10

	// hashBits is the number of a hash's high bits that are stored. With 10 billion entries, 1% of the absent keys
	// collide. That costs fewer reads than the filters' false positives or, in a larger index, the filters themselves.
	hashBits = 40
	hashMask = (1<<hashBits - 1) << (64 - hashBits)

	// MaxSequence is the largest sequence that an Entry can hold.
	MaxSequence = 1<<(64-expiryDayBits) - 1
)

// Entry states that a block contains a key with a certain hash.
type Entry struct {
	hash uint64
	// value is the block's sequence, followed by the first day since the Unix epoch on which the entry may
	// be dropped. maxExpiryDay means never.
	value uint64
}

// NewEntry returns an entry that is kept at least until expiryTime, in microseconds since the Unix epoch.
// An expiryTime of math.MaxInt64 means forever.
func NewEntry(hash, sequence uint64, expiryTime int64) Entry {
	day := min(max(expiryTime, 0)/microsecondsPerDay+1, maxExpiryDay)
	return Entry{hash: hash & hashMask, value: sequence<<expiryDayBits | uint64(day)}
}

func (e Entry) getSequence() uint64 { return e.value >> expiryDayBits }

// getChecksum changes with every single bit of the entry. Sums of checksums do not depend on the entries' order.
func (e Entry) getChecksum() uint32 { return uint32((e.hash + e.value) * probeMultiplier >> 32) }

// Match states that the block with Sequence may contain the key whose hash is at QueryIndex in a query.
type Match struct {
	QueryIndex int
	Sequence   uint64
}

// Table is an in-memory index: a chained hash table without pointers. The zero value is empty.
type Table struct {
	entries []Entry
	heads   []chainHead
	// links contains, per entry, the index of an earlier entry plus 1, or 0 at the end of a chain.
	links []uint32
	// addedChecksum and linkedChecksum are the sums of the entries' checksums when they were added and when they were
	// last linked into a chain. They differ once a rehash has read a damaged entry.
	addedChecksum, linkedChecksum uint32
}

// chainHead has the link to a chain's newest entry, and the sum of the checksums of the chain's entries.
type chainHead struct {
	link, checksum uint32
	// filter is the union of the entries' getFilterBits. It spares most absent hashes the cache misses of the chain.
	filter uint32
}

// getFilterBits sets the same bit in both halves, so a hash is ruled out only if two copies agree.
func getFilterBits(hash uint64) uint32 { return 0x10001 << (hash >> (64 - hashBits) % 16) }

// GetEntryCount returns the number of entries.
func (t *Table) GetEntryCount() int { return len(t.entries) }

// Add inserts entries. Several may have the same hash.
func (t *Table) Add(entries []Entry) {
	for _, entry := range entries {
		t.addedChecksum += entry.getChecksum()
	}
	*t = t.reserveCapacity(len(entries))
	t.entries = append(t.entries, entries...)
	t.linkEntries()
}

// reserveCapacity returns a table with the same entries and room for count more. It does not modify t's memory.
func (t *Table) reserveCapacity(count int) Table {
	if len(t.entries)+count <= len(t.heads) {
		return *t
	}
	capacity := max(minChainCount, 1<<bits.Len(uint(len(t.entries)+count-1)))
	// Unlike make, slices.Grow writes to the memory, so its page faults happen here.
	grown := Table{
		entries: append(slices.Grow([]Entry(nil), capacity), t.entries...), heads: make([]chainHead, capacity),
		links: slices.Grow([]uint32(nil), capacity), addedChecksum: t.addedChecksum,
	}
	grown.linkEntries()
	return grown
}

func (t *Table) linkEntries() {
	for _, entry := range t.entries[len(t.links):] {
		head := &t.heads[scaleHash(entry.hash, uint64(len(t.heads)))]
		t.links = append(t.links, head.link)
		head.link = uint32(len(t.links))
		head.checksum += entry.getChecksum()
		head.filter |= getFilterBits(entry.hash)
		t.linkedChecksum += entry.getChecksum()
	}
}

// Find appends to matches one Match per entry whose hash is in hashes, or fails with platform.ErrDamagedMemory.
func (t *Table) Find(hashes []uint64, matches []Match) ([]Match, error) {
	if t.linkedChecksum != t.addedChecksum || len(t.links) != len(t.entries) {
		return nil, errDamagedIndex
	}
	if len(t.entries) == 0 {
		return matches, nil
	}
	t.prefetchHeads(hashes)
	for queryIndex, hash := range hashes {
		hash &= hashMask
		head := t.heads[scaleHash(hash, uint64(len(t.heads)))]
		if head.filter&getFilterBits(hash) == 0 {
			continue
		}
		var checksum uint32
		// maxLink ends the traversal at a damaged link that is out of range or forms a cycle.
		for link, maxLink := head.link, uint32(len(t.links)); link != 0 && link <= maxLink; {
			entry := t.entries[link-1]
			if entry.hash == hash {
				matches = append(matches, Match{QueryIndex: queryIndex, Sequence: entry.getSequence()})
			}
			checksum += entry.getChecksum()
			link, maxLink = t.links[link-1], link-1
		}
		if checksum != head.checksum {
			return nil, errDamagedIndex
		}
	}
	return matches, nil
}

// prefetchHeads is like searchedRun.prefetchBuckets.
//
//go:noinline
func (t *Table) prefetchHeads(hashes []uint64) (sum uint32) {
	for _, hash := range hashes {
		sum += t.heads[scaleHash(hash, uint64(len(t.heads)))].filter
	}
	return sum
}

// Clear removes all entries. It keeps the memory only if most of it was in use.
func (t *Table) Clear() {
	if len(t.entries) < cap(t.entries)/4 {
		*t = Table{}
		return
	}
	*t = Table{entries: t.entries[:0], heads: t.heads, links: t.links[:0]}
	clear(t.heads)
}

// getSortedEntries returns a copy of the entries in hash order.
func (t *Table) getSortedEntries() []Entry {
	sorted := make([]Entry, len(t.entries))
	var scratch []Entry
	partitionEntries(t.entries, sorted, 64-radixBits, func(partition []Entry) {
		scratch = append(scratch[:0], partition...)
		partitionEntries(scratch, partition, 64-2*radixBits, func(entries []Entry) {
			slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.hash, b.hash) })
		})
	})
	return sorted
}

// partitionEntries is one pass of a radix sort: it copies source to target in the order of the digit at
// shift, and calls sortPartition for each group of several entries with the same digit.
func partitionEntries(source, target []Entry, shift int, sortPartition func([]Entry)) {
	var offsets [1 << radixBits]int
	for _, entry := range source {
		offsets[entry.hash>>shift%(1<<radixBits)]++
	}
	start := 0
	for digit, count := range offsets {
		offsets[digit], start = start, start+count
	}
	for _, entry := range source {
		offset := &offsets[entry.hash>>shift%(1<<radixBits)]
		target[*offset] = entry
		*offset++
	}
	start = 0
	for _, end := range offsets {
		if end-start > 1 {
			sortPartition(target[start:end])
		}
		start = end
	}
}

// scaleHash maps hashes monotonically to [0, count).
func scaleHash(hash, count uint64) uint64 {
	scaled, _ := bits.Mul64(hash, count)
	return scaled
}
