// Package wal stores a replica's Raft log and hard state.
//
// A log is a directory with a manifest (manifest.go) and segment files. A segment is a sequence of
// checksummed sectors (sector.go) that carry one record (record.go) per Append. The package starts no
// goroutine and uses no clock or random source.
package wal

import (
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// DefaultSegmentBytes applies if Config.SegmentBytes is 0.
	DefaultSegmentBytes = 64 << 20
	// A file system has room for minSegmentCount segments of the default size, down to minDefaultSegmentBytes.
	minSegmentCount        = 64
	minDefaultSegmentBytes = 1 << 20
	// MaxSegmentBytes limits Config.SegmentBytes, and MaxAppendBytes the record of one Append.
	// Together they keep offsets in a segment below 4 GiB.
	MaxSegmentBytes = 1 << 30
	MaxAppendBytes  = 1 << 30
)

// ErrClosed is returned by operations on a closed Log.
var ErrClosed = errors.New("the log is closed")

// Config holds the parameters of Open.
type Config struct {
	FileSystem platform.FileSystem
	// Directory belongs to the log alone. Open creates it if necessary.
	Directory string
	// SegmentBytes is the size at which a segment is sealed. Its last record may end beyond that size.
	SegmentBytes int64
	// DiskBytes, unless it is zero, is the size of the file system. A small one lowers the default SegmentBytes.
	DiskBytes int64
	// AlignsToPages keeps an Append from modifying a page of 4 KiB that holds a synced record, since a power loss can
	// destroy all of a physical sector that is being written. The default SegmentBytes implies it.
	AlignsToPages bool
	// AllowsUnsyncedTail lets Open succeed on a full disk. The caller must then check HasUnsyncedRecoveredTail.
	AllowsUnsyncedTail bool
}

// Log is a durable Raft log. One goroutine may call Append and Reset while another calls Compact and
// any number call the Get methods, which never wait for a write or a sync.
//
// Mutexes are acquired in the order of their declaration.
type Log struct {
	config Config

	appendMutex sync.Mutex
	// active writes the last segment of the manifest. It is nil if there is none.
	active *segmentWriter
	// isManifestUncertain means that a manifest write of Append or Reset failed, so the disk may hold
	// a manifest that would hide further records. It must be rewritten before the next record.
	isManifestUncertain bool
	// hasLatestVersion spares Append the manifestMutex, which Compact holds during a sync.
	hasLatestVersion bool

	manifestMutex sync.Mutex
	manifest      manifest
	// spareFiles are the numbers of durably named files that no segment uses.
	spareFiles []uint64

	// stateMutex is never held during I/O.
	stateMutex sync.Mutex
	hardState  hardState
	index      entryIndex
	// isClosed is written under all three mutexes.
	isClosed bool
}

// GetHardState returns a copy of the most recent hard state. It is empty, not nil, for a new log.
func (l *Log) GetHardState() *raftpb.HardState {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return &raftpb.HardState{Term: new(l.hardState.term), Vote: new(l.hardState.vote), Commit: new(l.hardState.commit)}
}

// GetFirstIndex returns the index after the last compacted entry.
func (l *Log) GetFirstIndex() uint64 {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return l.index.base.index + 1
}

// GetLastIndex returns the index of the last entry, or GetFirstIndex()-1 if there is none.
func (l *Log) GetLastIndex() uint64 {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return l.index.getLastIndex()
}

// GetTerm returns the term at an index from GetFirstIndex()-1 to GetLastIndex(). Outside that range
// it returns raft.ErrCompacted or raft.ErrUnavailable.
func (l *Log) GetTerm(index uint64) (uint64, error) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	switch {
	case index < l.index.base.index:
		return 0, raft.ErrCompacted
	case index > l.index.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.index.getID(index).term, nil
}

// GetBytesAfter returns the disk space that the log uses from the entry after index to its end.
func (l *Log) GetBytesAfter(index uint64) int64 {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return l.index.getBytesAfter(index)
}

// GetEntries is raft.Storage.Entries: it returns the longest prefix of [lo, hi) within maxBytes, but at
// least one entry. Damage on disk gives an error that matches platform.ErrCorrupt.
func (l *Log) GetEntries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	for {
		entries, uncached, err := l.locateEntries(lo, hi, maxBytes)
		if err != nil {
			return nil, err
		}
		// A segment can be closed and recycled during the read. The next iteration then sees why.
		if err := readEntries(entries, lo, uncached); !errors.Is(err, errSegmentReleased) {
			if err != nil {
				return nil, err
			}
			return entries, nil
		}
	}
}

// locateEntries returns the cached entries of a range, preceded by one nil for each uncached location.
func (l *Log) locateEntries(lo, hi, maxBytes uint64) (entries []*raftpb.Entry, uncached []location, err error) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	switch {
	case l.isClosed:
		return nil, nil, ErrClosed
	case lo <= l.index.base.index:
		return nil, nil, raft.ErrCompacted
	case hi > l.index.getLastIndex()+1:
		return nil, nil, raft.ErrUnavailable
	case lo > hi:
		return nil, nil, fmt.Errorf("read log entries: lo %d exceeds hi %d", lo, hi)
	}
	locations := l.index.getRange(lo, hi, maxBytes)
	entries = make([]*raftpb.Entry, len(locations))
	for i := range locations {
		entries[i] = locations[i].cached
		if entries[i] == nil {
			uncached = append(uncached, locations[i])
		}
	}
	return entries, uncached, nil
}

// Close syncs the log and closes its files. It adds an empty record, so that Open can tell damage to
// the last Append from a torn write.
func (l *Log) Close() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.isClosed {
		return nil
	}
	var err error
	if l.active != nil && l.active.hasNewRecords {
		sharesPage := l.active.endsInSyncedPage()
		err = l.active.syncRecords()
		if err == nil && !sharesPage {
			_, err = l.active.appendRecord(l.hardState, nil, true)
		}
	}
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	l.stateMutex.Lock()
	l.isClosed = true
	l.stateMutex.Unlock()
	return errors.Join(err, closeSegments(l.manifest.segments))
}
