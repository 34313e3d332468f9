package wal

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// The manifest is a checksummed file of package disk. Its version covers the segments too. Its payload
// consists of little-endian 64-bit integers:
//
//	base index | base term | term | vote | commit | next sequence
//	for each segment: sequence | file number | sector count (0 for the last segment)
const (
	// Version 2 differs only in that the caller compresses the data of entries. A log keeps version 1, which the
	// previous release can open, until it gets such an entry.
	formatVersion        = 2
	manifestName         = "manifest"
	segmentSuffix        = ".segment"
	manifestHeaderBytes  = 6 * 8
	manifestSegmentBytes = 3 * 8
)

// manifest lists the segments of the log. Replacing it is the one atomic step of sealing a segment,
// of Compact and of Reset. A file that it does not list is a spare.
type manifest struct {
	version uint32
	// base is the entry before the first segment.
	base entryID
	// hardState applies if no segment has a record. It is the value at the last rotation or Reset.
	hardState    hardState
	nextSequence uint64
	// segments are in order of sequence. All except the last are sealed: synced and immutable.
	segments []*segment
}

func (m *manifest) encodeFields() []byte {
	data := appendUint64s(nil, m.base.index, m.base.term, m.hardState.term, m.hardState.vote, m.hardState.commit, m.nextSequence)
	for i, s := range m.segments {
		var sectorCount uint64
		if i < len(m.segments)-1 {
			sectorCount = s.sealedSectorCount
		}
		data = appendUint64s(data, s.sequence, s.fileNumber, sectorCount)
	}
	return data
}

func (m *manifest) decodeFields(data []byte) error {
	if len(data) < manifestHeaderBytes || (len(data)-manifestHeaderBytes)%manifestSegmentBytes != 0 {
		return fmt.Errorf("%w: log manifest has the invalid length %d", platform.ErrCorrupt, len(data))
	}
	readUint64s(data, &m.base.index, &m.base.term, &m.hardState.term, &m.hardState.vote, &m.hardState.commit, &m.nextSequence)
	for data = data[manifestHeaderBytes:]; len(data) > 0; data = data[manifestSegmentBytes:] {
		s := &segment{}
		readUint64s(data, &s.sequence, &s.fileNumber, &s.sealedSectorCount)
		m.segments = append(m.segments, s)
	}
	return nil
}

// writeManifestLocked stores next and makes it current. After an error, the disk may hold either one.
func (l *Log) writeManifestLocked(next manifest) error {
	err := disk.WriteChecksummedFile(l.config.FileSystem, l.getManifestPath(), next.version, next.encodeFields())
	if err != nil {
		return fmt.Errorf("write log manifest: %w", err)
	}
	l.manifest = next
	return nil
}

func (l *Log) getManifestPath() string { return filepath.Join(l.config.Directory, manifestName) }

func (l *Log) getSegmentPath(fileNumber uint64) string {
	return filepath.Join(l.config.Directory, fmt.Sprintf("%010d%s", fileNumber, segmentSuffix))
}

func (l *Log) listSegmentFiles() ([]uint64, error) {
	entries, err := l.config.FileSystem.List(l.config.Directory)
	var fileNumbers []uint64
	for _, entry := range entries {
		digits, isSegment := strings.CutSuffix(entry.Name, segmentSuffix)
		if fileNumber, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil {
			fileNumbers = append(fileNumbers, fileNumber)
		}
	}
	return fileNumbers, err
}
