package memory

const (
	cacheLineBytes = 64
	// minPrefetchRecords is the size below which a table is assumed to be in the processor's cache.
	minPrefetchRecords = 1024
	maxPrefetchBytes   = 8 * cacheLineBytes
)

// prefetcher loads the memory of many look-ups at once. One look-up is a chain of dependent cache misses.
// A loop that does one link of many chains has independent loads, which the processor overlaps.
type prefetcher struct {
	probes []probe
	slots  [][]byte
	// sink keeps the compiler from removing the loads.
	sink uint64
}

type probe struct {
	segment *segment
	keyHash uint32
}

// AddPrefetch announces that key will be used soon after the next Prefetch. Neither affects any result.
func (t *Table) AddPrefetch(key []byte) {
	if t.count < minPrefetchRecords {
		return
	}
	if s, keyHash := t.locate(key); len(s.entries) > 0 {
		t.prefetcher.probes = append(t.prefetcher.probes, probe{s, keyHash})
	}
}

// Prefetch loads the index entries and the records of the announced keys into the processor's cache.
func (t *Table) Prefetch() {
	p, sum := &t.prefetcher, uint64(0)
	for _, probe := range p.probes {
		sum += probe.segment.entries[probe.segment.getHome(probe.keyHash)]
	}
	for _, probe := range p.probes {
		s := probe.segment
		for position := s.getHome(probe.keyHash); s.entries[position] != 0; position = s.getNext(position) {
			if entry := s.entries[position]; uint32(entry>>32) == probe.keyHash {
				p.slots = append(p.slots, t.records.get(handle(entry)))
				break
			}
		}
	}
	for _, slot := range p.slots {
		slot = slot[:min(len(slot), maxPrefetchBytes)]
		for offset := 0; offset < len(slot); offset += cacheLineBytes {
			sum += uint64(slot[offset])
		}
		sum += uint64(slot[len(slot)-1])
	}
	clear(p.slots)
	p.probes, p.slots, p.sink = p.probes[:0], p.slots[:0], sum
}
