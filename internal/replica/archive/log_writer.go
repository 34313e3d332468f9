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
)

const maxSegmentBytes = 16 << 20

var (
	// ErrSealed and ErrLostState are matched by the errors after which a group must not serve.
	ErrSealed    = errors.New("a restore has sealed the archive")
	ErrLostState = errors.New("the archive has commits that this group lacks")

	errNeedsSnapshot = errors.New("the archive needs a snapshot first, which is being uploaded")
)

// LogReader is consensus.Client.ReadStoredEntries.
type LogReader func(firstIndex, lastIndex, maxBytes uint64) ([][]byte, error)

// logWriter appends to a group's archived log. It is confined to the jobs of one queue.
type logWriter struct {
	Group
	url            string
	fileSystem     platform.FileSystem
	readLog        LogReader
	isStoreChecked bool
	// storedExecutables is a cache, by name.
	storedExecutables map[string]bool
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

// appendSegment returns the end of the archived log. It creates no segment if that has all of request.points.
func (w *logWriter) appendSegment(request appendRequest) (tail *Header, isCreated bool, err error) {
	tail, lastIndex := request.tail, getLast(request.points).Index
	if tail == nil {
		tail, err = w.findTail(request)
	}
	if err != nil || tail.GetLastIndex() >= lastIndex {
		return tail, false, err
	}
	firstIndex, entries, err := w.readNextEntries(tail, lastIndex)
	if err == nil && tail == nil {
		err = w.checkTimelineIsUnsealed()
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
	if err := w.confirmSegment(header); err != nil {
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
		return nil, newSealError(successor)
	} else if isDamage(err) {
		return nil, fmt.Errorf("%w; an archive that has lost objects needs a new url", err)
	} else if err != nil {
		return nil, err
	}
	if w.isForeign(tail, getLast(request.points)) {
		return nil, fmt.Errorf("%w: restart the nodes of group %d with their original disks, or restore the cluster", ErrLostState, w.Number)
	}
	if tail.GetLastIndex() < request.archivedIndex {
		return nil, fmt.Errorf("the archived log ends at entry %d, but has had entry %d; all nodes must share the store, "+
			"and one that has lost objects needs a new url", tail.GetLastIndex(), request.archivedIndex)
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

func newSealError(successor string) error {
	return fmt.Errorf("%w for cluster %q, so this cluster has stopped for good", ErrSealed, successor)
}

// checkTimelineIsUnsealed follows a group's first snapshot. Seal lists the groups after it has sealed group 0, so it either
// finds an added group, or that group finds the seal.
func (w *logWriter) checkTimelineIsUnsealed() error {
	_, successor, err := w.GetGroup(0).ReadTail()
	if successor != "" {
		return newSealError(successor)
	}
	return err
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
