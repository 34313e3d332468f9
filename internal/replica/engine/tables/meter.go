package tables

const (
	// DefaultLoadLimit is the size of the records and values that one budget may load.
	DefaultLoadLimit = 8 << 20
	// A record of up to 1/freeRecordDivisor of the limit is covered by the command that names it.
	freeRecordDivisor = 4096
	// MaxFreeRecordBytes is that size under DefaultLoadLimit.
	MaxFreeRecordBytes = DefaultLoadLimit / freeRecordDivisor
	// Each budget suffices for minLoadCount records of any size.
	minLoadCount = 8
)

// LoadMeter counts the bytes of the records and values that an entry uses. Each counts once per entry, by its content and
// whether or not it was cached, so all replicas reach the limit at the same command. The meter stops no load: each loop over
// commands, messages or waiters asks HasBudget, and leaves the rest to a later entry.
//
// Between entries, and through a nil pointer, it counts nothing.
type LoadMeter struct {
	// Limit is DefaultLoadLimit, except in tests.
	Limit     int
	usedBytes int
	isInEntry bool
	// countedRecords has the numbers of the records that this entry has been charged for.
	countedRecords map[uint64]bool
}

// BeginEntry starts the meter.
func (m *LoadMeter) BeginEntry() { *m = LoadMeter{Limit: m.Limit, isInEntry: true} }

// EndEntry stops the meter.
func (m *LoadMeter) EndEntry() { *m = LoadMeter{Limit: m.Limit} }

// RenewBudget begins the budget of the next phase of an entry.
func (m *LoadMeter) RenewBudget() { m.usedBytes = 0 }

// HasBudget reports whether the present budget permits a further load.
func (m *LoadMeter) HasBudget() bool { return m == nil || m.usedBytes < m.Limit }

// HasSearchBudget is HasBudget for a search, which leaves half of the budget to the work on its result.
func (m *LoadMeter) HasSearchBudget() bool { return 2*m.usedBytes < m.Limit }

// Charge counts one load of byteCount bytes.
func (m *LoadMeter) Charge(byteCount int) {
	if m != nil && m.isInEntry {
		m.usedBytes += min(byteCount, m.Limit/minLoadCount)
	}
}

// awaitsRecord reports whether a use of the record with the given number would count.
func (m *LoadMeter) awaitsRecord(number uint64) bool {
	return m != nil && m.isInEntry && (m.countedRecords == nil || !m.countedRecords[number])
}

// chargeRecord reports whether the record is large enough to count.
func (m *LoadMeter) chargeRecord(number uint64, byteCount int) bool {
	if byteCount*freeRecordDivisor <= m.Limit {
		return false
	}
	if m.countedRecords == nil {
		m.countedRecords = map[uint64]bool{}
	}
	m.countedRecords[number] = true
	m.Charge(byteCount)
	return true
}
