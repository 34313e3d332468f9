package wal

// Open writes the last records again, because a failed sync may have left them in the page cache only. They may equally
// be synced and acknowledged, and a power loss can destroy each page that is being written. So a durable copy of those
// pages exists for the duration of that write.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// The tail copy is a checksummed file of package disk: number of the first sector (8, little-endian) | sectors
const (
	tailCopyName        = "tail_copy"
	tailCopyVersion     = 1
	tailCopyHeaderBytes = 8
)

func (l *Log) getTailCopyPath() string { return filepath.Join(l.config.Directory, tailCopyName) }

// HasUnsyncedRecoveredTail reports whether Open lacked the space to make the last records durable. The next Append that
// succeeds does that.
func (l *Log) HasUnsyncedRecoveredTail() bool {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return l.active != nil && l.active.hasRecoveredTail
}

// syncRecoveredTail makes the records of the active segment durable, and removes what follows them.
func (l *Log) syncRecoveredTail() error {
	if l.active == nil || !l.active.hasRecoveredTail {
		return nil
	}
	const sectorsPerPage = pageBytes / sectorBytes
	firstSector := l.active.getSyncedCount() / sectorsPerPage * sectorsPerPage
	sectors, err := l.active.segment.readSectors(firstSector, l.active.sectorCount)
	if err == nil && len(sectors) > 0 {
		payload := append(appendUint64s(nil, uint64(firstSector)), sectors...)
		err = disk.WriteChecksummedFile(l.config.FileSystem, l.getTailCopyPath(), tailCopyVersion, payload)
	}
	if err != nil {
		return err
	}
	if err := l.active.syncRecords(); err != nil {
		return err
	}
	if err := l.config.FileSystem.RemoveAll(l.getTailCopyPath()); err != nil {
		return err
	}
	err = l.config.FileSystem.SyncDirectory(l.config.Directory)
	l.active.hasRecoveredTail = err != nil
	return err
}

// restoreTailCopy undoes the damage of an interrupted syncRecoveredTail to s, which is the last segment. It ignores a
// copy that is obsolete because an earlier release, which does not know the file, has continued the log.
func (l *Log) restoreTailCopy(s *segment) error {
	payload, _, err := disk.ReadChecksummedFile(l.config.FileSystem, l.getTailCopyPath(), tailCopyVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(payload)%sectorBytes != tailCopyHeaderBytes:
		return fmt.Errorf("%w: %s has the invalid length %d", platform.ErrCorrupt, l.getTailCopyPath(), len(payload))
	}
	firstSector, sectors := int64(binary.LittleEndian.Uint64(payload)), payload[tailCopyHeaderBytes:]
	stored := make([]byte, len(sectors))
	if _, err := s.file.ReadAt(stored, firstSector*sectorBytes); err != nil && err != io.EOF {
		return err
	}
	for offset := 0; offset < len(sectors); offset += sectorBytes {
		number := firstSector + int64(offset/sectorBytes)
		copiedSector, storedSector := sectors[offset:][:sectorBytes], stored[offset:][:sectorBytes]
		if !isValidSector(copiedSector, s.sequence, number) ||
			isValidSector(storedSector, s.sequence, number) && !bytes.Equal(storedSector, copiedSector) {
			return nil
		}
	}
	if _, err := s.file.WriteAt(sectors, firstSector*sectorBytes); err != nil {
		return err
	}
	return s.file.Sync()
}
