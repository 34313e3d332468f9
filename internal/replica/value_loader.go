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
// It starts when an entry is appended, which hides the reads behind the replication. It passes each entry on to a rowLoader.
type valueLoader struct {
	machine *stateMachine
	// store is the data store of loads. A snapshot replaces that of machine.
	store *datastore.Store
	loads []*entryLoad
	rows  rowLoader
}

// entryLoad pins the values of one entry.
type entryLoad struct {
	index uint64
	data  []byte
	// moveNumber is that of the state, whose shards have selected the values.
	moveNumber uint64
	pin        *datastore.Pin
	// resume is set while Apply waits for the pin.
	resume func()
}

func newValueLoader(machine *stateMachine) *valueLoader {
	return &valueLoader{machine: machine, rows: rowLoader{machine: machine}}
}

// needsPreload implements consensus.Config.NeedsPreload.
func (l *valueLoader) needsPreload() bool { return l.lacksValues() || l.rows.needsPreload() }

// lacksValues also holds in the source and the target of a move, which writes within an entry, and can evict a value of a later command.
func (l *valueLoader) lacksValues() bool {
	if l.machine.state == nil {
		return false
	}
	movingShards, _ := l.machine.state.GetMovingValues()
	return movingShards != nil || !l.machine.data.IsComplete()
}

// preloadEntry implements consensus.Config.Preload. The entry need not be committed.
func (l *valueLoader) preloadEntry(index uint64, data []byte) {
	l.rows.preloadEntry(index, data)
	l.followStore()
	_, data = attestation.SplitEntry(data)
	if l.lacksValues() && len(l.loads) < maxPreloadedEntries && len(data) > 0 {
		l.findOrStartLoad(index, data)
	}
}

// prepareEntry implements consensus.Config.PrepareEntry. If it returns true, Apply must follow in the same callback.
// The entry's values stay pinned until the call for the next entry.
func (l *valueLoader) prepareEntry(index uint64, data []byte, resume func()) (isReady bool) {
	l.rows.prepareEntry(index, data)
	l.followStore()
	l.loads = slices.DeleteFunc(l.loads, func(load *entryLoad) bool {
		if load.index < index {
			load.pin.Release()
		}
		return load.index < index
	})
	_, data = attestation.SplitEntry(data)
	if !l.prepareMovingValues(resume) {
		return false
	}
	if !l.lacksValues() || len(data) == 0 {
		return true
	}
	load := l.findOrStartLoad(index, data)
	load.resume = resume
	return load.pin.IsLoaded()
}

// prepareMovingValues begins to load all values of the shards of a move when it is planned, and awaits them before the export.
func (l *valueLoader) prepareMovingValues(resume func()) (isReady bool) {
	if l.machine.state == nil {
		return true
	}
	shards, isDue := l.machine.state.GetMovingValues()
	if !isDue {
		resume = func() {}
	}
	return l.store.PinShards(shards, resume) || !isDue
}

// followStore forgets the loads of a replaced store without releasing them, so a waiting one still resumes.
func (l *valueLoader) followStore() {
	if l.store != l.machine.data {
		l.store, l.loads = l.machine.data, nil
	}
}

// findOrStartLoad compares the data too, because a new leader may replace an entry that is not committed.
func (l *valueLoader) findOrStartLoad(index uint64, data []byte) *entryLoad {
	moveNumber := l.machine.state.GetHandover().GetMoveNumber()
	for _, load := range l.loads {
		if load.index == index && load.moveNumber == moveNumber && bytes.Equal(load.data, data) {
			return load
		}
	}
	load := &entryLoad{index: index, data: data, moveNumber: moveNumber}
	load.pin = l.store.Pin(l.machine.state.AppendAddresses(nil, data), func() {
		if load.resume != nil {
			load.resume()
		}
	})
	l.loads = append(l.loads, load)
	return load
}
