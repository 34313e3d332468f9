package replica

import (
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// The contents of a snapshot directory.
const (
	memoryFileName          = "memory"
	checkpointDirectoryName = "data"
)

// WriteSnapshot writes the memory and a checkpoint of the data at the same entry. It also makes the history
// durable, because the log that could recreate it is about to be compacted.
func (a application) WriteSnapshot(directory string, done func(error)) {
	if a.monitor.failedIndex != 0 {
		a.config.Loop.After(0, func() { done(errors.New(a.getAlarm(alarmDiverged))) })
		return
	}
	var failure error
	remainingCount := 4
	finishPart := func(err error) {
		failure = errors.Join(failure, err)
		remainingCount--
		if remainingCount == 0 {
			done(failure)
		}
	}
	frozen := a.state.Freeze()
	a.data.Checkpoint(filepath.Join(directory, checkpointDirectoryName), finishPart)
	a.history.Sync(finishPart)
	a.monitor.confirmSnapshot(finishPart)
	a.config.Loop.Submit(platform.QueueSnapshot, func() func() {
		err := a.dumpMemory(frozen, filepath.Join(directory, memoryFileName))
		return func() {
			frozen.Release()
			if errors.Is(err, platform.ErrDamagedMemory) {
				a.stopForReplacement(err)
			}
			finishPart(err)
		}
	})
}

func (r *Replica) dumpMemory(frozen *engine.Snapshot, path string) error {
	file, err := r.config.FileSystem.Create(path)
	if err != nil {
		return err
	}
	writer := disk.NewWriter(file)
	destination := io.Writer(writer)
	if r.config.PaceSnapshot != nil {
		destination = r.config.PaceSnapshot(writer)
	}
	err = frozen.Dump(destination)
	if err == nil {
		err = writer.Sync()
	}
	return errors.Join(err, file.Close())
}

func (a application) LoadSnapshot(directory string, done func(install, discard func(), err error)) {
	a.config.Loop.Submit(platform.QueueSnapshot, func() func() {
		state, data, err := a.loadState(directory)
		if err != nil {
			return func() { done(nil, nil, err) }
		}
		return func() { done(func() { a.installState(state, data) }, func() { a.closeData(data) }, nil) }
	})
}

// loadState runs off the loop.
func (r *Replica) loadState(directory string) (*engine.State, *datastore.Store, error) {
	checkpointDirectory := ""
	if directory != "" {
		checkpointDirectory = filepath.Join(directory, checkpointDirectoryName)
	}
	data, err := datastore.Load(datastore.Config{
		Loop: r.config.Loop, FileSystem: r.config.FileSystem, Engine: r.config.Engine, Directory: filepath.Join(r.config.Directory, "data"),
	}, checkpointDirectory)
	if err != nil {
		return nil, nil, err
	}
	state := engine.New(r.config.Self.Group, r.config.GroupCount)
	state.SetAddressHashBits(cmp.Or(r.config.AddressHashBits, 64))
	state.AttachData(data)
	if directory != "" {
		if err := r.loadMemory(state, filepath.Join(directory, memoryFileName)); err != nil {
			return nil, nil, errors.Join(err, data.Shutdown())
		}
	}
	r.openData.addStore(data)
	return state, data, nil
}

func (r *Replica) loadMemory(state *engine.State, path string) error {
	file, err := r.config.FileSystem.OpenReadOnly(path)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		err = state.Load(io.NewSectionReader(file, 0, size))
	}
	return errors.Join(err, file.Close())
}

func (r *Replica) installState(state *engine.State, data *datastore.Store) {
	r.stopLeading()
	if r.data != nil {
		r.closeData(r.data)
	}
	r.state, r.data = state, data
	if r.config.Observer != nil {
		r.config.Observer.ObserveState(state, data, r.history)
	}
	r.followConfiguration()
	r.history.SetPosition(state.GetHistoryPosition())
	r.clock.ObserveEntry(state.GetTime())
	r.monitor.requireExecutables()
}

func (r *Replica) closeData(data *datastore.Store) {
	data.Close(func() { r.openData.removeStore(data) })
}

// dataRegistry tracks data stores from their loading job on, since the loop may stop before it sees them.
type dataRegistry struct {
	mutex  sync.Mutex
	stores []*datastore.Store
}

func (d *dataRegistry) addStore(store *datastore.Store) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stores = append(d.stores, store)
}

func (d *dataRegistry) removeStore(store *datastore.Store) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stores = slices.DeleteFunc(d.stores, func(other *datastore.Store) bool { return other == store })
}

func (d *dataRegistry) shutDown() (err error) {
	for _, store := range d.stores {
		err = errors.Join(err, store.Shutdown())
	}
	return err
}
