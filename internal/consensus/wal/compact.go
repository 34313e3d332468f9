package wal

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
)

// maxSpareFiles bounds the files that are kept for recycling.
const maxSpareFiles = 8

// Compact discards the entries up to and including index, which must be committed, and frees the
// segments that hold no other entries. An index below the first discards nothing; one above the last
// gives raft.ErrUnavailable. After the next Open, the discarded entries of the first remaining segment
// are available again.
func (l *Log) Compact(index uint64) error {
	surplusFiles, err := l.releaseCompactedSegments(index)
	return errors.Join(err, l.removeFiles(surplusFiles))
}

func (l *Log) releaseCompactedSegments(index uint64) (surplusFiles []uint64, err error) {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if l.isClosed {
		return nil, ErrClosed
	}
	count, err := l.discardEntries(index)
	if count == 0 {
		return nil, err
	}
	released, next := l.manifest.segments[:count], l.manifest
	next.segments = next.segments[count:]
	next.base = next.segments[0].previous
	// If this fails, both manifests describe the same log from the first index on.
	if err := l.writeManifestLocked(next); err != nil {
		return nil, err
	}
	return l.releaseSegmentsLocked(released)
}

// discardEntries advances the first index and returns how many leading segments are obsolete. The
// remaining segments must be replayable by themselves, so none of them may replace an entry up to the
// one that precedes them. It requires manifestMutex.
func (l *Log) discardEntries(index uint64) (obsoleteCount int, err error) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	if lastIndex := l.index.getLastIndex(); index > lastIndex {
		return 0, fmt.Errorf("compact log to index %d, the last index is %d: %w", index, lastIndex, raft.ErrUnavailable)
	}
	l.index.discardThrough(max(index, l.index.base.index))
	retainedIndex := uint64(math.MaxUint64)
	for i := len(l.manifest.segments) - 1; i > 0; i-- {
		s := l.manifest.segments[i]
		retainedIndex = min(retainedIndex, s.retainedIndex)
		if s.previous.index <= min(retainedIndex, l.index.base.index) {
			return i, nil
		}
	}
	return 0, nil
}

// Reset durably discards all entries, so that the log continues after a snapshot at index and term.
// The hard state stays, and becomes durable. After an error the log is unchanged and usable, but until
// the next successful Append or Reset, a crash may recover it as reset.
func (l *Log) Reset(index, term uint64) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.isClosed {
		return ErrClosed
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	released, base := l.manifest.segments, entryID{index: index, term: term}
	next := l.manifest
	next.base, next.hardState, next.segments = base, l.hardState, nil
	if err := l.replaceManifestLocked(next); err != nil {
		return err
	}
	l.active = nil
	l.stateMutex.Lock()
	l.index = entryIndex{base: base}
	l.stateMutex.Unlock()
	// The reset has taken effect, so it must not report an error. The next Open finds files that remain.
	surplusFiles, _ := l.releaseSegmentsLocked(released)
	_ = l.removeFiles(surplusFiles)
	return nil
}

// releaseSegmentsLocked closes segments that the durable manifest no longer lists, and returns the
// files that are not kept as spares.
func (l *Log) releaseSegmentsLocked(segments []*segment) (surplusFiles []uint64, err error) {
	for _, s := range segments {
		if !l.keepSpareFileLocked(s.fileNumber) {
			surplusFiles = append(surplusFiles, s.fileNumber)
		}
	}
	return surplusFiles, closeSegments(segments)
}

// RemoveSpareFiles frees the files that are kept for recycling, except the first, which a manifest whose write has failed may list.
func (l *Log) RemoveSpareFiles() error {
	l.manifestMutex.Lock()
	keptCount := min(1, len(l.spareFiles))
	surplusFiles := slices.Clone(l.spareFiles[keptCount:])
	l.spareFiles = l.spareFiles[:keptCount]
	l.manifestMutex.Unlock()
	return l.removeFiles(surplusFiles)
}

func (l *Log) keepSpareFileLocked(fileNumber uint64) bool {
	if len(l.spareFiles) >= maxSpareFiles {
		return false
	}
	l.spareFiles = append(l.spareFiles, fileNumber)
	return true
}

// removeFiles does not sync the directory, because a file that reappears is only a spare.
func (l *Log) removeFiles(fileNumbers []uint64) (err error) {
	for _, fileNumber := range fileNumbers {
		err = errors.Join(err, l.config.FileSystem.RemoveAll(l.getSegmentPath(fileNumber)))
	}
	return err
}
