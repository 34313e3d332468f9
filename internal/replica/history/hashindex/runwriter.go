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

	bucketIndex   uint64
	bucket        bucket
	bucketEntries []byte

	// expectedChecksum is the sum of the entries' checksums at their source, which the caller provides.
	// finishRun compares it with writtenChecksum, so that an entry that was damaged in memory enters no run.
	expectedChecksum, writtenChecksum uint32
}

func newRunWriter(fileSystem platform.FileSystem, directory string, number, maxEntryCount uint64) (*runWriter, error) {
	created := &sortedRun{
		RunInfo:    RunInfo{Number: number, BucketCount: maxEntryCount/entriesPerBucket + 1},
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

func (w *runWriter) addEntry(entry Entry) {
	for bucketIndex := scaleHash(entry.hash, w.run.BucketCount); w.bucketIndex < bucketIndex; {
		w.finishBucket()
	}
	w.bucketEntries = appendEntry(w.bucketEntries, entry)
}

// finishBucket builds the whole filter, because a partial one would have no checksum between the steps of a merge.
func (w *runWriter) finishBucket() {
	w.bucket = bucket{}
	for encoded := w.bucketEntries; len(encoded) > 0; encoded = encoded[entryBytes:] {
		w.bucket.addHash(decodeEntry(encoded).hash)
	}
	w.bucket.sealEntries(w.run.EntryCount, w.bucketEntries, w.run.getChecksumSeed(w.bucketIndex))
	w.writtenChecksum += sumEntryChecksums(w.bucketEntries)
	_, bucketError := w.bucketWriter.Write(w.bucket[:])
	_, entryError := w.entryWriter.Write(w.bucketEntries)
	w.err = cmp.Or(w.err, bucketError, entryError)
	w.run.EntryCount += uint64(len(w.bucketEntries) / entryBytes)
	w.run.infoCopy.EntryCount += uint64(len(w.bucketEntries) / entryBytes)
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
	if err := cmp.Or(w.bucketWriter.Sync(), w.entryWriter.Sync()); err != nil {
		return err
	}
	return w.fileSystem.SyncDirectory(filepath.Dir(w.run.pathPrefix))
}
