package hashindex

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	bucketSuffix = ".buckets"
	entrySuffix  = ".entries"
	// bucketsPerPage is the unit in which buckets are cached and scanned.
	bucketsPerPage = 64
)

// RunInfo identifies a run. The caller of Index.Commit stores it, under its own format version.
type RunInfo struct {
	Number      uint64 `json:"number"`
	EntryCount  uint64 `json:"entry_count"`
	BucketCount uint64 `json:"bucket_count"`
}

// sortedRun is a pair of immutable files: entries in hash order, and buckets that divide the hash space evenly.
// A hash's bucket is therefore found by arithmetic, and a run needs no memory.
type sortedRun struct {
	RunInfo
	// infoCopy equals RunInfo unless memory is damaged. A wrong BucketCount would select an intact but wrong bucket.
	infoCopy   RunInfo
	pathPrefix string
	bucketFile platform.File
	entryFile  platform.File
	// pages caches verified buckets. It is nil unless the run is within the cache budget, and is guarded
	// by Index.mutex.
	pages [][]byte
}

func getPathPrefix(directory string, number uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%010d", number))
}

// openFiles opens or creates both files, or neither.
func (r *sortedRun) openFiles(openFile func(path string) (platform.File, error)) (err error) {
	r.bucketFile, err = openFile(r.pathPrefix + bucketSuffix)
	if err != nil {
		return err
	}
	r.entryFile, err = openFile(r.pathPrefix + entrySuffix)
	if err != nil {
		return errors.Join(err, r.bucketFile.Close())
	}
	return nil
}

func openRun(fileSystem platform.FileSystem, directory string, info RunInfo) (*sortedRun, error) {
	opened := &sortedRun{RunInfo: info, infoCopy: info, pathPrefix: getPathPrefix(directory, info.Number)}
	err := opened.openFiles(fileSystem.OpenReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	if err := opened.validateSizes(); err != nil {
		return nil, errors.Join(err, opened.closeFiles())
	}
	return opened, nil
}

// validateSizes compares the counts, which bound every later read and merge, with the files.
func (r *sortedRun) validateSizes() error {
	bucketFileBytes, bucketError := r.bucketFile.Size()
	entryFileBytes, entryError := r.entryFile.Size()
	if err := errors.Join(bucketError, entryError); err != nil {
		return err
	}
	if r.BucketCount == 0 || uint64(bucketFileBytes/bucketBytes) != r.BucketCount || uint64(entryFileBytes/entryBytes) != r.EntryCount {
		return fmt.Errorf("%w: run %s has files of %d and %d bytes, expected %d buckets and %d entries",
			platform.ErrCorrupt, r.pathPrefix, bucketFileBytes, entryFileBytes, r.BucketCount, r.EntryCount)
	}
	return nil
}

func (r *sortedRun) closeFiles() error { return errors.Join(r.bucketFile.Close(), r.entryFile.Close()) }

// discardFiles ignores errors, because Open removes files that belong to no committed run.
func (r *sortedRun) discardFiles(fileSystem platform.FileSystem) {
	_ = r.closeFiles()
	_ = fileSystem.RemoveAll(r.pathPrefix + bucketSuffix)
	_ = fileSystem.RemoveAll(r.pathPrefix + entrySuffix)
}

func (r *sortedRun) getPageCount() uint64 {
	return (r.BucketCount + bucketsPerPage - 1) / bucketsPerPage
}

func (r *sortedRun) getChecksumSeed(bucketIndex uint64) uint64 { return r.Number<<40 ^ bucketIndex }

// readBuffers is reusable memory for the reads of one goroutine.
type readBuffers struct {
	buckets []byte
	entries []byte
	// prefetchSum keeps the compiler from removing the loads of prefetchBuckets.
	prefetchSum byte
}

// findMatches appends the run's matches for hashes.
func (r *sortedRun) findMatches(hashes []uint64, matches []Match, buffers *readBuffers) ([]Match, error) {
	if r.RunInfo != r.infoCopy {
		return nil, errDamagedIndex
	}
	r.prefetchBuckets(hashes, buffers)
	for queryIndex, hash := range hashes {
		encodedBucket, err := r.getBucket(scaleHash(hash, r.BucketCount), buffers)
		if err != nil {
			return nil, err
		}
		if !(*bucket)(encodedBucket).mayContain(hash) {
			continue
		}
		buffers.entries, err = r.readEntries(encodedBucket, buffers.entries)
		if err != nil {
			return nil, err
		}
		for encoded := buffers.entries; len(encoded) > 0; encoded = encoded[entryBytes:] {
			if entry := decodeEntry(encoded); entry.hash == hash {
				matches = append(matches, Match{QueryIndex: queryIndex, Sequence: entry.getSequence()})
			}
		}
	}
	return matches, nil
}

// prefetchBuckets loads both cache lines of each cached bucket. No load depends on another, so the processor
// overlaps their cache misses.
func (r *sortedRun) prefetchBuckets(hashes []uint64, buffers *readBuffers) {
	if r.pages == nil {
		return
	}
	var sum byte
	for _, hash := range hashes {
		bucketIndex := scaleHash(hash, r.BucketCount)
		if page := r.pages[bucketIndex/bucketsPerPage]; page != nil {
			offset := bucketIndex % bucketsPerPage * bucketBytes
			sum += page[offset] + page[offset+bucketBytes/2]
		}
	}
	buffers.prefetchSum = sum
}

func (r *sortedRun) getBucket(bucketIndex uint64, buffers *readBuffers) (encoded []byte, err error) {
	if r.pages == nil {
		buffers.buckets, err = r.readBuckets(bucketIndex, 1, buffers.buckets)
		return buffers.buckets, err
	}
	pageIndex := bucketIndex / bucketsPerPage
	if r.pages[pageIndex] == nil {
		r.pages[pageIndex], err = r.readBuckets(pageIndex*bucketsPerPage, bucketsPerPage, nil)
		if err != nil {
			return nil, err
		}
	}
	encoded = r.pages[pageIndex][bucketIndex%bucketsPerPage*bucketBytes:][:bucketBytes]
	if !(*bucket)(encoded).isIntact(r.getChecksumSeed(bucketIndex)) {
		return nil, errDamagedIndex
	}
	return encoded, nil
}

// readPage reads and verifies the buckets of a page and their entries.
func (r *sortedRun) readPage(pageIndex uint64, buffers *readBuffers) (err error) {
	buffers.buckets, err = r.readBuckets(pageIndex*bucketsPerPage, bucketsPerPage, buffers.buckets)
	if err != nil {
		return err
	}
	buffers.entries, err = r.readEntries(buffers.buckets, buffers.entries)
	return err
}

// readBuckets returns up to maxCount verified buckets, or nil after an error.
func (r *sortedRun) readBuckets(firstIndex, maxCount uint64, buffer []byte) ([]byte, error) {
	count := min(maxCount, r.BucketCount-firstIndex)
	buffer, err := r.readRange(r.bucketFile, int64(firstIndex*bucketBytes), int64((firstIndex+count)*bucketBytes), buffer)
	if err != nil {
		return nil, err
	}
	for index := range count {
		if !(*bucket)(buffer[index*bucketBytes:]).isIntact(r.getChecksumSeed(firstIndex + index)) {
			return nil, fmt.Errorf("%w: checksum mismatch in bucket %d of %s", platform.ErrCorrupt, firstIndex+index, r.pathPrefix+bucketSuffix)
		}
	}
	return buffer, nil
}

// readEntries returns the verified entries of consecutive buckets.
func (r *sortedRun) readEntries(buckets, buffer []byte) ([]byte, error) {
	firstOffset, _ := (*bucket)(buckets).getEntryOffsets()
	endOffset := firstOffset
	for remaining := buckets; len(remaining) > 0; remaining = remaining[bucketBytes:] {
		start, end := (*bucket)(remaining).getEntryOffsets()
		if fileBytes := int64(r.EntryCount) * entryBytes; start != endOffset || start < 0 || end < start || end > fileBytes {
			return nil, fmt.Errorf("%w: a bucket of run %s has entries at offsets %d to %d, expected them from %d within %d bytes",
				platform.ErrCorrupt, r.pathPrefix, start, end, endOffset, fileBytes)
		}
		endOffset = end
	}
	buffer, err := r.readRange(r.entryFile, firstOffset, endOffset, buffer)
	if err != nil {
		return nil, err
	}
	for ; len(buckets) > 0; buckets = buckets[bucketBytes:] {
		start, end := (*bucket)(buckets).getEntryOffsets()
		if !(*bucket)(buckets).areEntriesIntact(buffer[start-firstOffset : end-firstOffset]) {
			return nil, fmt.Errorf("%w: checksum mismatch at offset %d of %s", platform.ErrCorrupt, start, r.pathPrefix+entrySuffix)
		}
	}
	return buffer, nil
}

func (r *sortedRun) readRange(file platform.File, start, end int64, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(end-start))[:end-start]
	count, err := file.ReadAt(buffer, start)
	switch {
	case count == len(buffer):
		return buffer, nil
	case errors.Is(err, io.EOF):
		return nil, fmt.Errorf("%w: a file of run %s ends before offset %d", platform.ErrCorrupt, r.pathPrefix, end)
	default:
		return nil, err
	}
}
