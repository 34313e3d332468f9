package wal

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
)

// maxReadGapBytes is the largest distance between two entries that one read spans.
const maxReadGapBytes = 64 << 10

var errSegmentReleased = errors.New("the segment is no longer part of the log")

// segment is one use of a segment file.
type segment struct {
	sequence uint64
	// fileNumber is the sequence of the first segment that used the file.
	fileNumber uint64
	path       string
	file       platform.File
	// previous was the last entry of the log when this segment began.
	previous entryID
	// startPosition is the size of all earlier segments since Open.
	startPosition int64

	// sealedSectorCount is guarded by Log.manifestMutex.
	sealedSectorCount uint64
	// retainedIndex is the highest index up to previous.index that no record of this segment replaces.
	// It is guarded by Log.stateMutex.
	retainedIndex uint64
	isReleased    atomic.Bool
}

func (s *segment) newCorruptionError(sectorNumber int64, problem string) error {
	return fmt.Errorf("%w: %s at offset %d: %s", platform.ErrCorrupt, s.path, sectorNumber*sectorBytes, problem)
}

// readSectors reads and verifies the sectors with numbers in [first, end).
func (s *segment) readSectors(first, end int64) ([]byte, error) {
	sectors := make([]byte, (end-first)*sectorBytes)
	byteCount, err := s.file.ReadAt(sectors, first*sectorBytes)
	if err != nil && err != io.EOF {
		return nil, err
	}
	for number := first; number < end; number++ {
		if !isValidSector(sectors[(number-first)*sectorBytes:byteCount], s.sequence, number) {
			return nil, s.newCorruptionError(number, "sector is missing or has a wrong checksum")
		}
	}
	return sectors, nil
}

// readEntries fills entries from the disk, with one read for each run of adjacent locations.
func readEntries(entries []*raftpb.Entry, firstIndex uint64, locations []location) error {
	for start, end := 0, 0; start < len(locations); start = end {
		s := locations[start].segment
		for end = start + 1; end < len(locations); end++ {
			if locations[end].segment != s || int64(locations[end].offset)-locations[end-1].getEndOffset() > maxReadGapBytes {
				break
			}
		}
		firstSector := int64(locations[start].offset) / sectorPayloadBytes
		sectors, err := s.readSectors(firstSector, countSectors(locations[end-1].getEndOffset()))
		if err != nil && s.isReleased.Load() {
			return errSegmentReleased
		}
		if err != nil {
			return err
		}
		payloads, origin := extractPayloads(sectors), firstSector*sectorPayloadBytes
		for i := start; i < end; i++ {
			data := payloads[int64(locations[i].offset)-origin : locations[i].getEndOffset()-origin]
			entries[i] = decodeEntry(data, firstIndex+uint64(i))
		}
	}
	return nil
}

// closeSegments requires that no location in the index refers to segments, or that the log is closed.
func closeSegments(segments []*segment) error {
	var err error
	for _, s := range segments {
		if s.file != nil && !s.isReleased.Swap(true) {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}
