package hashindex

import (
	"cmp"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// runWriter creates a run from entries in hash order. Its first error is kept in err.
type runWriter struct {
	fileSystem   platform.FileSystem
	run          *sortedRun
	bucketWriter *disk.Writer
	entryWriter  *disk.Writer
	err          error

	bucketIndex    uint64
	bucket         bucket
	bucketEntries  []Entry
	encodedEntries []byte

	// expectedChecksum is the sum of the entries' checksums at their source, which the caller provides.
	// finishRun compares it with writtenChecksum, so that an entry that was damaged in memory enters no run.
	expectedChecksum, writtenChecksum uint32
}

func newRunWriter(
	fileSystem platform.FileSystem, directory string, number, maxEntryCount uint64, packing Bounds,
) (*runWriter, error) {
	created := &sortedRun{
		RunInfo: RunInfo{
			Number: number, BucketCount: maxEntryCount/entriesPerBucket + 1,
			IsPacked: true, Packing: packing, Contents: emptyBounds,
		},
		pathPrefix: getPathPrefix(directory, number),
	}
	created.infoCopy = created.RunInfo
	if err := created.openFiles(fileSystem.Create); err != nil {
		_ = fileSystem.RemoveAll(created.pathPrefix + bucketSuffix)
		return nil, err
	}
	return &runWriter{
		fileSystem:   fileSystem,
		run:          created,
		bucketWriter: disk.NewWriter(created.bucketFile),
		entryWriter:  disk.NewWriter(created.entryFile),
	}, nil
}

func (w *runWriter) addEntries(entries []Entry) {
	if w.run.RunInfo != w.run.infoCopy {
		w.err = errDamagedIndex
		return
	}
	for len(entries) > 0 {
		count := 0
		for count < len(entries) && scaleHash(entries[count].hash, w.run.BucketCount) <= w.bucketIndex {
			count++
		}
		w.bucketEntries, entries = append(w.bucketEntries, entries[:count]...), entries[count:]
		if len(entries) > 0 {
			w.finishBucket()
		}
	}
}

// finishBucket builds the whole filter, because a partial one would have no checksum between the steps of a merge.
func (w *runWriter) finishBucket() {
	w.bucket = bucket{}
	for _, entry := range w.bucketEntries {
		w.bucket.addHash(entry.hash)
	}
	w.encodedEntries = w.run.encodeEntries(w.encodedEntries[:0], w.bucketIndex, w.bucketEntries)
	w.bucket.sealEntries(uint64(w.run.EntryBytes), w.encodedEntries, w.run.getChecksumSeed(w.bucketIndex))
	w.writtenChecksum += sumEntryChecksums(w.bucketEntries)
	w.run.cache.storeBucket(w.bucketIndex, &w.bucket)
	_, bucketError := w.bucketWriter.Write(w.bucket[:])
	_, entryError := w.entryWriter.Write(w.encodedEntries)
	w.err = cmp.Or(w.err, bucketError, entryError)
	contents := emptyBounds.includeEntries(w.bucketEntries)
	for _, info := range [...]*RunInfo{&w.run.RunInfo, &w.run.infoCopy} {
		info.EntryCount += uint64(len(w.bucketEntries))
		info.EntryBytes += int64(len(w.encodedEntries))
		info.Contents = info.Contents.includeBounds(contents)
	}
	w.bucketIndex++
	w.bucketEntries = w.bucketEntries[:0]
}

// finishRun makes the run durable. After an error, the caller discards the run's files.
func (w *runWriter) finishRun() error {
	if w.run.RunInfo != w.run.infoCopy {
		return errDamagedIndex
	}
	for w.bucketIndex < w.run.BucketCount {
		w.finishBucket()
	}
	if w.writtenChecksum != w.expectedChecksum {
		return errDamagedIndex
	}
	if err := cmp.Or(w.err, w.bucketWriter.Sync(), w.entryWriter.Sync()); err != nil {
		return err
	}
	return w.fileSystem.SyncDirectory(filepath.Dir(w.run.pathPrefix))
}
