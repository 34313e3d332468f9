// Package hashindex maps hashes of keys to the sequences of the history blocks that contain them.
//
// It is a log-structured merge tree for fixed-size entries: a Table in memory, and sorted runs on disk
// that are merged by size. It stores no keys, so a match may be a collision, which the caller resolves by
// reading the block. It never omits an entry that has not expired. It starts no goroutine.
// journal/history-layout.md compares it with an index in Pebble.
package hashindex

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// maxCachedBucketBytes covers the newest 160 million entries. Each older run costs one read per hash.
// Followers fill the cache too, because loading it on demand delays the look-ups of a new leader by up to 0.4 s.
const maxCachedBucketBytes = 256 << 20

var errDamagedIndex = fmt.Errorf("%w: the history's index does not match its checksum", platform.ErrDamagedMemory)

// Index has two roles, which may run concurrently with each other but not with themselves: writing (Add,
// GetUnflushedCount, Commit) and maintenance (Merge, FillCache, Scrub). Any goroutine may call Find.
type Index struct {
	fileSystem platform.FileSystem
	directory  string

	// mutex is never held during I/O. The writer reads table without it.
	mutex sync.Mutex
	table Table
	// runs is ordered from oldest to newest. Only maintenance removes from it.
	runs []*sortedRun
	// obsoleteRuns were merged, but may be part of the latest commit.
	obsoleteRuns   []*sortedRun
	lastRunNumber  uint64
	maxCachedBytes uint64
	// searchedRuns has runs and their caches. It is never modified in place, so Find uses it without mutex.
	searchedRuns []searchedRun

	// Owned by maintenance.
	merges       []*merge
	scrubNumber  uint64
	scrubPage    uint64
	scrubBuffers readBuffers
}

// Open opens the runs of the latest commit, which must be durable, and removes all other files in directory.
func Open(fileSystem platform.FileSystem, directory string, infos []RunInfo) (*Index, error) {
	x := &Index{fileSystem: fileSystem, directory: directory, maxCachedBytes: maxCachedBucketBytes}
	if err := disk.MakeDirectoriesDurably(fileSystem, directory); err != nil {
		return nil, err
	}
	for _, info := range infos {
		opened, err := openRun(fileSystem, directory, info)
		if err != nil {
			return nil, errors.Join(err, x.Close())
		}
		x.runs = append(x.runs, opened)
		x.lastRunNumber = max(x.lastRunNumber, info.Number)
	}
	if err := x.removeUnreferencedFiles(); err != nil {
		return nil, errors.Join(err, x.Close())
	}
	x.assignCacheLocked()
	return x, nil
}

func (x *Index) removeUnreferencedFiles() error {
	entries, err := x.fileSystem.List(x.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(x.directory, entry.Name)
		if slices.ContainsFunc(x.runs, func(r *sortedRun) bool { return strings.HasPrefix(path, r.pathPrefix) }) {
			continue
		}
		if err := x.fileSystem.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// Add makes entries visible to Find. They stay in memory until Commit.
func (x *Index) Add(entries []Entry) {
	reserved := x.table.reserveCapacity(len(entries)) // Growth takes milliseconds, for which Find must not wait.
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.table = reserved
	x.table.Add(entries)
}

// GetUnflushedCount returns the number of entries in memory.
func (x *Index) GetUnflushedCount() int { return x.table.GetEntryCount() }

// Commit writes all entries to runs and calls storeRuns, which must durably store its argument for Open.
// If that fails, both the previous list and the new one remain valid.
func (x *Index) Commit(storeRuns func([]RunInfo) error) error {
	if err := x.flushTable(); err != nil {
		return err
	}
	x.mutex.Lock()
	infos := make([]RunInfo, len(x.runs))
	for index, r := range x.runs {
		if r.RunInfo != r.infoCopy {
			x.mutex.Unlock()
			return errDamagedIndex
		}
		infos[index] = r.RunInfo
	}
	obsolete := slices.Clone(x.obsoleteRuns)
	x.mutex.Unlock()

	if err := storeRuns(infos); err != nil {
		return err
	}

	x.mutex.Lock()
	x.obsoleteRuns = slices.Delete(x.obsoleteRuns, 0, len(obsolete))
	x.mutex.Unlock()
	for _, r := range obsolete {
		r.discardFiles(x.fileSystem)
	}
	return nil
}

func (x *Index) flushTable() error {
	if x.table.GetEntryCount() == 0 {
		return nil
	}
	writer, err := x.createRun(uint64(x.table.GetEntryCount()), emptyBounds.includeEntries(x.table.entries))
	if err != nil {
		return err
	}
	writer.expectedChecksum = x.table.addedChecksum
	writer.addEntries(x.table.getSortedEntries())
	if err := writer.finishRun(); err != nil {
		writer.run.discardFiles(x.fileSystem)
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = append(x.runs, writer.run)
	x.table.Clear()
	x.assignCacheLocked()
	return nil
}

func (x *Index) createRun(maxEntryCount uint64, packing Bounds) (*runWriter, error) {
	x.mutex.Lock()
	x.lastRunNumber++
	number := x.lastRunNumber
	x.mutex.Unlock()
	writer, err := newRunWriter(x.fileSystem, x.directory, number, maxEntryCount, packing)
	if err == nil {
		writer.run.cache = make(bucketCache, min(writer.run.getPageCount(), x.maxCachedBytes/pageBytes))
	}
	return writer, err
}

// assignCacheLocked gives the budget to the newest runs, which are the smallest.
func (x *Index) assignCacheLocked() {
	x.searchedRuns = make([]searchedRun, 0, len(x.runs))
	remainingPageCount := x.maxCachedBytes / pageBytes
	for _, r := range slices.Backward(x.runs) {
		r.cache = r.cache.resizeCache(min(r.getPageCount(), remainingPageCount))
		remainingPageCount -= uint64(len(r.cache))
		x.searchedRuns = append(x.searchedRuns, searchedRun{run: r, cache: r.cache})
	}
}

func (x *Index) getRuns() []*sortedRun {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Clone(x.runs)
}

// Scrub verifies the checksums of about maxBytes of the runs, continuing from the previous call. It reports
// whether it reached the end, after which it starts again.
func (x *Index) Scrub(maxBytes int) (isFinished bool, err error) {
	runs := x.getRuns()
	slices.SortFunc(runs, func(a, b *sortedRun) int { return cmp.Compare(a.Number, b.Number) })
	for _, r := range runs {
		if r.Number > x.scrubNumber {
			x.scrubNumber, x.scrubPage = r.Number, 0
		}
		for ; r.Number == x.scrubNumber && x.scrubPage < r.getPageCount(); x.scrubPage++ {
			if maxBytes <= 0 {
				return false, nil
			}
			if err := r.readPage(x.scrubPage, &x.scrubBuffers); err != nil {
				return false, err
			}
			maxBytes -= len(x.scrubBuffers.buckets) + len(x.scrubBuffers.encodedEntries)
		}
	}
	x.scrubNumber, x.scrubPage, x.scrubBuffers = 0, 0, readBuffers{}
	return true, nil
}

// Close closes all files without a commit. No other call may run during or after it.
func (x *Index) Close() (err error) {
	for _, r := range slices.Concat(x.runs, x.obsoleteRuns) {
		err = errors.Join(err, r.closeFiles())
	}
	for _, m := range x.merges {
		err = errors.Join(err, m.output.run.closeFiles())
	}
	return err
}
