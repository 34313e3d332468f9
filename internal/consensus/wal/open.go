package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// Open creates a log with first index 1, or verifies and recovers an existing one. What it recovers is
// durable on return, unless config.AllowsUnsyncedTail applies.
//
// It drops an incomplete tail unless a later write proves that the tail had been synced. For any other
// damage the error matches platform.ErrCorrupt, and for a newer format platform.ErrUnsupportedFormat;
// in both cases the files are unchanged.
func Open(config Config) (*Log, error) {
	if config.SegmentBytes < 0 || config.SegmentBytes > MaxSegmentBytes {
		return nil, fmt.Errorf("open log: SegmentBytes is %d, expected 0 to %d", config.SegmentBytes, MaxSegmentBytes)
	}
	if config.SegmentBytes == 0 {
		config.SegmentBytes, config.AlignsToPages = DefaultSegmentBytes, true
		if config.DiskBytes > 0 {
			config.SegmentBytes = min(DefaultSegmentBytes, max(minDefaultSegmentBytes, roundUpToPage(config.DiskBytes/minSegmentCount)))
		}
	}
	l := &Log{config: config}
	if err := l.loadSegments(); err != nil {
		_ = closeSegments(l.manifest.segments)
		return nil, fmt.Errorf("open log %s: %w", config.Directory, err)
	}
	return l, nil
}

// loadSegments has exclusive access to l, and so needs no mutex.
func (l *Log) loadSegments() error {
	if err := disk.MakeDirectoriesDurably(l.config.FileSystem, l.config.Directory); err != nil {
		return err
	}
	fileNumbers, err := l.listSegmentFiles()
	if err != nil {
		return err
	}
	data, version, err := disk.ReadChecksummedFile(l.config.FileSystem, l.getManifestPath(), formatVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist) && len(fileNumbers) > 0:
		return fmt.Errorf("%w: %d segment files have no manifest", platform.ErrCorrupt, len(fileNumbers))
	case errors.Is(err, fs.ErrNotExist):
		return l.writeManifestLocked(manifest{version: 1, nextSequence: 1}) // See raiseVersion.
	case err != nil:
		return err
	}
	l.manifest.version = version
	if err := l.manifest.decodeFields(data); err != nil {
		return err
	}
	l.index.base, l.hardState = l.manifest.base, l.manifest.hardState
	for i, s := range l.manifest.segments {
		if err := l.replaySegment(s, i < len(l.manifest.segments)-1); err != nil {
			return err
		}
	}

	// The previous process may have left the manifest's name and the tail in the page cache only.
	if err := l.config.FileSystem.SyncDirectory(l.config.Directory); err != nil {
		return err
	}
	err = l.syncRecoveredTail()
	isDeferred := l.config.AllowsUnsyncedTail && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT))
	if err != nil && !isDeferred {
		return err
	}
	return l.removeFiles(slices.DeleteFunc(fileNumbers, func(fileNumber uint64) bool {
		isListed := slices.ContainsFunc(l.manifest.segments, func(s *segment) bool { return s.fileNumber == fileNumber })
		return isListed || l.keepSpareFileLocked(fileNumber)
	}))
}

// replaySegment adds the records of s to the index. The last segment becomes the active one.
func (l *Log) replaySegment(s *segment, isSealed bool) error {
	fileBytes, err := l.openSegment(s)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: segment %s is missing", platform.ErrCorrupt, s.path)
	}
	if err == nil && !isSealed {
		if err := l.restoreTailCopy(s); err != nil {
			return err
		}
		fileBytes, err = s.file.Size()
	}
	if err != nil {
		return err
	}
	l.beginSegment(s)
	scanner := segmentScanner{segment: s, sectorLimit: fileBytes / sectorBytes}
	if isSealed {
		scanner.sectorLimit = int64(min(uint64(scanner.sectorLimit), s.sealedSectorCount))
	}
	if err := l.replayRecords(&scanner); err != nil {
		return err
	}
	sectorCount := scanner.recordEnd
	l.index.endPosition += sectorCount * sectorBytes
	if isSealed {
		if uint64(sectorCount) != s.sealedSectorCount {
			return s.newCorruptionError(sectorCount, "invalid record in a sealed segment")
		}
		return nil
	}

	if err := scanner.scanRemainingSectors(); err != nil {
		return err
	}
	if scanner.syncedCount > sectorCount {
		return s.newCorruptionError(sectorCount, fmt.Sprintf("invalid record, although the segment was synced to offset %d", scanner.syncedCount*sectorBytes))
	}
	unsynced, err := s.readSectors(scanner.syncedCount, sectorCount)
	l.active = &segmentWriter{segment: s, targetBytes: l.config.SegmentBytes, alignsToPages: l.config.AlignsToPages, sectorCount: sectorCount, unsynced: unsynced, needsRepair: true, hasRecoveredTail: true}
	return err
}

// replayRecords applies records until the first incomplete one.
func (l *Log) replayRecords(scanner *segmentScanner) error {
	s := scanner.segment
	var decoded record
	for {
		firstSector := scanner.recordEnd
		data, isComplete, err := scanner.scanRecord()
		if !isComplete {
			return err
		}
		if err := decoded.decodeFields(data); err != nil {
			return s.newCorruptionError(firstSector, err.Error())
		}
		if len(decoded.locations) > 0 {
			if err := l.index.validateAppendIndex(decoded.firstIndex); err != nil {
				return s.newCorruptionError(firstSector, err.Error())
			}
			l.limitRetainedIndex(s, decoded.firstIndex)
			l.index.discardFrom(decoded.firstIndex)
		}
		for _, entry := range decoded.locations {
			entry.segment = s
			entry.offset += uint32(firstSector * sectorPayloadBytes)
			l.index.addLocation(entry)
		}
		l.hardState = decoded.hardState
	}
}
