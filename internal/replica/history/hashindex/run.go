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
	// The following fields are zero in a run of an earlier release.
	IsPacked   bool  `json:"packed,omitempty"`
	EntryBytes int64 `json:"entry_bytes,omitempty"`
	// Packing was chosen before the entries were known. Contents is exact, and determines the Packing of a merged run.
	Packing  Bounds `json:"packing,omitzero"`
	Contents Bounds `json:"contents,omitzero"`
}

func (i *RunInfo) getUnitBytes() int64 {
	if i.IsPacked {
		return 1
	}
	return unpackedEntryBytes
}

func (i *RunInfo) getEntryFileBytes() int64 {
	if i.IsPacked {
		return i.EntryBytes
	}
	return int64(i.EntryCount) * unpackedEntryBytes
}

func (i *RunInfo) getContents() Bounds {
	if i.IsPacked {
		return i.Contents
	}
	return fullBounds
}

// getFilterHash returns the bits of hash that the run's filters were built from.
func (i *RunInfo) getFilterHash(hash uint64) uint64 {
	if i.IsPacked {
		return hash & hashMask
	}
	return hash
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
	// cache is guarded by Index.mutex.
	cache bucketCache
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
	if r.BucketCount == 0 || uint64(bucketFileBytes/bucketBytes) != r.BucketCount ||
		entryFileBytes != r.getEntryFileBytes() || r.EntryCount > uint64(entryFileBytes) {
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
	buckets        []byte
	encodedEntries []byte
	entries        []Entry
}

// readPage reads and verifies the buckets of a page and their entries.
func (r *sortedRun) readPage(pageIndex uint64, buffers *readBuffers) (err error) {
	buffers.buckets, err = r.readBuckets(pageIndex*bucketsPerPage, bucketsPerPage, buffers.buckets)
	if err != nil {
		return err
	}
	buffers.entries = buffers.entries[:0]
	bucketIndex := pageIndex * bucketsPerPage
	return r.readEntries(buffers.buckets, buffers, func(encoded []byte) {
		buffers.entries = r.decodeEntries(buffers.entries, bucketIndex, encoded)
		bucketIndex++
	})
}

// readBuckets returns up to maxCount verified buckets, or nil after an error.
func (r *sortedRun) readBuckets(firstIndex, maxCount uint64, buffer []byte) ([]byte, error) {
	count := min(maxCount, r.BucketCount-firstIndex)
	start := int64(firstIndex * bucketBytes)
	buffer, err := r.readRange(r.bucketFile, start, start+int64(count*bucketBytes), buffer)
	if err != nil {
		return nil, err
	}
	for index := range count {
		if !(*bucket)(buffer[index*bucketBytes:]).isIntact(r.getChecksumSeed(firstIndex + index)) {
			return nil, fmt.Errorf("%w: checksum mismatch in bucket %d of %s",
				platform.ErrCorrupt, firstIndex+index, r.pathPrefix+bucketSuffix)
		}
	}
	return buffer, nil
}

// readEntries calls visit with the verified entries of each of the consecutive buckets.
func (r *sortedRun) readEntries(buckets []byte, buffers *readBuffers, visit func(encoded []byte)) (err error) {
	unitBytes, fileBytes := r.getUnitBytes(), r.getEntryFileBytes()
	firstOffset, _ := (*bucket)(buckets).getEntryOffsets(unitBytes)
	endOffset := firstOffset
	for remaining := buckets; len(remaining) > 0; remaining = remaining[bucketBytes:] {
		start, end := (*bucket)(remaining).getEntryOffsets(unitBytes)
		if start != endOffset || start < 0 || end < start || end > fileBytes {
			return fmt.Errorf(
				"%w: a bucket of run %s has entries at offsets %d to %d, expected them from %d within %d bytes",
				platform.ErrCorrupt, r.pathPrefix, start, end, endOffset, fileBytes)
		}
		endOffset = end
	}
	buffers.encodedEntries, err = r.readRange(r.entryFile, firstOffset, endOffset, buffers.encodedEntries)
	if err != nil {
		return err
	}
	buffers.entries = buffers.entries[:0]
	for ; len(buckets) > 0; buckets = buckets[bucketBytes:] {
		start, end := (*bucket)(buckets).getEntryOffsets(unitBytes)
		encoded := buffers.encodedEntries[start-firstOffset : end-firstOffset]
		if !(*bucket)(buckets).areEntriesIntact(encoded) {
			return fmt.Errorf("%w: checksum mismatch at offset %d of %s",
				platform.ErrCorrupt, start, r.pathPrefix+entrySuffix)
		}
		visit(encoded)
	}
	return nil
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
