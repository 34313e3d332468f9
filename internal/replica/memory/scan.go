package memory

const (
	partsPerSegment = 16
	// PartCount is the number of parts into which ScanPart divides a Table.
	PartCount = segmentCount * partsPerSegment
)

// ScanPart calls visit for the records of one part, which visit must not modify or retain. A key stays in its
// part for the lifetime of the process, so a scan of all parts, with any writes in between, visits each lasting key
// once. Parts and their order differ between processes and must not affect replicated state.
func (t *Table) ScanPart(part int, visit func(key, value []byte)) {
	for _, entry := range t.segments[part/partsPerSegment].entries {
		if entry != 0 && getSegmentPart(getKeyHash(entry)) == part%partsPerSegment {
			_, key, value, _ := parseRecord(t.records.getRecord(handle(entry)))
			visit(key, value)
		}
	}
}

// Scan calls visit for each record, in no particular order. visit must not modify the table.
func (t *Table) Scan(visit func(key, value []byte)) {
	for i := range t.segments {
		for _, entry := range t.segments[i].entries {
			if entry != 0 {
				_, key, value, _ := parseRecord(t.records.getRecord(handle(entry)))
				visit(key, value)
			}
		}
	}
}

func getSegmentPart(keyHash uint32) int { return int(uint64(keyHash) * partsPerSegment >> 32) }
