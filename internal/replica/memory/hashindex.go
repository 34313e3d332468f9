package memory

import (
	"fmt"
	"hash/maphash"
	"math/bits"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/compute"
)

// An index entry is an array of words. The first is the key. The second has a payload below occupiedFlag, and a
// parity byte above it that makes the XOR of all bytes of the entry zero. An unused entry is zero.
type indexEntry interface{ ~[2]uint64 | ~[4]uint64 }

const (
	occupiedFlag = 1 << 55
	payloadMask  = occupiedFlag - 1
	parityShift  = 56
	// prefetchedEntryCount entries cover most probe runs.
	prefetchedEntryCount = 6
)

var (
	positionSeed    = maphash.String(indexSeed, "position")
	errDamagedIndex = fmt.Errorf("%w: an index entry does not match its parity", platform.ErrDamagedMemory)
)

// hashIndex is an open-addressing hash table with linear probing, whose keys may repeat. It is derived data and cannot
// be frozen. A probe checks the parity of every entry that it passes, so a damaged entry causes a panic with
// platform.ErrDamagedMemory instead of an absent key.
type hashIndex[E indexEntry] struct {
	segments [segmentCount]indexSegment[E]
	count    int
}

type indexSegment[E indexEntry] struct {
	entries []E
	count   int
}

func mixKey(key uint64) uint64 {
	high, low := bits.Mul64(key^positionSeed, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xd6e8feb86659fd93)
	return high ^ low
}

func foldWords[E indexEntry](entry *E) (folded uint64) {
	folded = (*entry)[0] ^ (*entry)[1]
	if last := len(*entry) - 1; last > 1 {
		folded ^= (*entry)[last-1] ^ (*entry)[last]
	}
	return folded
}

func foldBytes(word uint64) uint64 {
	word ^= word >> 32
	word ^= word >> 16
	return (word ^ word>>8) & 0xff
}

// sealEntry sets the flag and the parity of an entry that has been written.
func sealEntry[E indexEntry](entry *E) {
	(*entry)[1] = (*entry)[1]&payloadMask | occupiedFlag
	(*entry)[1] |= foldBytes(foldWords(entry)) << parityShift
}

func (s *indexSegment[E]) getHome(keyHash uint64) int {
	return int((keyHash >> 32) * uint64(len(s.entries)) >> 32)
}

func (s *indexSegment[E]) getNext(position int) int {
	if position+1 == len(s.entries) {
		return 0
	}
	return position + 1
}

// findEntry returns the position of an entry with the given key. If accepts is not nil, it selects the entry by its
// payload. s is nil if there is none.
func (x *hashIndex[E]) findEntry(key uint64, accepts func(payload uint64) bool) (s *indexSegment[E], position int) {
	keyHash := mixKey(key)
	s = &x.segments[keyHash%segmentCount]
	if x.count == 0 || s.count == 0 {
		return nil, 0
	}
	for position = s.getHome(keyHash); ; position = s.getNext(position) {
		entry := &s.entries[position]
		verifyEntry(entry)
		switch {
		case (*entry)[1] == 0:
			return nil, 0
		case (*entry)[0] == key && (accepts == nil || accepts((*entry)[1]&payloadMask)):
			return s, position
		}
	}
}

func (x *hashIndex[E]) insertEntry(entry E) {
	keyHash := mixKey(entry[0])
	s := &x.segments[keyHash%segmentCount]
	s.count++
	x.count++
	if s.count*5 > len(s.entries)*4 {
		// The segments start with different sizes, so that they do not all grow at the same time.
		s.resizeEntries(max(8+int(keyHash%8), len(s.entries)*5/4))
	}
	sealEntry(&entry)
	s.storeEntry(keyHash, &entry)
}

// reserveEntries sizes the segments for count entries, in different sizes as insertEntry does.
func (x *hashIndex[E]) reserveEntries(count int) {
	reserveSegments(count, func(i int) {
		if size := count / segmentCount * (21 + i%5) / 16; size > max(16, len(x.segments[i].entries)) {
			x.segments[i].resizeEntries(size)
		}
	})
}

// reserveSegments calls reserve for each segment of an index of entryCount entries. It spreads the page faults of a large
// index over several cores.
func reserveSegments(entryCount int, reserve func(segmentIndex int)) {
	const entriesPerTask, maxTaskCount = 1 << 18, 8
	tasks := make([]func(), min(1+entryCount/entriesPerTask, maxTaskCount))
	for first := range tasks {
		tasks[first] = func() {
			for segmentIndex := first; segmentIndex < segmentCount; segmentIndex += len(tasks) {
				reserve(segmentIndex)
			}
		}
	}
	compute.StartTasks(tasks...)()
}

// releaseUnusedEntries shrinks the segments that are less than half full.
func (x *hashIndex[E]) releaseUnusedEntries() {
	for i := range x.segments {
		if s := &x.segments[i]; len(s.entries) > max(16, 2*s.count) {
			s.resizeEntries(max(16, s.count*3/2))
		}
	}
}

func (s *indexSegment[E]) storeEntry(keyHash uint64, entry *E) {
	position := s.getHome(keyHash)
	for s.entries[position][1] != 0 {
		position = s.getNext(position)
	}
	s.entries[position] = *entry
}

// allocateEntries writes the memory, because a probe reads an entry before it stores one. A fresh page would fault twice.
func allocateEntries[E any](count int) []E {
	entries := make([]E, count)
	clear(entries)
	return entries
}

func (s *indexSegment[E]) resizeEntries(size int) {
	previous := s.entries
	s.entries = allocateEntries[E](size)
	for i := range previous {
		if entry := &previous[i]; (*entry)[1] != 0 {
			verifyEntry(entry)
			s.storeEntry(mixKey((*entry)[0]), entry)
		}
	}
}

// verifyEntry precedes each use of an entry's key. A move by a damaged key would hide the entry from its probes.
func verifyEntry[E indexEntry](entry *E) {
	if foldBytes(foldWords(entry)) != 0 {
		panic(errDamagedIndex)
	}
}

// removeEntry clears a position and moves later entries of its probe run back over the gap.
func (x *hashIndex[E]) removeEntry(s *indexSegment[E], gap int) {
	for position := s.getNext(gap); s.entries[position][1] != 0; position = s.getNext(position) {
		verifyEntry(&s.entries[position])
		if canMoveBack(gap, position, s.getHome(mixKey(s.entries[position][0]))) {
			s.entries[gap] = s.entries[position]
			gap = position
		}
	}
	clear(s.entries[gap : gap+1])
	s.count--
	x.count--
	if len(s.entries) > 256 && s.count*8 < len(s.entries) {
		s.resizeEntries(len(s.entries) / 2)
	}
}

// canMoveBack reports whether a probe from home reaches gap before position.
func canMoveBack(gap, position, home int) bool {
	if gap < position {
		return home <= gap || home > position
	}
	return home <= gap && home > position
}

func (x *hashIndex[E]) getRegion(key uint64) (region Region) {
	keyHash := mixKey(key)
	if s := &x.segments[keyHash%segmentCount]; x.count > 0 && s.count > 0 {
		run := s.entries[s.getHome(keyHash):]
		region = GetSliceRegion(run[:min(len(run), prefetchedEntryCount)])
	}
	return region
}
