package hashindex

import (
	"math"
	"math/bits"
	"slices"
	"sort"
)

// merge combines consecutive runs. Index.merges is a stack in which each merge has newer inputs than
// those below it, so that small runs do not accumulate during a long merge.
type merge struct {
	inputs []*sortedRun
	// cursors has one element per input that is not exhausted.
	cursors []*cursor
	output  *runWriter
	// lists and buffers are temporary memory of takeLowestEntries.
	lists   [][]Entry
	buffers [2][]Entry
}

// cursor reads a run in order. Between calls of Merge, remaining is not empty.
type cursor struct {
	run       *sortedRun
	nextPage  uint64
	buffers   readBuffers
	remaining []Entry
	// checksum is the sum of the entries' checksums when their pages were read.
	checksum uint32
}

// Merge processes about maxEntryCount entries of a merge, and drops those that have expired at now. It
// reports whether there was work. The disk space of a finished merge's inputs is freed by the next Commit.
// After an error, the merge starts again at a later call.
func (x *Index) Merge(now int64, maxEntryCount int) (hasWorked bool, err error) {
	if err := x.startMerge(); err != nil || len(x.merges) == 0 {
		return false, err
	}
	top := len(x.merges) - 1
	active := x.merges[top]
	isFinished, err := active.copyEntries(now, maxEntryCount)
	if err == nil && !isFinished {
		return true, nil
	}
	x.merges = slices.Delete(x.merges, top, top+1)
	if err == nil {
		err = active.output.finishRun()
	}
	if err != nil {
		active.output.run.discardFiles(x.fileSystem)
		return false, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	first := slices.Index(x.runs, active.inputs[0])
	x.runs = slices.Replace(x.runs, first, first+len(active.inputs), active.output.run)
	for _, input := range active.inputs {
		input.cache = nil
	}
	x.obsoleteRuns = append(x.obsoleteRuns, active.inputs...)
	x.assignCacheLocked()
	return true, nil
}

func (x *Index) startMerge() error {
	candidates := x.getRuns()
	if len(x.merges) > 0 {
		busy := x.merges[len(x.merges)-1].inputs
		candidates = candidates[slices.Index(candidates, busy[len(busy)-1])+1:]
	}
	inputs, entryCount := selectMergeInputs(candidates)
	if len(inputs) == 0 {
		return nil
	}
	started := &merge{inputs: inputs}
	packing := emptyBounds
	for _, input := range inputs {
		packing = packing.includeBounds(input.getContents())
		c := &cursor{run: input}
		if err := c.readNextPage(); err != nil {
			return err
		}
		if len(c.remaining) > 0 {
			started.cursors = append(started.cursors, c)
		}
	}
	var err error
	started.output, err = x.createRun(entryCount, packing)
	if err != nil {
		return err
	}
	x.merges = append(x.merges, started)
	return nil
}

// selectMergeInputs returns the longest suffix of runs whose first run has no more entries than the others
// together. Every run costs each look-up a cache miss, which outweighs the rewrites that waiting longer would save.
func selectMergeInputs(runs []*sortedRun) (inputs []*sortedRun, entryCount uint64) {
	var newerCount uint64
	for index, r := range slices.Backward(runs) {
		if index < len(runs)-1 && newerCount >= r.EntryCount {
			inputs, entryCount = runs[index:], newerCount+r.EntryCount
		}
		newerCount += r.EntryCount
	}
	return inputs, entryCount
}

func (m *merge) copyEntries(now int64, maxEntryCount int) (isFinished bool, err error) {
	for maxEntryCount > 0 && len(m.cursors) > 0 {
		entries := m.takeLowestEntries(maxEntryCount)
		if len(entries) == 0 {
			return false, errDamagedIndex // A cursor's entries are out of order.
		}
		maxEntryCount -= len(entries)
		m.output.addEntries(m.dropExpired(entries, now))
		for _, c := range m.cursors {
			if err := c.readNextPage(); err != nil {
				return false, err
			}
			if len(c.remaining) == 0 {
				m.output.expectedChecksum += c.checksum
			}
		}
		m.cursors = slices.DeleteFunc(m.cursors, func(c *cursor) bool { return len(c.remaining) == 0 })
	}
	return len(m.cursors) == 0, m.output.err
}

// takeLowestEntries removes at least one entry and at most about maxCount from the cursors, and returns them in order.
func (m *merge) takeLowestEntries(maxCount int) []Entry {
	// No entry that has not been read is below maxHash.
	maxHash := uint64(math.MaxUint64)
	for _, c := range m.cursors {
		maxHash = min(maxHash, c.remaining[min(maxCount/len(m.cursors), len(c.remaining)-1)].hash)
	}
	m.lists = m.lists[:0]
	totalCount := 0
	for _, c := range m.cursors {
		count := sort.Search(len(c.remaining), func(index int) bool { return c.remaining[index].hash > maxHash })
		m.lists, c.remaining, totalCount = append(m.lists, c.remaining[:count]), c.remaining[count:], totalCount+count
	}
	for lists := m.lists; len(lists) > 1; lists = lists[:len(lists)/2] {
		m.buffers[0], m.buffers[1] = slices.Grow(m.buffers[1][:0], totalCount), m.buffers[0]
		if len(lists)%2 == 1 {
			lists = append(lists, nil)
		}
		target := m.buffers[0][:totalCount]
		for index := range len(lists) / 2 {
			lists[index] = mergeLists(target, lists[2*index], lists[2*index+1])
			target = target[len(lists[index]):]
		}
		m.lists = lists
	}
	return m.lists[0]
}

// mergeLists fills a prefix of target and returns it. The comparison is arithmetic, because a branch on it would be
// unpredictable.
func mergeLists(target, left, right []Entry) []Entry {
	var leftIndex, rightIndex uint64
	for leftIndex < uint64(len(left)) && rightIndex < uint64(len(right)) {
		a, b := left[leftIndex], right[rightIndex]
		_, isRightLower := bits.Sub64(b.hash, a.hash, 0)
		mask := -isRightLower
		target[leftIndex+rightIndex] = Entry{a.hash ^ (a.hash^b.hash)&mask, a.value ^ (a.value^b.value)&mask}
		leftIndex, rightIndex = leftIndex+1-isRightLower, rightIndex+isRightLower
	}
	return append(append(target[:leftIndex+rightIndex], left[leftIndex:]...), right[rightIndex:]...)
}

func (m *merge) dropExpired(entries []Entry, now int64) []Entry {
	today, keptCount := uint64(min(max(now, 0)/microsecondsPerDay, maxExpiryDay-1)), 0
	for _, entry := range entries {
		if entry.value&maxExpiryDay <= today {
			m.output.expectedChecksum -= entry.getChecksum()
		} else {
			entries[keptCount] = entry
			keptCount++
		}
	}
	return entries[:keptCount]
}

// readNextPage skips pages without entries. It leaves remaining empty at the end of the run.
func (c *cursor) readNextPage() error {
	if c.run.RunInfo != c.run.infoCopy {
		return errDamagedIndex
	}
	for ; len(c.remaining) == 0 && c.nextPage < c.run.getPageCount(); c.nextPage++ {
		if err := c.run.readPage(c.nextPage, &c.buffers); err != nil {
			return err
		}
		c.remaining = c.buffers.entries
		c.checksum += sumEntryChecksums(c.remaining)
	}
	return nil
}
