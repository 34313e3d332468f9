package archive

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

const maxSegmentBytes = 16 << 20

var (
	// ErrSealed and ErrLostState are matched by the errors after which a group must not serve.
	ErrSealed    = errors.New("a restore has sealed the archive")
	ErrLostState = errors.New("the archive has commits that this group lacks")

	errNeedsSnapshot = errors.New("the archive needs a snapshot first, which is being uploaded")
	errLostLog       = errors.New("the store lacks a part of this group's log; all nodes must share it, and one that has lost objects needs a new url")
)

// markLostLog makes an error about an object match errLostLog.
func markLostLog(err error) error {
	if IsDamage(err) {
		return fmt.Errorf("%w: %w", errLostLog, err)
	}
	return err
}

// LogReader is consensus.Client.ReadStoredEntries.
type LogReader func(firstIndex, lastIndex, maxBytes uint64) ([][]byte, error)

// logWriter appends to a group's archived log. It is confined to the jobs of one queue.
type logWriter struct {
	Group
	url                          string
	fileSystem                   platform.FileSystem
	readLog                      LogReader
	requiresPlan, isStoreChecked bool
	// storedExecutables is a cache.
	storedExecutables map[executables.Digest]bool
}

type appendRequest struct {
	// tail is nil if the end of the archived log must be read.
	tail *Header
	// archivedIndex is an entry that some replica has seen in the archive.
	archivedIndex uint64
	// storedIndexes has a stored entry of each group, or zero.
	storedIndexes []uint64
	// points is not empty. The segment ends at the last one, or at maxSegmentBytes.
	points      []*Point
	executables []Executable
	bypassesCut bool
	uploadTime  int64
}

// appendSegment returns the end of the archived log. It creates no segment if that has all of request.points. A created segment
// has no receipt yet.
func (w *logWriter) appendSegment(request appendRequest) (tail *Header, isCreated bool, err error) {
	tail, lastIndex := request.tail, getLast(request.points).Index
	if tail == nil {
		err = w.checkSealMark()
	}
	if tail == nil && err == nil {
		tail, err = w.findTail(request)
	}
	if err != nil || tail.GetLastIndex() >= lastIndex {
		return tail, false, err
	}
	firstIndex, entries, err := w.readNextEntries(tail, lastIndex)
	if err == nil && tail == nil {
		// The group's first snapshot exists now. Seal lists the groups after its mark, so it finds an added group, or that finds the mark.
		err = w.checkSealMark()
	}
	if err == nil {
		err = w.uploadExecutables(request.executables)
	}
	if err != nil {
		return nil, false, err
	}
	header := &Header{
		Sequence: tail.GetSequence() + 1, Release: buildinfo.GetVersion(), FormatVersion: formatversion.Latest, UploadTime: request.uploadTime,
		Url: w.url, FirstIndex: firstIndex, LastIndex: firstIndex + uint64(len(entries)) - 1, BypassedPoint: tail.GetBypassedPoint(),
		StoredIndexes: mergeIndexes(tail.GetStoredIndexes(), request.storedIndexes),
	}
	for _, point := range request.points {
		if point.Index >= header.FirstIndex && point.Index <= header.LastIndex {
			header.Points = append(header.Points, point)
		}
	}
	header.LastPoint = cmp.Or(getLast(header.Points), tail.GetLastPoint())
	if request.bypassesCut {
		header.BypassedPoint = header.LastPoint
	}
	if err := w.createSegment(header, entries); err != nil {
		return nil, false, err
	}
	return header, true, nil
}

// mergeIndexes returns the higher value of each element.
func mergeIndexes(first, second []uint64) []uint64 {
	merged := make([]uint64, max(len(first), len(second)))
	copy(merged, first)
	for group, index := range second {
		merged[group] = max(merged[group], index)
	}
	return merged
}

// findTail returns an error unless this replica may continue the archived log.
func (w *logWriter) findTail(request appendRequest) (*Header, error) {
	tail, successor, err := w.readConfirmedTail()
	if successor != "" {
		return nil, SealError{successor}
	} else if err != nil {
		return nil, err
	}
	if w.isForeign(tail, getLast(request.points)) {
		return nil, fmt.Errorf("%w: restart the nodes of group %d with their original disks, or restore the cluster", ErrLostState, w.Number)
	}
	if tail.GetLastIndex() < request.archivedIndex {
		_ = w.markReachedIndex(request.archivedIndex) // The next attempt repeats it.
		return nil, fmt.Errorf("%w: it ends at entry %d, but has had entry %d", errLostLog, tail.GetLastIndex(), request.archivedIndex)
	}
	if tail == nil && w.requiresPlan {
		if err := checkObject(w.Store, w.getSharedName(planName)); err != nil {
			return nil, markLostLog(err)
		}
	}
	if isAbandoned, err := w.isAbandoned(); err != nil || isAbandoned {
		return nil, cmp.Or(err, errors.New("the cluster has run without this archive in between, and needs a new url"))
	}
	if !w.isStoreChecked {
		err = CheckStore(w.Store)
		w.isStoreChecked = err == nil
	}
	return tail, err
}

// isForeign reports whether tail ends another log than the one that has own. Time never decreases within a log.
func (w *logWriter) isForeign(tail *Header, own *Point) bool {
	if tail == nil || tail.LastIndex > own.Index {
		return tail.GetLastPoint().GetIndex() > own.Index && tail.LastPoint.Time < own.Time
	}
	entries, err := w.readLog(tail.LastIndex, tail.LastIndex, maxSegmentBytes)
	return err == nil && xxh3.Hash(entries[0]) != tail.LastEntryChecksum
}

// readNextEntries continues after tail if it can, and otherwise after the latest archived snapshot.
func (w *logWriter) readNextEntries(tail *Header, lastIndex uint64) (firstIndex uint64, entries [][]byte, err error) {
	if tail.GetFormatVersion() == formatversion.Latest {
		entries, err = w.readLog(tail.LastIndex+1, lastIndex, maxSegmentBytes)
		if !errors.Is(err, consensus.ErrCompacted) {
			return tail.LastIndex + 1, entries, err
		}
	}
	latest, err := w.readLatestSnapshot()
	if err != nil {
		return 0, nil, err
	}
	index := latest.GetPoint().GetIndex()
	if latest.GetFormatVersion() != formatversion.Latest || index < tail.GetLastIndex() || index >= lastIndex {
		return 0, nil, errNeedsSnapshot
	}
	entries, err = w.readLog(index+1, lastIndex, maxSegmentBytes)
	if errors.Is(err, consensus.ErrCompacted) {
		err = errNeedsSnapshot
	}
	return index + 1, entries, err
}
