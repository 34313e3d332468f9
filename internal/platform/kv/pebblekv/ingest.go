package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxTableInputBytes bounds the keys and values of one ingested table. A table has one filter block, which must be
// small compared with a shard of the block cache.
const maxTableInputBytes = 4 << 20

// WriteSorted writes tables and has Pebble ingest them, which avoids the insertions into a memtable.
func (d *database) WriteSorted(mutations iter.Seq2[[]byte, []byte]) error {
	// Ingest would itself flush an overlapping memtable, but could not report a failure to do so.
	if d.hasUsedMemtable.Load() {
		if err := d.Flush(); err != nil {
			return err
		}
	}
	tables := tableWriter{
		options: d.options, directory: d.directory, writerOptions: d.options.MakeWriterOptions(0, d.db.TableFormat()),
	}
	err := tables.writeTables(mutations)
	if err == nil {
		err = d.db.Ingest(context.Background(), tables.paths)
	}
	if err != nil {
		for _, path := range tables.paths {
			_ = d.options.FS.Remove(path) // Pebble ignores a file that remains, and the next call replaces it.
		}
	}
	return d.tracker.checkResult(err)
}

// tableWriter divides sorted mutations among durable table files.
type tableWriter struct {
	options       *pebble.Options
	writerOptions sstable.WriterOptions
	directory     string
	paths         []string
	// writer is that of the last path, unless that table is finished. inputBytes is the size of its keys and values.
	writer     *sstable.Writer
	inputBytes int
}

func (w *tableWriter) writeTables(mutations iter.Seq2[[]byte, []byte]) error {
	for key, value := range mutations {
		if err := w.addMutation(key, value); err != nil {
			return errors.Join(err, w.finishTable())
		}
	}
	return w.finishTable()
}

func (w *tableWriter) addMutation(key, value []byte) error {
	if w.writer == nil || w.inputBytes >= maxTableInputBytes {
		if err := w.startTable(); err != nil {
			return err
		}
	}
	w.inputBytes += len(key) + len(value)
	if len(value) == 0 {
		return w.writer.Delete(key)
	}
	return w.writer.Set(key, value)
}

func (w *tableWriter) startTable() error {
	if err := w.finishTable(); err != nil {
		return err
	}
	path := filepath.Join(w.directory, fmt.Sprint("ingest-", len(w.paths), tableSuffix))
	file, err := w.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.paths, w.inputBytes = append(w.paths, path), 0
	w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.writerOptions)
	return nil
}

func (w *tableWriter) finishTable() error {
	writer := w.writer
	if writer == nil {
		return nil
	}
	w.writer = nil
	return writer.Close()
}
