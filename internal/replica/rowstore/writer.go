package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// DefaultBatchBytes makes a scan's reads sequential, and lets a batch fit into the processor's cache.
const DefaultBatchBytes = 1 << 20

// Writer writes one segment, whose rows must have less than 2 GiB. Its user must call either Finish or Discard.
type Writer struct {
	// KeepsAllSummaries lets a test make every scan of summaries see zeroed bodies.
	KeepsAllSummaries bool

	store         *Store
	sequence      uint64
	temporaryPath string
	batchBytes    int
	file          platform.File
	output        *disk.Writer
	hasher        *xxh3.Hasher
	writtenBytes  int

	batches []batch
	rowEnds []uint32
	hashes  []byte
	// summaries has an element for each batch, which is nil if the batch has no summary.
	summaries [][]byte
	// These describe the open batch.
	firstRow      int
	rows, summary []byte
}

// Create begins a segment. A batch ends with the row that gives it batchBytes.
func (s *Store) Create(batchBytes int) (*Writer, error) {
	s.mutex.Lock()
	s.lastSequence++
	w := &Writer{store: s, sequence: s.lastSequence, batchBytes: batchBytes, hasher: xxh3.New()}
	s.mutex.Unlock()
	w.temporaryPath = filepath.Join(s.directory, fmt.Sprint(w.sequence, disk.TemporarySuffix))
	err := s.fileSystem.MakeDirectories(s.directory)
	if err == nil {
		w.file, err = s.fileSystem.Create(w.temporaryPath)
	}
	if err != nil {
		return nil, err
	}
	w.output = disk.NewWriter(w.file)
	return w, nil
}

// Add appends a copy of row. Finish reports a failed write.
func (w *Writer) Add(row []byte, hash uint64, bodies Bodies) {
	w.rows, w.summary = append(w.rows, row...), appendSummary(w.summary, row, bodies)
	w.rowEnds, w.hashes = append(w.rowEnds, uint32(w.GetRowBytes())), binary.LittleEndian.AppendUint64(w.hashes, hash)
	if len(w.rows) >= w.batchBytes {
		w.endBatch()
	}
}

// GetRowCount returns the number of added rows.
func (w *Writer) GetRowCount() int { return len(w.rowEnds) }

// GetRowBytes returns the size of the added rows.
func (w *Writer) GetRowBytes() int { return w.writtenBytes + len(w.rows) }

func (w *Writer) writeExtent(content []byte) extent {
	written := extent{uint32(w.writtenBytes), uint32(len(content)), xxh3.Hash(content)}
	_, _ = w.output.Write(content) // Sync repeats the error.
	_, _ = w.hasher.Write(content)
	w.writtenBytes += len(content)
	return written
}

// endBatch keeps the summary only if it halves the reads of a scan.
func (w *Writer) endBatch() {
	w.batches = append(w.batches, batch{FirstRow: uint32(w.firstRow), RowCount: uint32(len(w.rowEnds) - w.firstRow), Rows: w.writeExtent(w.rows)})
	var summary []byte
	if w.KeepsAllSummaries || 2*len(w.summary) <= len(w.rows) {
		summary = append(summary, w.summary...)
	}
	w.summaries, w.firstRow, w.rows, w.summary = append(w.summaries, summary), len(w.rowEnds), w.rows[:0], w.summary[:0]
}

// Finish syncs and opens the segment, which must have a row.
func (w *Writer) Finish() (*Segment, error) {
	if w.firstRow < len(w.rowEnds) {
		w.endBatch()
	}
	for i, summary := range w.summaries {
		w.batches[i].Summary = w.writeExtent(summary)
	}
	var footer []byte
	header := footerHeader{uint32(len(w.rowEnds)), uint32(len(w.batches)), w.writeExtent(w.hashes)}
	for _, part := range []any{header, w.batches, w.rowEnds} {
		footer, _ = binary.Append(footer, binary.LittleEndian, part) // Each part has a fixed size.
	}
	footer = disk.EncodeChecksummed(segmentVersion, footer)
	w.writeExtent(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))))

	name, fileSystem := formatName(w.sequence, w.hasher.Sum128()), w.store.fileSystem
	path := filepath.Join(w.store.directory, name)
	err := errors.Join(w.output.Sync(), w.file.Close())
	if err == nil {
		err = fileSystem.Rename(w.temporaryPath, path)
	}
	if err != nil {
		return nil, errors.Join(err, fileSystem.RemoveAll(w.temporaryPath))
	}
	segment, err := w.store.Open(name)
	if err != nil {
		return nil, errors.Join(err, fileSystem.RemoveAll(path))
	}
	return segment, nil
}

// Discard deletes the unfinished segment.
func (w *Writer) Discard() error {
	return errors.Join(w.file.Close(), w.store.fileSystem.RemoveAll(w.temporaryPath))
}
