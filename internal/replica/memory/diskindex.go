package memory

import "math/bits"

const (
	// A location has rowIndexBits for the row's index in its file, and the file's slot in the table above them.
	rowIndexBits    = 18
	maxFileRowCount = 1 << rowIndexBits
	maxFileCount    = 1 << (32 - rowIndexBits)
)

// location identifies a cell on disk.
type location uint32

func newLocation(slot, rowIndex int) location { return location(slot<<rowIndexBits | rowIndex) }

func (l location) getSlot() int { return int(l >> rowIndexBits) }

func (l location) getRowIndex() int { return int(l % maxFileRowCount) }

// diskIndex maps a hash of each key to the key's location, in the 8-byte entries of a Table. Keys may collide, so the
// caller compares the key in the cell. The hash has no seed, because a collision causes a read, and a simulated run must
// repeat. Clients do not choose the keys. The zero value is empty.
type diskIndex struct {
	segments [segmentCount]segment
	count    int
}

func (x *diskIndex) locateSegment(key uint64) (s *segment, keyHash uint32) {
	high, low := bits.Mul64(key^0x2d358dccaa6c78a5, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xd6e8feb86659fd93)
	return &x.segments[(high^low)%segmentCount], shortenHash(high ^ low)
}

// findEntry returns the position of the first entry with the hash of key that accepts selects. s is nil if there is none.
func (x *diskIndex) findEntry(key uint64, accepts func(location) bool) (s *segment, position int) {
	if x.count == 0 {
		return nil, 0
	}
	s, keyHash := x.locateSegment(key)
	for position = s.getHome(keyHash); s.count > 0 && s.entries[position] != 0; position = s.getNext(position) {
		if entry := s.entries[position]; getKeyHash(entry) == keyHash && accepts(location(entry)) {
			return s, position
		}
	}
	return nil, 0
}

// findLocation returns that of the first entry with the hash of key, which is rarely that of another key.
func (x *diskIndex) findLocation(key uint64) (source location, exists bool) {
	s, position := x.findEntry(key, func(location) bool { return true })
	if s == nil {
		return 0, false
	}
	return location(s.entries[position]), true
}

func (x *diskIndex) insertEntry(key uint64, target location) {
	s, keyHash := x.locateSegment(key)
	s.count++
	x.count++
	if s.count*5 > len(s.entries)*4 {
		// The segments start with different sizes, so that they do not all grow at the same time.
		s.resizeIndex(max(16+int(keyHash>>8%8), len(s.entries)*4/3))
	}
	s.insertEntry(newEntry(keyHash, handle(target)))
}

func (x *diskIndex) removeEntry(s *segment, position int) {
	s.removeEntry(position)
	x.count--
	if len(s.entries) > 256 && s.count*4 < len(s.entries) {
		s.resizeIndex(len(s.entries) / 2)
	}
}

// moveEntry reports whether key was at source.
func (x *diskIndex) moveEntry(key uint64, source, target location) bool {
	s, position := x.findEntry(key, func(found location) bool { return found == source })
	if s != nil {
		s.entries[position] = newEntry(getKeyHash(s.entries[position]), handle(target))
	}
	return s != nil
}

// reserveEntries sizes the segments for count entries, in different sizes as insertEntry does.
func (x *diskIndex) reserveEntries(count int) {
	reserveSegments(count, func(i int) {
		if size := count / segmentCount * (21 + i%6) / 16; size > max(16, len(x.segments[i].entries)) {
			x.segments[i].resizeIndex(size)
		}
	})
}

func (x *diskIndex) getRegion(key uint64) (region Region) {
	if s, keyHash := x.locateSegment(key); len(s.entries) > 0 {
		run := s.entries[s.getHome(keyHash):]
		region = GetSliceRegion(run[:min(len(run), 2*prefetchedEntryCount)])
	}
	return region
}
