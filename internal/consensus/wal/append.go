package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Append stores state, unless it is nil or empty, and entries, which replace all entries from their
// first index on. The log keeps entries, so the caller must not modify them. If sync is true, this and
// all earlier calls are durable on return; otherwise they survive a process crash but not a power loss.
//
// An Append is atomic. After an error the log is unchanged and usable. Until a later Append succeeds,
// a crash may still recover the failed one, like an Append that the crash interrupted.
func (l *Log) Append(state *raftpb.HardState, entries []*raftpb.Entry, sync bool) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.isClosed {
		return ErrClosed
	}
	if err := l.validateEntries(entries); err != nil {
		return fmt.Errorf("append to log: %w", err)
	}
	next := l.hardState
	if !raft.IsEmptyHardState(state) {
		next = hardState{term: state.GetTerm(), vote: state.GetVote(), commit: state.GetCommit()}
	}
	if err := l.appendValidated(next, entries, sync); err != nil {
		return fmt.Errorf("append to log: %w", err)
	}
	return nil
}

func (l *Log) validateEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	firstIndex := entries[0].GetIndex()
	for i, entry := range entries {
		if expected := firstIndex + uint64(i); entry.GetIndex() != expected {
			return fmt.Errorf("entries[%d] has index %d, expected %d", i, entry.GetIndex(), expected)
		}
	}
	if length := computeRecordBytes(entries); length > MaxAppendBytes {
		return fmt.Errorf("entries need %d bytes, the limit is %d", length, MaxAppendBytes)
	}
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return l.index.validateAppendIndex(firstIndex)
}

func (l *Log) appendValidated(state hardState, entries []*raftpb.Entry, mustSync bool) error {
	if err := l.repairManifest(); err != nil {
		return err
	}
	if err := l.syncRecoveredTail(); err != nil {
		return err
	}
	if err := l.raiseVersion(entries); err != nil {
		return err
	}
	if len(entries) == 0 && state == l.hardState {
		if mustSync && l.active != nil {
			return l.active.syncRecords()
		}
		return nil
	}
	if l.active == nil || l.active.isFull() {
		if err := l.rotateSegment(); err != nil {
			return err
		}
	}
	s := l.active.segment
	if len(entries) > 0 {
		// This precedes the write, because a crash can recover a record whose Append failed.
		l.limitRetainedIndex(s, entries[0].GetIndex())
	}
	firstSector, err := l.active.appendRecord(state, entries, mustSync)
	if err != nil {
		return err
	}

	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if len(entries) > 0 {
		l.index.discardFrom(entries[0].GetIndex())
	}
	offset := firstSector*sectorPayloadBytes + recordHeaderBytes
	for _, entry := range entries {
		added := location{term: entry.GetTerm(), segment: s, offset: uint32(offset), dataBytes: uint32(len(entry.GetData())), cached: entry}
		l.index.addLocation(added)
		offset = added.getEndOffset()
	}
	l.index.endPosition = s.startPosition + l.active.getEndBytes()
	l.hardState = state
	return nil
}

// limitRetainedIndex records that s may have a record with entries from firstIndex on.
func (l *Log) limitRetainedIndex(s *segment, firstIndex uint64) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	s.retainedIndex = min(s.retainedIndex, firstIndex-1)
}

// beginSegment records that s follows the current end of the log.
func (l *Log) beginSegment(s *segment) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	s.previous = l.index.getID(l.index.getLastIndex())
	s.retainedIndex = s.previous.index
	s.startPosition = l.index.endPosition
}

func (l *Log) repairManifest() error {
	if !l.isManifestUncertain {
		return nil
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	return l.replaceManifestLocked(l.manifest)
}

// raiseVersion precedes the first entry that the previous release would take for damage.
func (l *Log) raiseVersion(entries []*raftpb.Entry) (err error) {
	if l.hasLatestVersion || !slices.ContainsFunc(entries, IsCompressed) {
		return nil
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if next := l.manifest; next.version < formatVersion {
		next.version = formatVersion
		err = l.replaceManifestLocked(next)
	}
	l.hasLatestVersion = err == nil
	return err
}

// replaceManifestLocked is writeManifestLocked for the holder of appendMutex.
func (l *Log) replaceManifestLocked(next manifest) error {
	err := l.writeManifestLocked(next)
	l.isManifestUncertain = err != nil
	return err
}

// rotateSegment seals the last segment, if any, and starts the next.
func (l *Log) rotateSegment() error {
	var buffer []byte
	if l.active != nil {
		if err := l.active.syncRecords(); err != nil {
			return err
		}
		buffer = l.active.unsynced
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if l.active != nil {
		l.active.segment.sealedSectorCount = uint64(l.active.sectorCount)
	}
	if err := l.ensureSpareFileLocked(); err != nil {
		return err
	}
	s := &segment{sequence: l.manifest.nextSequence, fileNumber: l.spareFiles[0]}
	fileBytes, err := l.openSegment(s)
	if errors.Is(err, fs.ErrNotExist) {
		l.spareFiles = l.spareFiles[1:] // The next attempt uses another file.
	}
	if err == nil {
		l.beginSegment(s)
		next := l.manifest
		next.hardState = l.hardState
		next.nextSequence++
		next.segments = append(slices.Clip(next.segments), s)
		err = l.replaceManifestLocked(next)
	}
	if err != nil {
		return errors.Join(err, closeSegments([]*segment{s}))
	}
	l.spareFiles = l.spareFiles[1:]
	l.active = &segmentWriter{segment: s, targetBytes: l.config.SegmentBytes, alignsToPages: l.config.AlignsToPages, fileBytes: fileBytes, unsynced: buffer}
	return nil
}

// ensureSpareFileLocked creates an empty spare if there is none. Its name is durable before a manifest
// can list it.
func (l *Log) ensureSpareFileLocked() error {
	if len(l.spareFiles) > 0 {
		return nil
	}
	file, err := l.config.FileSystem.Create(l.getSegmentPath(l.manifest.nextSequence))
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), l.config.FileSystem.SyncDirectory(l.config.Directory)); err != nil {
		return err
	}
	l.spareFiles = append(l.spareFiles, l.manifest.nextSequence)
	return nil
}

// openSegment opens the file of s and returns its size.
func (l *Log) openSegment(s *segment) (fileBytes int64, err error) {
	s.path = l.getSegmentPath(s.fileNumber)
	s.file, err = l.config.FileSystem.Open(s.path)
	if err != nil {
		return 0, err
	}
	return s.file.Size()
}
