package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

// readAheadEntryCount is how many entries beyond the one that is being applied have their rows read.
const readAheadEntryCount = 2

// rowLoader starts the reads of the rows on disk that log entries will use. Apply never waits for it.
type rowLoader struct {
	machine *stateMachine
	// waiting has announced entries in ascending order, possibly with gaps.
	waiting []announcedEntry
	// preparedIndex is that of the last prepareEntry, and startedIndex the highest whose reads have started.
	preparedIndex, startedIndex uint64
}

type announcedEntry struct {
	index uint64
	data  []byte
}

func (l *rowLoader) needsPreload() bool {
	return l.machine.state != nil && l.machine.state.CanReadAhead()
}

// preloadEntry takes an entry that need not be committed.
func (l *rowLoader) preloadEntry(index uint64, data []byte) {
	l.waiting = slices.DeleteFunc(l.waiting, func(earlier announcedEntry) bool { return earlier.index >= index })
	if len(l.waiting) < maxPreloadedEntries && l.needsPreload() {
		l.waiting = append(l.waiting, announcedEntry{index, data})
		l.startDueReads()
	}
}

// prepareEntry precedes the Apply of an entry.
func (l *rowLoader) prepareEntry(index uint64, data []byte) {
	l.preparedIndex = index
	l.startReads(announcedEntry{index, data})
	l.startDueReads()
}

func (l *rowLoader) startDueReads() {
	for len(l.waiting) > 0 && l.waiting[0].index <= l.preparedIndex+readAheadEntryCount {
		l.startReads(l.waiting[0])
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
}

func (l *rowLoader) startReads(announced announcedEntry) {
	if announced.index > l.startedIndex && l.needsPreload() {
		l.startedIndex = announced.index
		_, data := attestation.SplitEntry(announced.data)
		l.machine.state.ReadAheadEntry(data)
	}
}

// newReadSubmitter returns the value of memory.CellStoreConfig.SubmitReads, which is nil if loop is.
func newReadSubmitter(loop platform.Loop) func(job func()) {
	if loop == nil {
		return nil
	}
	var queueIndex platform.Queue
	return func(job func()) {
		queueIndex = (queueIndex + 1) % platform.LoadQueueCount
		loop.Submit(platform.QueueLoad+queueIndex, func() func() {
			job()
			return nil
		})
	}
}
