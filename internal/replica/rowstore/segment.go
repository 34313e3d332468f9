package rowstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// A segment has this layout. Integers are little-endian.
//
//	rows | summaries | hashes (8 per row) | footer | size of the footer (4)
//
// The footer is in the format of disk.EncodeChecksummed. It has a footerHeader, the batches, and the end offset of each
// row (4). A batch is a run of rows that a scan reads at once. Its summary, if it has one, is the batch without the
// bodies of its rows; see appendSummary.
const (
	segmentVersion  = 1
	footerSizeBytes = 4
	rowEndBytes     = 4
	hashBytes       = 8
)

type footerHeader struct {
	RowCount, BatchCount uint32
	Hashes               extent
}

type batch struct {
	FirstRow, RowCount uint32
	// Summary has the size zero if the batch has none.
	Rows, Summary extent
}

// extent is a checksummed range of a file.
type extent struct {
	Offset, Size uint32
	Checksum     uint64
}

// Segment is an open file of rows. Its methods are safe for concurrent use. Their errors match platform.ErrCorrupt if
// the file is damaged.
type Segment struct {
	name string
	file platform.File
	// mapping covers the rows, or is nil.
	mapping   platform.Mapping
	fileBytes int64
	hashes    extent
	batches   []batch
	rowEnds   []uint32
}

func formatName(sequence uint64, fileHash xxh3.Uint128) string {
	return disk.FormatHashedName(fmt.Sprintf("%010d", sequence), fileHash, Extension)
}

// GetName returns the name of the file.
func (s *Segment) GetName() string { return s.name }

// GetFileBytes returns the size of the file.
func (s *Segment) GetFileBytes() int { return int(s.fileBytes) }

// GetRowCount returns the number of rows, which is at least 1.
func (s *Segment) GetRowCount() int { return len(s.rowEnds) }

// GetRowOffset returns the size of the rows before rowIndex, which may be GetRowCount.
func (s *Segment) GetRowOffset(rowIndex int) int {
	if rowIndex == 0 {
		return 0
	}
	return int(s.rowEnds[rowIndex-1])
}

// GetRowSize returns the size of one row.
func (s *Segment) GetRowSize(rowIndex int) int {
	return int(s.rowEnds[rowIndex]) - s.GetRowOffset(rowIndex)
}

// GetOffsetMemory returns the memory that GetRowSize reads, for a prefetch.
func (s *Segment) GetOffsetMemory(rowIndex int) []uint32 {
	return s.rowEnds[max(0, rowIndex-1) : rowIndex+1]
}

// ReadRow fills row, which has the length GetRowSize. The caller verifies it with a checksum of its own.
func (s *Segment) ReadRow(rowIndex int, row []byte) error {
	return s.readFully(row, int64(s.GetRowOffset(rowIndex)))
}

// TryReadRow is ReadRow that does not wait for the disk if the file is a platform.NonblockingReader. It reports whether
// it has filled row.
func (s *Segment) TryReadRow(rowIndex int, row []byte) bool {
	if reader, isNonblocking := s.file.(platform.NonblockingReader); isNonblocking {
		return reader.TryReadAt(row, int64(s.GetRowOffset(rowIndex)))
	}
	return s.ReadRow(rowIndex, row) == nil
}

// IsMapped reports whether CopyMappedRow is likely to succeed.
func (s *Segment) IsMapped() bool { return s.mapping != nil && s.mapping.IsUsable() }

// GetMappedMemory returns the memory that CopyMappedRow reads, for prefetch instructions only. It requires IsMapped.
func (s *Segment) GetMappedMemory(rowIndex int) []byte {
	return s.mapping.GetPrefetchRange(s.GetRowOffset(rowIndex), s.GetRowSize(rowIndex))
}

// CopyMappedRow is ReadRow without a system call. It reports whether it has filled row.
func (s *Segment) CopyMappedRow(rowIndex int, row []byte) bool {
	return s.mapping != nil && s.mapping.TryCopy(row, s.GetRowOffset(rowIndex))
}

func (s *Segment) closeFile() error {
	if s.mapping == nil {
		return s.file.Close()
	}
	return errors.Join(s.mapping.Close(), s.file.Close())
}

// Hashes has the hash of each row of a segment. A read into it reuses its memory. The zero value is empty.
type Hashes struct{ encoded []byte }

// Get returns the hash of one row.
func (h *Hashes) Get(rowIndex int) uint64 {
	return binary.LittleEndian.Uint64(h.encoded[rowIndex*hashBytes:])
}

// ReadHashes fills target.
func (s *Segment) ReadHashes(target *Hashes) (err error) {
	if int(s.hashes.Size) != s.GetRowCount()*hashBytes {
		return s.newCorruptionError("it has %d bytes of hashes for %d rows", s.hashes.Size, s.GetRowCount())
	}
	target.encoded, err = s.readExtent(s.hashes, target.encoded)
	return err
}

// Verify reads the whole file, and compares its hash with its name.
func (s *Segment) Verify() error {
	hasher := xxh3.New()
	buffer := make([]byte, min(s.fileBytes, DefaultBatchBytes))
	if _, err := io.CopyBuffer(hasher, io.NewSectionReader(s.file, 0, s.fileBytes), buffer); err != nil {
		return platform.ClassifyReadError(err)
	}
	return disk.CheckHashedName(s.name, hasher.Sum128())
}

func (s *Segment) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: segment %s: %s", platform.ErrCorrupt, s.name, fmt.Sprintf(format, arguments...))
}

func (s *Segment) readFully(buffer []byte, offset int64) error {
	byteCount, err := s.file.ReadAt(buffer, offset)
	switch {
	case byteCount == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return s.newCorruptionError("it ends before offset %d", offset+int64(len(buffer)))
	}
	return platform.ClassifyReadError(err)
}

// readExtent reuses the memory of buffer.
func (s *Segment) readExtent(source extent, buffer []byte) ([]byte, error) {
	if int64(source.Offset)+int64(source.Size) > s.fileBytes {
		return nil, s.newCorruptionError("the extent %+v exceeds its %d bytes", source, s.fileBytes)
	}
	buffer = slices.Grow(buffer[:0], int(source.Size))[:source.Size]
	if err := s.readFully(buffer, int64(source.Offset)); err != nil {
		return nil, err
	}
	if xxh3.Hash(buffer) != source.Checksum {
		return nil, s.newCorruptionError("the %d bytes at offset %d do not match their checksum", source.Size, source.Offset)
	}
	return buffer, nil
}

func (s *Segment) readFooter() (err error) {
	s.fileBytes, err = s.file.Size()
	if err != nil {
		return err
	}
	var encodedSize [footerSizeBytes]byte
	footerEnd := max(0, s.fileBytes-footerSizeBytes)
	if err := s.readFully(encodedSize[:], footerEnd); err != nil {
		return err
	}
	footer := make([]byte, min(footerEnd, int64(binary.LittleEndian.Uint32(encodedSize[:]))))
	if err := s.readFully(footer, footerEnd-int64(len(footer))); err != nil {
		return err
	}
	footer, _, err = disk.DecodeChecksummed(footer, segmentVersion)
	if err != nil {
		return fmt.Errorf("the footer of segment %s: %w", s.name, err)
	}
	var header footerHeader
	reader := bytes.NewReader(footer)
	if binary.Read(reader, binary.LittleEndian, &header) != nil || header.RowCount == 0 ||
		reader.Len() != int(header.BatchCount)*binary.Size(batch{})+int(header.RowCount)*rowEndBytes {
		return s.newCorruptionError("its footer of %d bytes has the header %+v", len(footer), header)
	}
	s.hashes, s.batches, s.rowEnds = header.Hashes, make([]batch, header.BatchCount), make([]uint32, header.RowCount)
	encodedEnds := footer[len(footer)-len(s.rowEnds)*rowEndBytes:]
	for rowIndex := range s.rowEnds {
		s.rowEnds[rowIndex] = binary.LittleEndian.Uint32(encodedEnds[rowIndex*rowEndBytes:])
	}
	return binary.Read(reader, binary.LittleEndian, s.batches)
}
