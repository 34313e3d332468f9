package replica

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
)

// maxPreloadedEntries bounds the entries whose values are pinned before their turn.
const maxPreloadedEntries = 32

// valueLoader loads the committed values that log entries name off the loop, so that Apply does not wait for the disk.
// It starts when an entry is appended, which hides the reads behind the replication.
type valueLoader struct {
	machine *stateMachine
	// store is the data store of loads. A snapshot replaces that of machine.
	store *datastore.Store
	loads []*entryLoad
}

// entryLoad pins the values of one entry.
type entryLoad struct {
	index uint64
	data  []byte
	pin   *datastore.Pin
	// resume is set while Apply waits for the pin.
	resume func()
}

func newValueLoader(machine *stateMachine) *valueLoader { return &valueLoader{machine: machine} }

// needsPreload implements consensus.Config.NeedsPreload.
func (l *valueLoader) needsPreload() bool {
	return l.machine.state != nil && !l.machine.data.IsComplete()
}

// preloadEntry implements consensus.Config.Preload. The entry need not be committed.
func (l *valueLoader) preloadEntry(index uint64, data []byte) {
	l.followStore()
	_, data = attestation.SplitEntry(data)
	if l.needsPreload() && len(l.loads) < maxPreloadedEntries && len(data) > 0 {
		l.findOrStartLoad(index, data)
	}
}

// prepareEntry implements consensus.Config.PrepareEntry. If it returns true, Apply must follow in the same callback.
// The entry's values stay pinned until the call for the next entry.
func (l *valueLoader) prepareEntry(index uint64, data []byte, resume func()) (isReady bool) {
	l.followStore()
	l.loads = slices.DeleteFunc(l.loads, func(load *entryLoad) bool {
		if load.index < index {
			load.pin.Release()
		}
		return load.index < index
	})
	_, data = attestation.SplitEntry(data)
	if !l.needsPreload() || len(data) == 0 {
		return true
	}
	load := l.findOrStartLoad(index, data)
	load.resume = resume
	return load.pin.IsLoaded()
}

// followStore forgets the loads of a replaced store without releasing them, so a waiting one still resumes.
func (l *valueLoader) followStore() {
	if l.store != l.machine.data {
		l.store, l.loads = l.machine.data, nil
	}
}

// findOrStartLoad compares the data too, because a new leader may replace an entry that is not committed.
func (l *valueLoader) findOrStartLoad(index uint64, data []byte) *entryLoad {
	for _, load := range l.loads {
		if load.index == index && bytes.Equal(load.data, data) {
			return load
		}
	}
	load := &entryLoad{index: index, data: data}
	load.pin = l.store.Pin(l.machine.state.AppendAddresses(nil, data), func() {
		if load.resume != nil {
			load.resume()
		}
	})
	l.loads = append(l.loads, load)
	return load
}
