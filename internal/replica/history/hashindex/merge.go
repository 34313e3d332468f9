package hashindex

import "slices"

const (
	// A run is merged with all newer runs once they have smallRunMergeRatio times as many entries. A run
	// of largeRunEntryCount or more costs a read per query, so it is merged once they have as many.
	smallRunMergeRatio = 3
	largeRunEntryCount = 16 << 20
)

// merge combines consecutive runs. Index.merges is a stack in which each merge has newer inputs than
// those below it, so that small runs do not accumulate during a long merge.
type merge struct {
	inputs []*sortedRun
	// cursors has one element per input that is not exhausted.
	cursors []*cursor
	output  *runWriter
}

// cursor reads a run in order. Between calls of Merge, remaining is not empty.
type cursor struct {
	run       *sortedRun
	nextPage  uint64
	buffers   readBuffers
	remaining []byte
	// checksum is the sum of the entries' checksums when their pages were read.
	checksum uint32
}

// Merge processes up to maxEntryCount entries of a merge, and drops those that have expired at now. It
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
		input.pages = nil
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
	for _, input := range inputs {
		c := &cursor{run: input}
		if err := c.readNextPage(); err != nil {
			return err
		}
		if len(c.remaining) > 0 {
			started.cursors = append(started.cursors, c)
		}
	}
	var err error
	started.output, err = x.createRun(entryCount)
	if err != nil {
		return err
	}
	x.merges = append(x.merges, started)
	return nil
}

// selectMergeInputs returns the longest suffix of runs that is due for a merge.
func selectMergeInputs(runs []*sortedRun) (inputs []*sortedRun, entryCount uint64) {
	var newerCount uint64
	for index, r := range slices.Backward(runs) {
		threshold := r.EntryCount
		if r.EntryCount < largeRunEntryCount {
			threshold *= smallRunMergeRatio
		}
		if index < len(runs)-1 && newerCount >= threshold {
			inputs, entryCount = runs[index:], newerCount+r.EntryCount
		}
		newerCount += r.EntryCount
	}
	return inputs, entryCount
}

func (m *merge) copyEntries(now int64, maxEntryCount int) (isFinished bool, err error) {
	for ; maxEntryCount > 0 && len(m.cursors) > 0; maxEntryCount-- {
		lowestIndex, lowest := 0, decodeEntry(m.cursors[0].remaining)
		for index := 1; index < len(m.cursors); index++ {
			if entry := decodeEntry(m.cursors[index].remaining); entry.hash < lowest.hash {
				lowestIndex, lowest = index, entry
			}
		}
		if lowest.isExpired(now) {
			m.output.expectedChecksum -= lowest.getChecksum()
		} else {
			m.output.addEntry(lowest)
		}
		c := m.cursors[lowestIndex]
		c.remaining = c.remaining[entryBytes:]
		if len(c.remaining) > 0 {
			continue
		}
		if err := c.readNextPage(); err != nil {
			return false, err
		}
		if len(c.remaining) == 0 {
			m.output.expectedChecksum += c.checksum
			m.cursors = slices.Delete(m.cursors, lowestIndex, lowestIndex+1)
		}
	}
	return len(m.cursors) == 0, m.output.err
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
