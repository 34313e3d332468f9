package pagelog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// Locators are read and cached in chunks of about 4 KiB. The cache covers 100,000 pages.
	locatorsPerChunk    = 100
	maxCachedChunkCount = 1024
	// maxRetainedBytes bounds the buffer that a Reader keeps after ReleasePage.
	maxRetainedBytes = 1 << 20
)

// ErrNotFound is the error for a sequence whose page was never appended or has been retired.
var ErrNotFound = errors.New("no page covers the sequence")

// Reader reads the pages of a log for one goroutine at a time. It never waits for the writer's I/O.
type Reader struct {
	log    *Log
	buffer []byte
	// chunks may hold only a prefix of a segment's last chunk.
	chunks map[chunkKey][]byte
}

type chunkKey struct{ segmentNumber, chunkIndex uint64 }

// NewReader returns a Reader with an empty cache.
func NewReader(log *Log) *Reader { return &Reader{log: log, chunks: map[chunkKey][]byte{}} }

// ReadPage returns the verified page that covers sequence. Its data is valid until the next call.
func (r *Reader) ReadPage(sequence uint64) (Page, error) {
	page, err := r.tryReadPage(sequence)
	if err == nil || err == ErrNotFound {
		return page, err
	}
	// Neither a segment that was removed during the read nor damage to the cache means that the disk is corrupt.
	clear(r.chunks)
	return r.tryReadPage(sequence)
}

// ReleasePage states that the latest page is no longer used.
func (r *Reader) ReleasePage() {
	if cap(r.buffer) > maxRetainedBytes {
		r.buffer = nil
	}
}

func (r *Reader) tryReadPage(sequence uint64) (Page, error) {
	s, info := r.log.findSegment(sequence)
	if s == nil {
		return Page{}, ErrNotFound
	}
	located, err := r.findLocator(s, info, sequence)
	if err != nil {
		return Page{}, err
	}
	offset, length := located.getExtent()
	if fileBytes := uint64(info.PageBytes); offset > fileBytes || length > fileBytes-offset {
		return Page{}, fmt.Errorf("%w: %s locates %d bytes at offset %d, expected them within %d bytes",
			platform.ErrCorrupt, s.locators.path, length, offset, fileBytes)
	}
	r.buffer = slices.Grow(r.buffer[:0], int(length))[:length]
	if err := s.pages.readRange(r.buffer, int64(offset)); err != nil {
		return Page{}, err
	}
	if !located.isPageIntact(r.buffer, r.log.checksumSeed) {
		return Page{}, fmt.Errorf("%w: checksum mismatch at offset %d of %s", platform.ErrCorrupt, offset, s.pages.path)
	}
	first, last := located.getSequences()
	return Page{First: first, Last: last, Data: r.buffer}, nil
}

// findLocator uses locators that it cannot verify. A damaged one makes either the search or the page's checksum fail.
func (r *Reader) findLocator(s *segment, info SegmentInfo, sequence uint64) (*locator, error) {
	for low, high := uint64(0), uint64(info.PageCount); low < high; {
		middle := (low + high) / 2
		located, err := r.readLocator(s, info, middle)
		if err != nil {
			return nil, err
		}
		switch first, last := located.getSequences(); {
		case first <= sequence && sequence <= last:
			return located, nil
		case (sequence > last) != info.IsDescending:
			low = middle + 1
		default:
			high = middle
		}
	}
	return nil, fmt.Errorf("%w: %s has no locator for sequence %d", platform.ErrCorrupt, s.locators.path, sequence)
}

func (r *Reader) readLocator(s *segment, info SegmentInfo, pageIndex uint64) (*locator, error) {
	key, indexInChunk := chunkKey{info.Number, pageIndex / locatorsPerChunk}, pageIndex%locatorsPerChunk
	chunk := r.chunks[key]
	if uint64(len(chunk)) <= indexInChunk*locatorBytes {
		firstIndex := pageIndex - indexInChunk
		chunk = make([]byte, min(locatorsPerChunk, uint64(info.PageCount)-firstIndex)*locatorBytes)
		if err := s.locators.readRange(chunk, int64(firstIndex*locatorBytes)); err != nil {
			return nil, err
		}
		if len(r.chunks) >= maxCachedChunkCount {
			clear(r.chunks)
		}
		r.chunks[key] = chunk
	}
	return (*locator)(chunk[indexInChunk*locatorBytes:]), nil
}
