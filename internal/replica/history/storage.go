package history

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
	"github.com/gendry-freight/reprise/internal/replica/history/pagelog"
)

// maxRetainedBuilderBytes is the size of a write after which the pageBuilder's buffers are not kept.
const maxRetainedBuilderBytes = 8 * maxWriteBytes

// storage is the blocking layer under a Store. Jobs of any queue read blocks and use the index; the
// methods that write and the fields below are confined to platform.QueueHistory.
type storage struct {
	fileSystem   platform.FileSystem
	manifestPath string
	logs         partLogs
	index        *hashindex.Index
	// droppedSequence is the last block of which retention may have deleted a part.
	droppedSequence atomic.Uint64

	maxUnflushedEntryCount int
	ranges                 rangeSet
	latestTime             int64
	// builder is nil if it has to be created.
	builder *pageBuilder
}

// encodedBlock is an encoded historypb.Block. It is immutable.
type encodedBlock struct {
	sequence uint64
	encoded  []byte
	checksum uint64
}

func newEncodedBlock(sequence uint64, encoded []byte) encodedBlock {
	return encodedBlock{sequence, encoded, xxh3.Hash(encoded)}
}

// verifyChecksum precedes every use of encoded. No state hash covers a block in memory.
func (b encodedBlock) verifyChecksum() error {
	if xxh3.Hash(b.encoded) != b.checksum {
		return fmt.Errorf("%w: history block %d does not match its checksum", platform.ErrDamagedMemory, b.sequence)
	}
	return nil
}

func openStorage(config Config) (*storage, cursors, error) {
	s := &storage{
		fileSystem:             config.FileSystem,
		manifestPath:           filepath.Join(config.Directory, "manifest"),
		maxUnflushedEntryCount: config.MaxUnflushedEntryCount,
	}
	progress, err := s.openFiles(config)
	if err != nil {
		return nil, progress, errors.Join(err, s.closeFiles())
	}
	return s, progress, nil
}

func (s *storage) openFiles(config Config) (cursors, error) {
	pageDirectory := filepath.Join(config.Directory, "pages")
	if err := disk.MakeDirectoriesDurably(s.fileSystem, pageDirectory); err != nil {
		return cursors{}, err
	}
	stored, err := readManifest(s.fileSystem, s.manifestPath)
	if err != nil {
		return cursors{}, err
	}
	s.ranges, s.latestTime = stored.Ranges, stored.LatestTime
	s.droppedSequence.Store(stored.RetentionSequence)
	for p := range partCount {
		s.logs[p], err = pagelog.Open(s.fileSystem, pageDirectory, partNames[p], stored.Segments[p])
		if err != nil {
			return cursors{}, err
		}
	}
	s.index, err = hashindex.Open(s.fileSystem, filepath.Join(config.Directory, "index"), stored.Runs)
	if err != nil {
		return cursors{}, err
	}
	// This detects files that are older than the manifest.
	blocks := s.newDiskView(stored.expiry)
	for _, r := range s.ranges {
		if err := blocks.verifyHash(r.Last, r.LastHash); err != nil {
			return cursors{}, err
		}
	}
	return stored.cursors, nil
}

func (s *storage) newPageReader() *pageReader { return newPageReader(&s.logs, &s.droppedSequence) }

// newDiskView returns a view of the written blocks that bypasses the tail and every cache.
func (s *storage) newDiskView(expired expiry) blockView {
	return blockView{queueReader: queueReader{pages: s.newPageReader()}, storage: s, expiry: expired}
}

// writeBlocks stores and indexes the blocks that are not in s.ranges: all of them or, after an error, none.
// blocks is in ascending order.
func (s *storage) writeBlocks(blocks []encodedBlock, retention time.Duration) error {
	isStored := func(block encodedBlock) bool { return s.ranges.containsBlock(block.sequence) }
	blocks = slices.DeleteFunc(slices.Clone(blocks), isStored)
	if len(blocks) == 0 {
		return nil
	}
	built, headers, err := s.buildPages(blocks)
	if err != nil {
		return err
	}
	ranges, latestTime := slices.Clone(s.ranges), s.latestTime
	for _, header := range headers {
		if err := ranges.addBlock(header.sequence, header.previousHash, header.hash); err != nil {
			return err
		}
		latestTime = max(latestTime, header.time)
	}
	// A backfill proceeds downwards, and its pages share a segment only if all are appended in that order.
	if s.ranges.containsBlock(blocks[len(blocks)-1].sequence + 1) {
		slices.Reverse(built.pages)
	}
	s.ranges, s.latestTime = ranges, latestTime
	// A query reads the block of every match, so the pages come first.
	s.appendPages(built, retention)
	s.index.Add(built.entries)
	return nil
}

// buildPages does everything that can fail before appendPages. The logs are flushed first, so that a failing disk
// bounds their memory. The result is valid until the next call.
func (s *storage) buildPages(blocks []encodedBlock) (*pageBuilder, []blockHeader, error) {
	for _, log := range s.logs {
		if err := log.FlushIfFull(); err != nil {
			return nil, nil, err
		}
	}
	builder, headers, totalBytes := s.builder, make([]blockHeader, len(blocks)), 0
	if builder == nil {
		builder = &pageBuilder{}
	}
	s.builder = nil
	builder.clearOutput()
	for index, block := range blocks {
		err := block.verifyChecksum()
		if err == nil {
			headers[index], err = builder.addBlock(block.sequence, block.encoded)
		}
		if err != nil {
			return nil, nil, err
		}
		totalBytes += len(block.encoded)
	}
	builder.finishPage()
	if totalBytes <= maxRetainedBuilderBytes {
		s.builder = builder
	}
	return builder, headers, nil
}

func (s *storage) appendPages(built *pageBuilder, retention time.Duration) {
	for _, pages := range built.pages {
		for p, page := range pages {
			lifetime := s.latestTime - page.Time
			if part(p) == partReceipts { // Receipts can outlive the retention by far.
				lifetime = max(lifetime, page.ExpiryTime-page.Time)
			}
			s.logs[p].AppendPage(page, getMaxSegmentSpan(part(p), retention, lifetime))
		}
	}
}

func (s *storage) isIndexFull() bool { return s.index.GetUnflushedCount() >= s.maxUnflushedEntryCount }

// commitManifest makes every written block durable, and then deletes what has expired.
func (s *storage) commitManifest(progress cursors) (err error) {
	if len(s.ranges) == 0 {
		return nil
	}
	// A reader that misses a segment must already find its block in droppedSequence.
	s.droppedSequence.Store(progress.RetentionSequence)
	stored := manifest{Ranges: s.ranges, LatestTime: s.latestTime, cursors: progress}
	for p, log := range s.logs {
		log.RetireSegments(func(info pagelog.SegmentInfo) bool { return progress.coversSegment(part(p), info) })
		stored.Segments[p], err = log.Sync()
		if err != nil {
			return err
		}
	}
	err = s.index.Commit(func(runs []hashindex.RunInfo) error {
		stored.Runs = runs
		return writeManifest(s.fileSystem, s.manifestPath, stored)
	})
	if err != nil {
		return err
	}
	for _, log := range s.logs {
		log.RemoveRetired()
	}
	return nil
}

// storageStatus is a copy of the fields of storage that the loop needs.
type storageStatus struct {
	// ranges is never modified in place.
	ranges     rangeSet
	latestTime int64
}

func (s *storage) getStatus() storageStatus {
	return storageStatus{ranges: slices.Clone(s.ranges), latestTime: s.latestTime}
}

// closeFiles closes whatever openFiles has opened.
func (s *storage) closeFiles() (err error) {
	if s.index != nil {
		err = s.index.Close()
	}
	for _, log := range s.logs {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}
