package archive

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
)

// maxDeletionCount bounds the objects of each kind that one run of the retention deletes, because snapshots wait for its end.
const maxDeletionCount = 1000

var errRetentionIncomplete = errors.New("further objects are obsolete")

// deleteObsoleteObjects keeps the latest snapshot up to both cutIndex and expiryTime, and all that follows it. The order of the
// deletions lets a repetition complete a call that was interrupted, or has returned errRetentionIncomplete.
func (g Group) deleteObsoleteObjects(cutIndex uint64, expiryTime int64) error {
	oldest, err := g.FindSnapshot(func(point *Point) bool { return point.Index <= cutIndex && point.Time <= expiryTime })
	if err != nil || oldest == nil {
		return err
	}
	prefix, isKept := formatSnapshotNumber(oldest.Number), map[string]bool{}
	if err := g.deleteListed(snapshotDirectory, func(name string) bool { return name < prefix }); err != nil {
		return err
	}
	for _, file := range oldest.Files {
		isKept[file.Name] = true
	}
	return cmp.Or(
		g.deleteListed(fileDirectory, func(name string) bool { return (name < prefix || strings.HasPrefix(name, prefix)) && !isKept[name] }),
		g.deleteSegmentsBefore(oldest.Point.Index))
}

// readCutPoint returns the group's point in the store's latest cut, or nil.
func (g Group) readCutPoint() (*Point, error) {
	scan, err := scanTails(g.Timeline)
	if err != nil {
		return nil, err
	}
	cut, err := scan.findCut(math.MaxInt64)
	return cut.getPoint(g.Number), err
}

func (g Group) deleteListed(directory string, isObsolete func(name string) bool) error {
	names, err := g.Store.List(g.getName(directory))
	names = slices.DeleteFunc(names, func(name string) bool { return !isObsolete(name) })
	for position := 0; err == nil && position < len(names); position++ {
		if position == maxDeletionCount {
			return errRetentionIncomplete
		}
		err = g.Store.Delete(g.getName(directory, names[position]))
	}
	return err
}

// deleteSegmentsBefore keeps the segment that has the entry at index, and the last ones, which readConfirmedTail needs.
func (g Group) deleteSegmentsBefore(index uint64) error {
	tail, _, tailErr := g.ReadTail()
	sequence, err := g.findFirstSequence()
	if err != nil || tail == nil {
		return cmp.Or(err, tailErr)
	}
	keptSequence, err := g.searchSegments(sequence, tail.Sequence, func(header *Header) bool { return header.LastIndex >= index })
	for firstSequence := sequence; err == nil && sequence < keptSequence && sequence+maxUnconfirmedCount+1 < tail.Sequence; sequence++ {
		if sequence == firstSequence+maxDeletionCount {
			return errRetentionIncomplete
		}
		err = g.Store.Delete(g.getSegmentReceiptName(sequence))
		if err == nil {
			err = g.Store.Delete(g.getSegmentName(sequence))
		}
	}
	return err
}

// listExpiredHistory returns the parts that have results and records from before expiryTime.
func (g Group) listExpiredHistory(expiryTime int64) (expired []historyPart, err error) {
	parts, err := g.listHistory()
	for _, part := range parts {
		if part.time != 0 && part.time <= expiryTime {
			expired = append(expired, part)
		}
	}
	return expired, err
}
