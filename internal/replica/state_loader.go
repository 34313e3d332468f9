package replica

import (
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// The contents of a snapshot directory.
const (
	memoryFileName          = "memory"
	checkpointDirectoryName = "data"
	rowDirectoryName        = "rows"
)

// stateLoader loads a stateMachine from a snapshot directory, and writes the memory file of such a directory. Except
// for closeStores, its methods block and run off the loop.
type stateLoader struct {
	group, groupCount, addressHashBits int
	storeConfig                        datastore.Config
	rows                               *rowDirectories
	// isVerifier selects engine.State.Verify, and reads the segments in place.
	isVerifier   bool
	paceSnapshot func(io.Writer) io.Writer

	// openStores tracks each data store from its loading job on, since the loop may stop before the job's completion.
	mutex      sync.Mutex
	openStores []*datastore.Store
}

func newStateLoader(config Config) *stateLoader {
	return &stateLoader{
		group: config.Self.Group, groupCount: config.GroupCount, addressHashBits: cmp.Or(config.AddressHashBits, 64),
		storeConfig: datastore.Config{
			Loop: config.Loop, FileSystem: config.FileSystem, Engine: config.Engine,
			Directory:  filepath.Join(config.Directory, "data"),
			CacheBytes: config.DataCacheBytes, IsResident: engine.HasReservations,
		},
		rows: newRowDirectories(config), paceSnapshot: config.PaceSnapshot,
	}
}

// loadState verifies the state hash. It returns the initial state if directory is empty.
func (l *stateLoader) loadState(directory string) (stateMachine, error) {
	checkpointDirectory := ""
	if directory != "" {
		checkpointDirectory = filepath.Join(directory, checkpointDirectoryName)
	}
	data, err := datastore.Load(l.storeConfig, checkpointDirectory)
	if err != nil {
		return stateMachine{}, err
	}
	state := engine.New(l.group, l.groupCount)
	state.SetAddressHashBits(l.addressHashBits)
	state.AttachData(data)
	machine := stateMachine{state: state, data: data, group: l.group, groupCount: l.groupCount}
	machine.cells, err = l.rows.createStore(directory, l.isVerifier)
	state.AttachCellStore(machine.cells)
	if err == nil && directory != "" {
		err = l.loadMemory(&machine, directory)
	}
	if err == nil && !l.isVerifier {
		err = l.rows.verifyIfSuspect(machine.cells)
	}
	if err != nil {
		return stateMachine{}, errors.Join(err, data.Shutdown(), l.rows.closeStore(machine.cells))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openStores = append(l.openStores, data)
	return machine, nil
}

func (l *stateLoader) loadMemory(machine *stateMachine, directory string) error {
	file, err := l.storeConfig.FileSystem.OpenReadOnly(filepath.Join(directory, memoryFileName))
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil && l.isVerifier {
		err = machine.state.Verify(io.NewSectionReader(file, 0, size), maxVerifiedIndexRows)
	} else if err == nil {
		err = machine.state.Load(io.NewSectionReader(file, 0, size))
	}
	return errors.Join(err, file.Close())
}

// dumpMemory writes the memory file, and links the segments to which it refers.
func (l *stateLoader) dumpMemory(frozen *engine.Snapshot, directory string) error {
	if err := frozen.LinkSegments(filepath.Join(directory, rowDirectoryName)); err != nil {
		return err
	}
	file, err := l.storeConfig.FileSystem.Create(filepath.Join(directory, memoryFileName))
	if err != nil {
		return err
	}
	writer := disk.NewWriter(file)
	destination := io.Writer(writer)
	if l.paceSnapshot != nil {
		destination = l.paceSnapshot(writer)
	}
	err = frozen.Dump(destination)
	if err == nil {
		err = writer.Sync()
	}
	return errors.Join(err, file.Close())
}

// closeStores closes those of a loaded state in the background.
func (l *stateLoader) closeStores(machine *stateMachine) {
	store := machine.data
	l.rows.closeAfterJobs(l.storeConfig.Loop, machine.cells)
	store.Close(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.openStores = slices.DeleteFunc(l.openStores, func(other *datastore.Store) bool { return other == store })
	})
}

// shutDownStores is called after the loop and its jobs have stopped.
func (l *stateLoader) shutDownStores() (err error) {
	for _, store := range l.openStores {
		err = errors.Join(err, store.Shutdown())
	}
	return errors.Join(err, l.rows.closeStores())
}

// LoadedCheckpoint is the state of a backup's checkpoint outside a running replica. Its methods block.
type LoadedCheckpoint struct {
	loader    *stateLoader
	machine   stateMachine
	directory string
	// historyBlocks are those that SealCheckpoints has added.
	historyBlocks [][]byte
}

// LoadCheckpoint loads the state files in directory and verifies the state hash. It uses the fields Self,
// GroupCount, FileSystem and Engine of config, and keeps a working copy under config.Directory until Close.
func LoadCheckpoint(config Config, directory string) (*LoadedCheckpoint, error) {
	loader := newStateLoader(config)
	machine, err := loader.loadState(directory)
	if err != nil {
		return nil, err
	}
	if err := verifySegments(machine.cells); err != nil {
		return nil, errors.Join(err, loader.shutDownStores())
	}
	return &LoadedCheckpoint{loader: loader, machine: machine, directory: directory}, nil
}

// DescribeCheckpoint returns what the replica that wrote the checkpoint reported, without the files and the retention.
func (c *LoadedCheckpoint) DescribeCheckpoint() *Checkpoint {
	return c.machine.describeCheckpoint()
}

// MarkRestored rewrites the state files as the first snapshot of a restored group.
func (c *LoadedCheckpoint) MarkRestored(options engine.RestoreOptions) error {
	state := c.machine.state
	state.MarkRestored(options)
	frozen := state.Freeze()
	defer frozen.Release()
	return c.loader.dumpMemory(frozen, c.directory)
}

// Close deletes the working copy.
func (c *LoadedCheckpoint) Close() error { return c.loader.shutDownStores() }
