package archive

import (
	"cmp"
	"strings"
)

// deleteObsoleteObjects keeps the latest snapshot up to both cutIndex and expiryTime, and all that follows it. The order of the
// deletions lets a repetition complete an interrupted call.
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

func (g Group) deleteListed(directory string, isObsolete func(name string) bool) error {
	names, err := g.Store.List(g.getName(directory))
	for _, name := range names {
		if err == nil && isObsolete(name) {
			err = g.Store.Delete(g.getName(directory, name))
		}
	}
	return err
}

// deleteSegmentsBefore keeps the segment that has the entry at index, and the last one.
func (g Group) deleteSegmentsBefore(index uint64) error {
	tail, _, tailErr := g.ReadTail()
	sequence, err := g.findOuterSequence(false)
	if err != nil || tail == nil {
		return cmp.Or(err, tailErr)
	}
	keptSequence, err := g.searchSegments(sequence, tail.Sequence, func(header *Header) bool { return header.LastIndex >= index })
	for ; err == nil && sequence < min(keptSequence, tail.Sequence); sequence++ {
		err = g.Store.Delete(g.getSegmentName(sequence))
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
