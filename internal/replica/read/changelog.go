package read

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// changeLogs collects the changes of the addresses that sessions have sampled. All sessions of an address share one
// log, so the cost of a change does not depend on their number.
type changeLogs struct {
	byAddress map[string]*changeLog
	// extended is the buffer of recordChanges.
	extended []*changeLog
}

// changeLog has the changes of one address since its first session, ordered by timestamp.
type changeLog struct {
	address      []byte
	sessionCount int
	// changes[0] stands for all changes that every session includes. Those from sortedCount on have just been added.
	changes     []loggedChange
	sortedCount int
}

type loggedChange struct {
	timestamp int64
	// delta is that of a counter, or 1 for a map entry. total is the sum of the deltas up to this one, modulo 2^64.
	delta, total int64
	value        []byte
	writerID     string
}

// compareChanges is engine.Change.Compare.
func compareChanges(a, b loggedChange) int {
	return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.writerID, b.writerID))
}

// sample is the value of an address when a session has sampled it.
type sample struct {
	log   *changeLog
	value []byte
	// total is the log's at that time.
	total    int64
	checksum uint64
}

func newChangeLogs() *changeLogs { return &changeLogs{byAddress: map[string]*changeLog{}} }

// openSample collects the changes of address from now until closeSample. value is the present one.
func (c *changeLogs) openSample(address, value []byte) sample {
	log := c.byAddress[string(address)]
	if log == nil {
		log = &changeLog{address: bytes.Clone(address), changes: make([]loggedChange, 1), sortedCount: 1}
		c.byAddress[string(address)] = log
	}
	log.sessionCount++
	opened := sample{log: log, value: value, total: log.changes[len(log.changes)-1].total}
	opened.checksum = opened.computeChecksum()
	return opened
}

func (c *changeLogs) closeSample(closed sample) {
	closed.log.sessionCount--
	if closed.log.sessionCount == 0 {
		delete(c.byAddress, string(closed.log.address))
	}
}

// recordChanges adds the changes of an entry. No open sample will be asked for a timestamp below minTimestamp.
func (c *changeLogs) recordChanges(changes []engine.Change, minTimestamp int64) {
	for i := range changes {
		change := &changes[i]
		log := c.byAddress[string(change.Address)]
		if log == nil {
			continue
		}
		logged := loggedChange{timestamp: change.Timestamp, delta: change.Delta, writerID: string(change.WriterID)}
		if !log.isCounter() {
			if compareChanges(logged, log.changes[0]) < 0 {
				continue // Every session includes a later write.
			}
			logged.delta, logged.value = 1, bytes.Clone(change.Value)
		}
		if log.sortedCount == len(log.changes) {
			c.extended = append(c.extended, log)
		}
		log.changes = append(log.changes, logged)
	}
	for _, log := range c.extended {
		log.sortChanges()
		firstIndex := log.findLastChange(minTimestamp)
		clear(log.changes[:firstIndex])
		log.changes = log.changes[firstIndex:]
		log.sortedCount = len(log.changes)
	}
	clear(c.extended)
	c.extended = c.extended[:0]
}

func (l *changeLog) isCounter() bool { return keyspace.GetKind(l.address) == keyspace.Counter }

// sortChanges merges the added changes into the others. Commits of different homes arrive out of order, and those of a
// recovering group seconds late, so each of the others is moved only once.
func (l *changeLog) sortChanges() {
	added := slices.Clone(l.changes[l.sortedCount:])
	slices.SortStableFunc(added, compareChanges)
	var firstIndex int
	for precedingCount, change := range slices.Backward(added) {
		firstIndex = 1 + sort.Search(l.sortedCount-1, func(index int) bool { return compareChanges(l.changes[index+1], change) > 0 })
		copy(l.changes[firstIndex+precedingCount+1:], l.changes[firstIndex:l.sortedCount])
		l.changes[firstIndex+precedingCount], l.sortedCount = change, firstIndex
	}
	for index := firstIndex; index < len(l.changes); index++ {
		l.changes[index].total = l.changes[index-1].total + l.changes[index].delta
	}
	l.sortedCount = len(l.changes)
}

// findLastChange returns the index of the last sorted change at or below timestamp, or 0.
func (l *changeLog) findLastChange(timestamp int64) int {
	return sort.Search(l.sortedCount-1, func(index int) bool { return l.changes[index+1].timestamp > timestamp })
}

func (s *sample) computeChecksum() uint64 { return xxh3.HashSeed(s.value, uint64(s.total)) }

// sampleChange is the difference between a sample and a later value. Its fields are those of a loggedChange.
type sampleChange struct {
	delta int64
	value []byte
}

// getChangeAt combines the later changes at or below timestamp, which is at least the sampled clock. All changes from
// before the sample are thus at or below it too, and the difference of the totals leaves them out.
func (s *sample) getChangeAt(timestamp int64) sampleChange {
	last := &s.log.changes[s.log.findLastChange(timestamp)]
	return sampleChange{last.total - s.total, last.value}
}

// getValue returns the sample with change. It panics with platform.ErrDamagedMemory if the sample has changed in place.
func (s *sample) getValue(change sampleChange) []byte {
	if s.computeChecksum() != s.checksum {
		panic(fmt.Errorf("%w: the sampled value at address %q does not match its checksum",
			platform.ErrDamagedMemory, s.log.address))
	}
	if change.delta == 0 {
		return s.value
	}
	// A write that may precede the sampled value of a map entry follows a repetition of the change that has stored that value.
	return engine.Change{Address: s.log.address, Delta: change.delta, Value: change.value}.ApplyTo(s.value)
}
