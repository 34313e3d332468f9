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
}

func newRunWriter(fileSystem platform.FileSystem, directory string, number, maxEntryCount uint64) (*runWriter, error) {
	created := &sortedRun{
		RunInfo:    RunInfo{Number: number, BucketCount: maxEntryCount/entriesPerBucket + 1},
		pathPrefix: getPathPrefix(directory, number),
	}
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
	w.bucket.addHash(entry.hash)
	w.bucketEntries = appendEntry(w.bucketEntries, entry)
}

func (w *runWriter) finishBucket() {
	w.bucket.sealEntries(w.run.EntryCount, w.bucketEntries, w.run.getChecksumSeed(w.bucketIndex))
	_, bucketError := w.bucketWriter.Write(w.bucket[:])
	_, entryError := w.entryWriter.Write(w.bucketEntries)
	w.err = cmp.Or(w.err, bucketError, entryError)
	w.run.EntryCount += uint64(len(w.bucketEntries) / entryBytes)
	w.bucketIndex++
	w.bucket, w.bucketEntries = bucket{}, w.bucketEntries[:0]
}

// finishRun makes the run durable. After an error, the caller discards the run's files.
func (w *runWriter) finishRun() error {
	for w.bucketIndex < w.run.BucketCount {
		w.finishBucket()
	}
	if err := cmp.Or(w.bucketWriter.Sync(), w.entryWriter.Sync()); err != nil {
		return err
	}
	return w.fileSystem.SyncDirectory(filepath.Dir(w.run.pathPrefix))
}
