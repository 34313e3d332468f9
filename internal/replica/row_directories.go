package replica

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

// suspectMarkerName is that of an empty file beside the working copies.
const suspectMarkerName = "suspect"

// rowDirectories gives each loaded state a working copy of its segments. Except for closeAfterJobs and getCorruption, its
// methods block. They are safe for concurrent use.
//
// A start does not read every row. A replica that later meets a damaged segment leaves a marker and restarts. That start
// verifies all segments of the snapshot. If one is damaged, the replica is rebuilt from its peers like any whose snapshot is.
// Otherwise the damage was transient or in a later segment, and the log recreates the rows.
type rowDirectories struct {
	fileSystem platform.FileSystem
	directory  string
	cacheBytes int
	mapFile    platform.FileMapper
	// submitReads is nil outside a running replica.
	submitReads func(job func())
	corruption  atomic.Pointer[error]

	mutex sync.Mutex
	// workingCopies has the open stores whose directories are deleted at the end. createdCount includes the closed ones.
	workingCopies []*memory.CellStore
	createdCount  int
}

func newRowDirectories(config Config) *rowDirectories {
	return &rowDirectories{
		fileSystem: config.FileSystem, directory: filepath.Join(config.Directory, "data", rowDirectoryName),
		cacheBytes: config.Settings.StateCacheBytes, mapFile: config.MapFile, submitReads: newReadSubmitter(config.Loop),
	}
}

// createStore returns a store with the segments of the snapshot in stateDirectory, which may be empty. The caller must close
// it, also after an error. A store that isReadOnly has no working copy, and must run no job.
func (d *rowDirectories) createStore(stateDirectory string, isReadOnly bool) (*memory.CellStore, error) {
	sourceDirectory := filepath.Join(stateDirectory, rowDirectoryName)
	config := memory.CellStoreConfig{CacheBytes: d.cacheBytes, HandleReadFailure: d.markIfCorrupt, SubmitReads: d.submitReads}
	if isReadOnly {
		config.Files = rowstore.New(d.fileSystem, sourceDirectory)
		return memory.NewCellStore(config), nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.removeEarlierCopies()
	if err == nil {
		d.createdCount++
	}
	config.Files = rowstore.New(d.fileSystem, filepath.Join(d.directory, strconv.Itoa(d.createdCount)))
	config.Files.MapFile = d.mapFile
	store := memory.NewCellStore(config)
	d.workingCopies = append(d.workingCopies, store)
	if err == nil && stateDirectory != "" {
		err = config.Files.LinkFrom(sourceDirectory)
	}
	return store, err
}

// removeEarlierCopies deletes what a crash has left, before the first working copy is created.
func (d *rowDirectories) removeEarlierCopies() error {
	if d.createdCount > 0 {
		return nil
	}
	entries, err := d.fileSystem.List(d.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if entry.IsDirectory {
			err = errors.Join(err, d.fileSystem.RemoveAll(filepath.Join(d.directory, entry.Name)))
		}
	}
	return err
}

func (d *rowDirectories) closeStore(store *memory.CellStore) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index := slices.Index(d.workingCopies, store)
	if index < 0 {
		return store.GetFiles().Close()
	}
	d.workingCopies = slices.Delete(d.workingCopies, index, index+1)
	return store.GetFiles().Destroy()
}

// closeAfterJobs closes store behind the queued jobs that write or link its segments.
func (d *rowDirectories) closeAfterJobs(loop platform.Loop, store *memory.CellStore) {
	loop.Submit(platform.QueueRows, func() func() {
		return func() {
			loop.Submit(platform.QueueSnapshot, func() func() {
				_ = d.closeStore(store) // The next start removes what remains.
				return func() {}
			})
		}
	})
}

// closeStores is called after the loop and its jobs have stopped.
func (d *rowDirectories) closeStores() (err error) {
	for len(d.workingCopies) > 0 {
		err = errors.Join(err, d.closeStore(d.workingCopies[0]))
	}
	return err
}

// markIfCorrupt takes the result of a read of a segment. A marker that is lost only costs another restart.
func (d *rowDirectories) markIfCorrupt(cause error) {
	if !errors.Is(cause, platform.ErrCorrupt) {
		return
	}
	d.corruption.Store(&cause)
	if file, err := d.fileSystem.Create(filepath.Join(d.directory, suspectMarkerName)); err == nil {
		_ = file.Close()
	}
}

// getCorruption returns the last cause of markIfCorrupt, or nil.
func (d *rowDirectories) getCorruption() error {
	if cause := d.corruption.Load(); cause != nil {
		return *cause
	}
	return nil
}

// verifyIfSuspect follows the load of a snapshot into store.
func (d *rowDirectories) verifyIfSuspect(store *memory.CellStore) error {
	markerPath := filepath.Join(d.directory, suspectMarkerName)
	if isSuspect, err := disk.Exists(d.fileSystem, markerPath); err != nil || !isSuspect {
		return err
	}
	if err := verifySegments(store); err != nil {
		return err
	}
	return d.fileSystem.RemoveAll(markerPath)
}

func verifySegments(store *memory.CellStore) error {
	for _, segment := range store.GetFiles().ListSegments() {
		if err := segment.Verify(); err != nil {
			return err
		}
	}
	return nil
}
